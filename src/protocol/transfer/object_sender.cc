#include "protocol/transfer/object_sender.h"

namespace farpipe {

void ObjectSender::OnSubscription(const Packet& packet, const Subscription& subscription) {
  auto entry = subscribers_.find(packet.source);
  if (entry == subscribers_.end() || entry->second.incarnation() != packet.incarnation) {
    subscribers_.erase(packet.source);
    const uint64_t stream_id = context_.options.incarnation + ++subscriber_count_;
    entry = subscribers_.try_emplace(packet.source, context_, overlay_, packet, stream_id).first;
  }
  entry->second.OnSubscription(subscription, refused_keys_);
}

void ObjectSender::OnAck(const WorkerName& name, const ChunkAck& ack) {
  Subscriber* subscriber = FindOrNull(subscribers_, name);
  if (subscriber == nullptr) return;
  subscriber->OnAck(ack);
  if (const std::optional<std::string>& site = subscriber->site())
    SendChunks(*site, ack.background);
}

void ObjectSender::OnCredit(const LinkCredit& credit) {
  if (LinkWindow* window = FindOrNull(windows_, {credit.site, credit.background})) {
    window->OnCredit(credit);
    SendChunks(credit.site, credit.background);
  }
  std::set<std::string> detour_sites;
  for (const auto& [name, subscriber] : subscribers_) {
    const std::optional<std::string>& site = subscriber.site();
    if (site && subscriber.GetRelaySite() == credit.site) detour_sites.insert(*site);
  }
  for (const std::string& site : detour_sites) SendChunks(site, /*background=*/false);
}

void ObjectSender::ResumeBlockedSends() {
  for (const auto& [site, background] : std::exchange(blocked_classes_, {})) {
    SendChunks(site, background);
  }
}

std::set<ObjectKey> ObjectSender::Serve(const ObjectOpener& open_object) {
  std::erase_if(subscribers_, [](const auto& entry) { return entry.second.HasExpired(); });
  std::set<ObjectKey> missing;
  std::set<std::string> sites;
  for (auto& [name, subscriber] : subscribers_) {
    subscriber.OpenObjects(open_object, missing);
    if (const std::optional<std::string>& site = subscriber.site()) sites.insert(*site);
  }
  for (const bool background : {false, true}) {
    for (const std::string& site : sites) SendChunks(site, background);
    for (auto& [name, subscriber] : subscribers_) {
      if (!subscriber.site()) continue;
      for (const StreamKind kind :
           {StreamKind::kData, StreamKind::kDetour, StreamKind::kBackground}) {
        if (background != (kind == StreamKind::kBackground)) continue;
        subscriber.SendProbeIfDue(kind, FindStreamWindow(subscriber, kind));
      }
    }
  }
  return missing;
}

std::set<ObjectKey> ObjectSender::ServeSubscriber(const WorkerName& name,
                                                  const ObjectOpener& open_object) {
  Subscriber& subscriber = subscribers_.at(name);
  std::set<ObjectKey> missing;
  subscriber.OpenObjects(open_object, missing);
  if (const std::optional<std::string>& site = subscriber.site()) {
    for (const bool background : {false, true}) SendChunks(*site, background);
  }
  return missing;
}

void ObjectSender::ServeObject(const ObjectKey& key, const ObjectOpener& open_object) {
  for (const auto& [name, subscriber] : subscribers_) {
    if (subscriber.IsWaitingFor(key)) ServeSubscriber(name, open_object);
  }
}

LinkWindow* ObjectSender::FindWindow(const std::string& site, bool background) {
  const std::vector<WorkerName> gateways = overlay_.ListLinkPath(site, &context_.GetName());
  return gateways.empty() ? nullptr : &GetWindow(site, background, gateways.front());
}

LinkWindow& ObjectSender::GetWindow(const std::string& site, bool background,
                                    const WorkerName& gateway) {
  const uint32_t window_bytes = context_.options.thresholds.min_link_window_bytes;
  LinkWindow& window = windows_.try_emplace({site, background}, window_bytes).first->second;
  window.SetGateway(gateway);
  return window;
}

LinkWindow* ObjectSender::FindStreamWindow(const Subscriber& subscriber, StreamKind kind) {
  if (kind != StreamKind::kDetour) {
    return subscriber.UsesGateways()
               ? FindWindow(*subscriber.site(), kind == StreamKind::kBackground)
               : nullptr;
  }
  const std::string& relay_site = subscriber.GetRelaySite();
  const std::vector<WorkerName> gateways = overlay_.membership().gateways().ListPath(relay_site);
  return gateways.empty() ? nullptr
                          : &GetWindow(relay_site, /*background=*/false, gateways.front());
}

void ObjectSender::SendChunks(const std::string& site, bool background) {
  SendStreamChunks(site, background ? StreamKind::kBackground : StreamKind::kData);
  if (!background && !overlay_.FindRelaySite(site).empty()) {
    SendStreamChunks(site, StreamKind::kDetour);
  }
}

void ObjectSender::SendStreamChunks(const std::string& site, StreamKind kind) {
  const bool background = kind == StreamKind::kBackground;
  const bool is_remote = site != context_.options.site;
  uint64_t sent_bytes = 0;
  bool is_blocked = false;
  while (true) {
    Subscriber* receiver = nullptr;
    Subscriber::NextChunk best;
    for (auto& [name, subscriber] : subscribers_) {
      if (subscriber.site() != site) continue;
      std::optional<Subscriber::NextChunk> next = subscriber.FindNextChunk(kind);
      if (!next || (receiver != nullptr && best.rank <= next->rank)) continue;
      const LinkWindow* window = FindStreamWindow(subscriber, kind);
      if (window != nullptr ? !window->IsOpen() : is_remote && !overlay_.IsWritable(name)) {
        is_blocked = true;
        if (window == nullptr) blocked_classes_.emplace(site, background);
        continue;
      }
      receiver = &subscriber;
      best = *std::move(next);
    }
    if (receiver == nullptr) break;
    sent_bytes += receiver->SendChunk(kind, best.part, best.key, FindStreamWindow(*receiver, kind));
  }
  if (is_remote && kind != StreamKind::kDetour) {
    overlay_.slow_links().RecordSend(site, background, sent_bytes, is_blocked);
  }
}

}  // namespace farpipe
