#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "protocol/membership/overlay.h"
#include "protocol/transfer/object_assembly.h"

namespace farpipe {

// The objects that a worker lacks, each with the worker to get it from.
using ObjectSources = std::map<ObjectKey, WorkerName>;

struct ReceivedObject {
  ObjectKey key;
  WorkerName source;
  SharedBytes bytes;
};

// Takes the chunks of states in order, as they arrive: a state is too large to assemble here.
class StateSink {
 public:
  // The offset from which the state is needed.
  virtual uint64_t GetReceivedSize(const ObjectKey& key) const = 0;
  // Whether chunks arrive faster than they are stored. Their source then gets no acknowledgement.
  virtual bool IsBacklogged(const ObjectKey& key) const = 0;
  // Throws Error if `object_size` is too large.
  virtual void AppendChunk(const ObjectKey& key, uint64_t object_size,
                           const SharedBytes& bytes) = 0;
  virtual void DiscardChunks(const ObjectKey& key) = 0;

 protected:
  ~StateSink() = default;
};

// Subscribes to objects and assembles their chunks. Lost chunks are detected by a gap in the
// stream, never by a timeout, so a slow link causes no retransmission.
class ObjectReceiver {
 public:
  ObjectReceiver(Context& context, Overlay& overlay, StateSink& states)
      : context_(context), overlay_(overlay), states_(states) {}

  // Replaces the set of requests. A partly received state resumes from its new source.
  void SetRequests(const ObjectSources& sources);
  // Makes the next request for `key` ask its source to recompute the object.
  void MarkRefused(const ObjectKey& key) { refused_.insert(key); }
  // Whether worker `name` has recently said that chunks of states are on their way.
  bool HasBacklog(const WorkerName& name) const;
  void OnBacklog(const WorkerName& name, const ChunkBacklog& backlog);

  // Returns the object that `chunk` completes, unless it is a state. Throws Error if the chunk is
  // malformed.
  std::optional<ReceivedObject> OnChunk(const WorkerName& source, const Chunk& chunk,
                                        const SharedBytes& payload);
  // Returns the key of the incomplete object that `chunk` belongs to, or null.
  const ObjectKey* FindKey(const WorkerName& source, const Chunk& chunk) const;
  // Returns a reader of an object that has begun to arrive, or null. See ObjectAssembly.
  ObjectReader CreateReader(const ObjectKey& key) const;

 private:
  struct Request {
    uint64_t id = 0;
    WorkerName source;
    bool recompute = false;
    ObjectAssembly assembly;  // Stays empty for a state.
  };
  struct Stream {
    uint64_t position = 0;
    uint64_t acknowledged_position = 0;
    uint64_t id = 0;  // Known once `position` is positive.
    bool is_acknowledgement_withheld = false;
  };
  struct Source {
    uint64_t generation = 0;
    std::array<Stream, kStreamKindCount> streams;
    std::map<uint64_t, ObjectKey> keys;  // By request ID.
    // The last subscription, and the changes since.
    std::optional<uint64_t> sequence;
    uint64_t last_request_id = 0;
    std::vector<ObjectKey> ended_keys;
    bool changed = true;
    RefreshTimer timer;  // Of the last whole subscription.
    Time backlog_time = Time::min();
    bool uses_pool = false;  // See UpdatePoolUse.

    Stream& GetStream(StreamKind kind) { return streams[static_cast<size_t>(kind)]; }
    // For Overlay::SendThroughGateways. `name` is that of this source.
    const WorkerName* FindProducer(const WorkerName& name) const {
      return uses_pool ? &name : nullptr;
    }
  };

  void AddRequest(const ObjectKey& key, Request& request);
  uint64_t GetReceivedSize(const ObjectKey& key) const;
  bool IsAcknowledgementDue(const WorkerName& name, const Stream& stream, StreamKind kind) const;
  // Does nothing while the sink is backlogged with a state of the stream.
  void Acknowledge(const WorkerName& name, Source& source, StreamKind kind);
  void Subscribe(const WorkerName& name, Source& source, bool is_whole);
  void Restart(const WorkerName& name, Source& source);

  Context& context_;
  Overlay& overlay_;
  StateSink& states_;
  std::map<ObjectKey, Request> requests_;
  std::map<WorkerName, Source> sources_;
  std::set<ObjectKey> refused_;
  Digest epoch_;
  uint64_t request_count_ = 0;
  // Starts at a random value, so that a chunk for an earlier process matches no generation.
  uint64_t sequence_ = context_.options.incarnation % (uint64_t{1} << 15);
};

}  // namespace farpipe
