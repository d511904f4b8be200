#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/transfer/subscriber.h"

namespace farpipe {

// Serves subscriptions in chunks. Chunks for another site need credit from the link's arbiter, and
// leave in the order of their deadlines.
class ObjectSender {
 public:
  ObjectSender(Context& context, Overlay& overlay) : context_(context), overlay_(overlay) {}

  void OnSubscription(const Packet& packet, const Subscription& subscription);
  void OnAck(const WorkerName& name, const ChunkAck& ack);
  void OnGrant(const WorkerName& arbiter, const LinkGrant& grant);

  // Returns the keys whose previous copy a subscriber has refused since the last call.
  std::vector<ObjectKey> TakeRefusedKeys() { return std::exchange(refused_keys_, {}); }
  // Sends what `open_object` has a reader for (it returns null otherwise). Returns the keys that
  // are requested and missing. Call it at least twice a second while transfers are waiting.
  std::set<ObjectKey> Serve(const ObjectOpener& open_object);

 private:
  // What this worker has for one link queue.
  struct QueueContents {
    std::vector<Subscriber::WaitingTransfer> waiting;  // By deadline.
    uint64_t in_flight_bytes = 0;
  };

  LinkCredit& GetCredit(const LinkQueue& queue);
  QueueContents CollectQueue(const LinkQueue& queue, const LinkCredit& credit);
  // Spends `credit_bytes`, and tells the arbiter what is left to send.
  void ServeQueue(const LinkQueue& queue, uint64_t credit_bytes);

  Context& context_;
  Overlay& overlay_;
  std::map<WorkerName, Subscriber> subscribers_;
  std::map<LinkQueue, LinkCredit> credits_;
  std::vector<ObjectKey> refused_keys_;
  uint64_t subscriber_count_ = 0;
};

}  // namespace farpipe
