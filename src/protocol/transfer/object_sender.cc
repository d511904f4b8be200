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
      const std::optional<std::string>& site = subscriber.site();
      if (site) subscriber.SendProbeIfDue(background, FindWindow(*site, background));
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
  if (!overlay_.slow_links().Contains(site)) return nullptr;
  const std::vector<WorkerName> gateways = overlay_.membership().gateways().ListPath(site);
  if (gateways.empty()) return nullptr;
  const uint32_t window_bytes = context_.options.thresholds.min_link_window_bytes;
  LinkWindow& window = windows_.try_emplace({site, background}, window_bytes).first->second;
  window.SetGateway(gateways.front());
  return &window;
}

void ObjectSender::SendChunks(const std::string& site, bool background) {
  LinkWindow* const window = FindWindow(site, background);
  const bool is_remote = site != context_.options.site;
  uint64_t sent_bytes = 0;
  bool is_blocked = false;
  while (true) {
    Subscriber* receiver = nullptr;
    Subscriber::NextChunk best;
    for (auto& [name, subscriber] : subscribers_) {
      if (subscriber.site() != site) continue;
      std::optional<Subscriber::NextChunk> next = subscriber.FindNextChunk(background);
      if (!next || (receiver != nullptr && best.rank <= next->rank)) continue;
      if (window != nullptr ? !window->IsOpen() : is_remote && !overlay_.IsWritable(name)) {
        is_blocked = true;
        continue;
      }
      receiver = &subscriber;
      best = *std::move(next);
    }
    if (receiver == nullptr) break;
    sent_bytes += receiver->SendChunk(background, best.part, best.key, window);
  }
  if (is_blocked && window == nullptr) blocked_classes_.emplace(site, background);
  if (is_remote) overlay_.slow_links().RecordSend(site, background, sent_bytes, is_blocked);
}

}  // namespace farpipe
