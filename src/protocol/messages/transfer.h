#pragma once

// Messages that transfer objects.

#include <array>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/microbatch_set.h"
#include "protocol/host.h"
#include "protocol/messages/message_fields.h"
#include "stage/sum_shard.h"

namespace farpipe {

enum class ObjectKind : uint8_t {
  kCodec,
  kSum,
  kGradient,
  kValidation,
  kActivation,
  kFeedback,
  kDirection,  // Of one matrix of a divided update.
  kState
};

// The kinds of TrafficCounters. Directions count as sums, the other traffic between replicas.
inline const char* GetObjectKindName(ObjectKind kind) {
  constexpr std::array kNames = {"codec",      "sum",      "gradient", "validation",
                                 "activation", "feedback", "sum",      "state"};
  return kNames.at(static_cast<size_t>(kind));
}

// Names a value of the run. Whoever computes it gets the same value. Keys sort by urgency.
struct ObjectKey {
  Step step;  // For feedback, the step whose update needs it.
  ObjectKind kind = ObjectKind::kCodec;
  Stage stage;  // The boundary, or the stage of a sum, direction or state.
  Microbatch microbatch;
  MicrobatchSet microbatches;    // Of a sum.
  std::optional<Digest> digest;  // Of a state.
  SumShard shard;                // Of a sum.
  uint16_t matrix_index = 0;     // Of a direction.
  FARPIPE_MESSAGE(ObjectKey, step, kind, stage, microbatch, microbatches, digest, shard,
                  matrix_index)
  // An update begins with the first segment, so all of its sums precede those of the next.
  bool operator<(const ObjectKey& other) const {
    if (shard.segment_index == other.shard.segment_index) return GetFields() < other.GetFields();
    return std::tie(step, kind, stage, shard.segment_index) <
           std::tie(other.step, other.kind, other.stage, other.shard.segment_index);
  }

  bool IsSynchronization() const {
    return kind == ObjectKind::kCodec || kind == ObjectKind::kFeedback;
  }
  // The stages that compute it and that need it.
  Stage GetProducer() const {
    return kind == ObjectKind::kGradient || kind == ObjectKind::kFeedback ? stage + 1 : stage;
  }
  Stage GetConsumer() const {
    const bool is_forward = kind == ObjectKind::kActivation || kind == ObjectKind::kCodec ||
                            kind == ObjectKind::kValidation;
    return is_forward ? stage + 1 : stage;
  }
};

struct ObjectRequest {
  uint64_t id = 0;
  ObjectKey key;
  uint64_t offset = 0;
  bool recompute = false;        // The previous copy was refused.
  bool is_replica_copy = false;  // Another replica of the subscriber's stage gets it too.
  FARPIPE_MESSAGE(ObjectRequest, id, key, offset, recompute, is_replica_copy)
};

// All that the sender asks of one source, to be sent as soon as it exists.
struct Subscription {
  uint64_t sequence = 0;
  uint64_t generation = 0;  // A new generation restarts both chunk streams.
  Digest epoch;
  std::vector<ObjectRequest> requests;
  // If set, the message only adds `requests` to the subscription of this sequence, and removes
  // `ended_keys`. A source that lacks that subscription waits for the next whole one.
  std::optional<uint64_t> base_sequence;
  std::vector<ObjectKey> ended_keys;
  FARPIPE_MESSAGE(Subscription, sequence, generation, epoch, requests, base_sequence, ended_keys)
};

// The chunks from one worker to another arrive in order within each stream. The background stream
// carries states, and whatever else only a lagging replica needs. See Detours for the last.
enum class StreamKind : uint8_t { kData, kBackground, kDetour };
inline constexpr size_t kStreamKindCount = 3;

// Describes the frame's payload. Without a payload it probes for lost chunks.
struct Chunk {
  uint64_t generation = 0;
  bool background = false;  // Selects the stream.
  uint64_t position = 0;    // Payload bytes sent earlier in this stream.
  uint64_t request_id = 0;
  uint64_t offset = 0;
  uint64_t object_size = 0;
  // Changes when the sender has forgotten the subscriber, and so counts positions from 0 again.
  uint64_t stream_id = 0;
  // For the gateway of the sender's site, if the chunk crosses a link.
  int64_t deadline = 0;        // See ComputeDeadline.
  uint64_t link_position = 0;  // Payload bytes that the sender has put in this queue, inclusive.
  std::string relay_site;      // Set in the stream of a detour, which passes that site.
  FARPIPE_MESSAGE(Chunk, generation, background, position, request_id, offset, object_size,
                  stream_id, deadline, link_position, relay_site)

  StreamKind GetStreamKind() const {
    if (!relay_site.empty()) return StreamKind::kDetour;
    return background ? StreamKind::kBackground : StreamKind::kData;
  }
};

struct ChunkAck {
  uint64_t generation = 0;
  bool background = false;
  uint64_t position = 0;
  bool is_detour = false;
  FARPIPE_MESSAGE(ChunkAck, generation, background, position, is_detour)

  StreamKind GetStreamKind() const {
    if (is_detour) return StreamKind::kDetour;
    return background ? StreamKind::kBackground : StreamKind::kData;
  }
};

// The sender has background chunks in flight. As a control message it passes them, and so tells a
// congested link from a source worker that sends nothing.
struct ChunkBacklog {
  uint64_t generation = 0;
  FARPIPE_MESSAGE(ChunkBacklog, generation)
};

// From a link's gateway to a worker of its site: its chunks for `site` up to `link_position` have
// left, and `window_bytes` more may wait at the gateway.
struct LinkCredit {
  std::string site;
  bool background = false;
  uint64_t link_position = 0;
  uint32_t window_bytes = 0;
  FARPIPE_MESSAGE(LinkCredit, site, background, link_position, window_bytes)
};

}  // namespace farpipe
