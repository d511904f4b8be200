#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/network/overlay.h"

namespace farpipe {

// Serves subscriptions in chunks, most urgent object first, within a window per subscriber. An
// object stays in memory while it is being sent, even if its owner has dropped it.
class ObjectSender {
 public:
  ObjectSender(Context& context, Overlay& overlay) : context_(context), overlay_(overlay) {}

  void OnSubscription(const Packet& packet, const Subscription& subscription);
  void OnAck(const WorkerName& name, const ChunkAck& ack);

  // Returns the keys whose previous copy a subscriber has refused since the last call.
  std::vector<ObjectKey> TakeRefusedKeys() { return std::exchange(refused_keys_, {}); }
  // Sends what `find_object` has (it returns empty bytes otherwise). Returns the keys that are
  // requested and missing.
  std::set<ObjectKey> Serve(const std::function<SharedBytes(const ObjectKey&)>& find_object);

 private:
  struct Transfer {
    uint64_t request_id = 0;
    uint64_t offset = 0;
    SharedBytes bytes;
    bool is_sent = false;
  };
  struct Stream {
    uint64_t position = 0;
    uint64_t acknowledged_position = 0;
    Time last_send_time{};
  };
  struct Subscriber {
    uint64_t incarnation = 0;
    uint64_t stream_id = 0;
    uint64_t sequence = 0;
    uint64_t generation = 0;
    Digest epoch;
    Time refresh_time{};
    std::map<ObjectKey, Transfer> transfers;
    std::array<Stream, 2> streams;
  };

  void SendChunks(const WorkerName& name, Subscriber& subscriber);
  const char* GetTrafficKind(const ObjectKey& key) const;

  Context& context_;
  Overlay& overlay_;
  std::map<WorkerName, Subscriber> subscribers_;
  std::vector<ObjectKey> refused_keys_;
  uint64_t subscriber_count_ = 0;
};

}  // namespace farpipe
