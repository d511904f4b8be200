#include "protocol/transfer/object_sender.h"

namespace farpipe {
namespace {

constexpr size_t kMaxPendingTransfers = 32;

}  // namespace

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
  const std::optional<DelaySample> sample = subscriber->OnAck(ack);
  const std::optional<std::string>& site = subscriber->remote_site();
  if (!site) return;
  const LinkQueue queue{*site, ack.background};
  if (sample) GetCredit(queue).AddSample(*sample);
  ServeQueue(queue, 0);
}

void ObjectSender::OnGrant(const WorkerName& arbiter, const LinkGrant& grant) {
  if (LinkCredit* credit = FindOrNull(credits_, grant.queue)) {
    ServeQueue(grant.queue, credit->OnGrant(arbiter, grant));
  }
}

std::set<ObjectKey> ObjectSender::Serve(const ObjectOpener& open_object) {
  std::erase_if(subscribers_, [](const auto& entry) { return entry.second.HasExpired(); });
  std::set<ObjectKey> missing;
  std::set<LinkQueue> active_queues;
  for (auto& [name, subscriber] : subscribers_) {
    subscriber.Serve(open_object, missing);
    const std::optional<std::string>& site = subscriber.remote_site();
    for (const bool background : {false, true}) {
      if (site && subscriber.IsWaitingForCredit(background))
        active_queues.insert({*site, background});
    }
  }
  for (const auto& [queue, credit] : credits_) {
    if (!credit.IsIdle()) active_queues.insert(queue);
  }
  for (const LinkQueue& queue : active_queues) ServeQueue(queue, 0);
  return missing;
}

LinkCredit& ObjectSender::GetCredit(const LinkQueue& queue) {
  return credits_.try_emplace(queue, context_, overlay_, queue).first->second;
}

ObjectSender::QueueContents ObjectSender::CollectQueue(const LinkQueue& queue,
                                                       const LinkCredit& credit) {
  QueueContents contents;
  for (auto& [name, subscriber] : subscribers_) {
    if (subscriber.remote_site() != queue.site) continue;
    contents.in_flight_bytes +=
        subscriber.CollectWaiting(queue.background, credit, contents.waiting);
  }
  // Subscribers with the same deadline take turns.
  std::stable_sort(contents.waiting.begin(), contents.waiting.end(),
                   [](const auto& left, const auto& right) {
                     return std::pair(left.pending.deadline, left.last_send_time) <
                            std::pair(right.pending.deadline, right.last_send_time);
                   });
  return contents;
}

void ObjectSender::ServeQueue(const LinkQueue& queue, uint64_t credit_bytes) {
  LinkCredit& credit = GetCredit(queue);
  credit.SelectGateways();
  // The first chunk after a pause needs no grant, and hides the round trip to the arbiter.
  if (credit.IsIdle()) credit_bytes += credit.GetChunkBytes();
  QueueContents contents = CollectQueue(queue, credit);
  if (credit_bytes > 0 && !contents.waiting.empty()) {
    for (const Subscriber::WaitingTransfer& transfer : contents.waiting) {
      const uint64_t size_bytes = std::min(transfer.pending.size_bytes, credit_bytes);
      if (size_bytes == 0) break;
      transfer.subscriber->SendCreditedChunks(*transfer.key, size_bytes, credit);
      credit_bytes -= size_bytes;
    }
    contents = CollectQueue(queue, credit);
  }
  std::vector<PendingTransfer> pending;
  for (size_t index = 0; index < std::min(contents.waiting.size(), kMaxPendingTransfers); ++index) {
    pending.push_back(contents.waiting[index].pending);
  }
  credit.PublishDemand(std::move(pending), contents.in_flight_bytes);
}

}  // namespace farpipe
