#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/network/overlay.h"

namespace farpipe {

struct ObjectPart {
  SharedBytes bytes;  // At most one frame's payload; empty for an offset at or past the end.
  uint64_t object_size = 0;
};

// Returns the part of one object that begins at `offset`, or nothing while it is not available.
using ObjectReader = std::function<std::optional<ObjectPart>(uint64_t offset)>;

ObjectPart GetObjectPart(const SharedBytes& object, uint64_t offset,
                         size_t max_size_bytes = kMaxFramePayloadBytes);
// Keeps `object` in memory, even if its owner drops it. Returns null if `object` is empty.
ObjectReader CreateMemoryReader(SharedBytes object);

// Serves subscriptions in chunks, most urgent object first, within a window per subscriber.
class ObjectSender {
 public:
  ObjectSender(Context& context, Overlay& overlay) : context_(context), overlay_(overlay) {}

  void OnSubscription(const Packet& packet, const Subscription& subscription);
  void OnAck(const WorkerName& name, const ChunkAck& ack);

  // Returns the keys whose previous copy a subscriber has refused since the last call.
  std::vector<ObjectKey> TakeRefusedKeys() { return std::exchange(refused_keys_, {}); }
  // Sends what `open_object` has a reader for (it returns null otherwise). Returns the keys that
  // are requested and missing.
  std::set<ObjectKey> Serve(const std::function<ObjectReader(const ObjectKey&)>& open_object);

 private:
  struct Transfer {
    uint64_t request_id = 0;
    uint64_t offset = 0;
    ObjectReader reader;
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
