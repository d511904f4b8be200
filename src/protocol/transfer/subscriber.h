#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "protocol/membership/overlay.h"
#include "protocol/transfer/link_window.h"
#include "protocol/transfer/object_reader.h"

namespace farpipe {

struct OpenedObject {
  ObjectReader reader;      // Null if the worker lacks the object.
  bool is_relayed = false;  // It was received from another stage, rather than computed here.
};

using ObjectOpener = std::function<OpenedObject(const ObjectKey&)>;

// The transfers to one process, in streams of chunks with a window each. See StreamKind.
class Subscriber {
 public:
  struct NextChunk {
    // The deadline, and the stream's last send, so that subscribers with equal deadlines take
    // turns.
    std::pair<int64_t, Time> rank;
    ObjectKey key;
    ObjectPart part;
  };

  Subscriber(Context& context, Overlay& overlay, const Packet& packet, uint64_t stream_id);

  // Appends the keys whose previous copy the subscriber has refused.
  void OnSubscription(const Subscription& subscription, std::vector<ObjectKey>& refused_keys);
  void OnAck(const ChunkAck& ack);
  // Opens the requested objects, and appends the keys of those that are missing.
  void OpenObjects(const ObjectOpener& open_object, std::set<ObjectKey>& missing);
  // Drops the readers of these objects. OpenObjects continues each transfer if it finds a source.
  void CloseObjects(const std::function<bool(const ObjectKey&)>& should_close);

  // Returns the most urgent chunk that is ready, if the stream's window has room.
  std::optional<NextChunk> FindNextChunk(StreamKind kind);
  // `window` is that of the gateway, if there is one. Returns the size of the payload.
  size_t SendChunk(StreamKind kind, const ObjectPart& part, const ObjectKey& key,
                   LinkWindow* window);
  // A probe reveals lost chunks, and recovers lost acknowledgements and credits.
  void SendProbeIfDue(StreamKind kind, LinkWindow* window);

  bool IsWaitingFor(const ObjectKey& key) const { return transfers_.contains(key); }
  bool UsesGateways() const { return !path_.gateways.empty(); }
  const std::string& GetRelaySite() const { return detour_path_.relay_site; }
  uint64_t incarnation() const { return incarnation_; }
  bool HasExpired() const { return context_.now > refresh_time_ + kMessageLifetime; }
  // Set if the last OpenObjects found it reachable and in this epoch.
  const std::optional<std::string>& site() const { return site_; }

 private:
  struct Transfer {
    uint64_t request_id = 0;
    uint64_t offset = 0;
    ObjectReader reader;
    // Chosen when the object is opened. A message that has not begun may change to the detour.
    StreamKind stream_kind = StreamKind::kData;
    bool is_sent = false;
    bool is_relayed = false;
  };
  struct Path {
    std::vector<WorkerName> gateways;
    std::string relay_site;  // See Chunk::relay_site.
    bool operator==(const Path&) const = default;
  };
  struct Stream {
    uint64_t position = 0;
    uint64_t acknowledged_position = 0;
    Time last_send_time{};
    Path path;  // That all its chunks take.
    // Of the detour: the position after each object that is not acknowledged.
    std::vector<uint64_t> end_positions;
    // Set if all its unacknowledged chunks took the direct session of this route version, and the
    // subscriber has not asked again for any.
    std::optional<uint64_t> session_version;
  };

  Stream& GetStream(StreamKind kind) { return streams_[static_cast<size_t>(kind)]; }
  void SetPaths(Path path, Path detour_path);
  bool MayStartDetour(const ObjectKey& key, const Transfer& transfer);
  // Returns false while the stream has chunks in flight through other gateways.
  bool UpdatePath(StreamKind kind);
  // See Router::AwaitsSession.
  bool AwaitsSession(const Stream& stream);
  // Returns the route version if the stream's next chunk would take a direct session.
  std::optional<uint64_t> FindSessionVersion(const Stream& stream) const;
  std::optional<NextChunk> FindReadyChunk(StreamKind kind);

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
  std::set<std::pair<int64_t, ObjectKey>> open_transfers_;  // Those with a reader, by deadline.
  std::array<Stream, kStreamKindCount> streams_;
  std::optional<std::string> site_;
  bool uses_pool_ = false;  // See UpdatePoolUse.
  Path path_;
  Path detour_path_;  // Empty unless there is a detour.
};

}  // namespace farpipe
