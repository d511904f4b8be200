#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/transfer/subscriber.h"

namespace farpipe {

// Serves subscriptions in chunks, in the order of their deadlines. Chunks for another site leave
// only as fast as the link's gateway returns credit, so a later, more urgent object overtakes them.
class ObjectSender {
 public:
  ObjectSender(Context& context, Overlay& overlay) : context_(context), overlay_(overlay) {}

  void OnSubscription(const Packet& packet, const Subscription& subscription);
  void OnAck(const WorkerName& name, const ChunkAck& ack);
  void OnCredit(const LinkCredit& credit);

  // Returns the keys whose previous copy a subscriber has refused since the last call.
  std::vector<ObjectKey> TakeRefusedKeys() { return std::exchange(refused_keys_, {}); }
  // Sends what `open_object` has a reader for. Returns the keys that
  // are requested and missing. Call it at least twice a second while transfers are waiting.
  std::set<ObjectKey> Serve(const ObjectOpener& open_object);

 private:
  // Returns null for this worker's own site.
  LinkWindow* FindWindow(const std::string& site, bool background);
  void SendChunks(const std::string& site, bool background);

  Context& context_;
  Overlay& overlay_;
  std::map<WorkerName, Subscriber> subscribers_;
  std::map<std::pair<std::string, bool>, LinkWindow> windows_;  // By site and Chunk::background.
  std::vector<ObjectKey> refused_keys_;
  uint64_t subscriber_count_ = 0;
};

}  // namespace farpipe
