#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "protocol/transfer/link_credit.h"
#include "protocol/transfer/object_reader.h"

namespace farpipe {

using ObjectOpener = std::function<ObjectReader(const ObjectKey&)>;

// The transfers to one process, in two streams of chunks with a window each. What needs a link's
// credit leaves only through SendCreditedChunks.
class Subscriber {
 public:
  struct WaitingTransfer {
    PendingTransfer pending;
    Subscriber* subscriber;
    const ObjectKey* key;
    Time last_send_time;  // Of its stream.
  };

  Subscriber(Context& context, Overlay& overlay, const Packet& packet, uint64_t stream_id);

  // Appends the keys whose previous copy the subscriber has refused.
  void OnSubscription(const Subscription& subscription, std::vector<ObjectKey>& refused_keys);
  // Returns the delays of the newest credited chunk that `ack` covers.
  std::optional<DelaySample> OnAck(const ChunkAck& ack);
  // Sends what needs no credit, and appends the keys that are requested and missing.
  void Serve(const ObjectOpener& open_object, std::set<ObjectKey>& missing);

  // Appends the transfers that could use credit now, and returns the credited bytes in flight.
  uint64_t CollectWaiting(bool background, const LinkCredit& credit,
                          std::vector<WaitingTransfer>& waiting);
  // `key` and `size_bytes` are within an entry that CollectWaiting has just made.
  void SendCreditedChunks(const ObjectKey& key, uint64_t size_bytes, const LinkCredit& credit);

  uint64_t incarnation() const { return incarnation_; }
  bool HasExpired() const { return context_.now > refresh_time_ + kMessageLifetime; }
  // Set if the last Serve found it reachable, in this epoch and in another site.
  const std::optional<std::string>& remote_site() const { return remote_site_; }
  // Whether a chunk of the stream is ready and needs credit.
  bool IsWaitingForCredit(bool background) const;

 private:
  struct Transfer {
    uint64_t request_id = 0;
    uint64_t offset = 0;
    ObjectReader reader;
    bool is_sent = false;
  };
  struct CreditedChunk {
    uint64_t end_position = 0;
    uint64_t size_bytes = 0;
    Time send_time{};
  };
  struct Stream {
    uint64_t position = 0;
    uint64_t acknowledged_position = 0;
    Time last_send_time{};
    std::deque<CreditedChunk> credited_chunks;  // Unacknowledged.
    std::vector<WorkerName> gateways;           // That all its chunks pass.
    bool is_draining = false;                   // Before `gateways` can change.
  };

  Stream& GetStream(bool background) { return streams_[background ? 1 : 0]; }
  uint64_t GetFreeBytes(bool background);
  // Returns the bytes of `transfer` that are left, if its next chunk is ready and needs credit.
  uint64_t CountWaitingBytes(const Transfer& transfer) const;
  bool NeedsCredit(const Transfer& transfer, const ObjectPart& part) const;
  void SendChunk(const ObjectKey& key, Transfer& transfer, ObjectPart part);
  void SendChunksWithoutCredit();
  void SendProbe(bool background);
  void SelectGateways(Stream& stream, const LinkCredit& credit);

  Context& context_;
  Overlay& overlay_;
  WorkerName name_;
  uint64_t incarnation_;
  uint64_t stream_id_;
  uint64_t sequence_ = 0;
  uint64_t generation_ = 0;
  Digest epoch_;
  Time refresh_time_{};
  std::map<ObjectKey, Transfer> transfers_;
  std::array<Stream, 2> streams_;
  std::optional<std::string> remote_site_;
  QueueingEstimator queueing_;
};

}  // namespace farpipe
