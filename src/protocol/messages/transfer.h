#pragma once

// Messages that transfer objects.

#include <optional>
#include <string>
#include <vector>

#include "base/microbatch_set.h"
#include "protocol/host.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

enum class ObjectKind : uint8_t {
  kCodec,
  kSum,
  kGradient,
  kValidation,
  kActivation,
  kFeedback,
  kState
};

// Names a value of the run. Whoever computes it gets the same value. Keys sort by urgency.
struct ObjectKey {
  Step step;  // For feedback, the step whose update needs it.
  ObjectKind kind = ObjectKind::kCodec;
  Stage stage;  // The boundary, or the stage of a sum or state.
  Microbatch microbatch;
  MicrobatchSet microbatches;    // Of a sum.
  std::optional<Digest> digest;  // Of a state.
  FARPIPE_MESSAGE(ObjectKey, step, kind, stage, microbatch, microbatches, digest)
  bool operator<(const ObjectKey& other) const { return GetFields() < other.GetFields(); }
};

struct ObjectRequest {
  uint64_t id = 0;
  ObjectKey key;
  uint64_t offset = 0;
  bool recompute = false;  // The previous copy was refused.
  FARPIPE_MESSAGE(ObjectRequest, id, key, offset, recompute)
};

// All that the sender asks of one source, to be sent as soon as it exists.
struct Subscription {
  uint64_t sequence = 0;
  uint64_t generation = 0;  // A new generation restarts both chunk streams.
  Digest epoch;
  std::vector<ObjectRequest> requests;
  FARPIPE_MESSAGE(Subscription, sequence, generation, epoch, requests)
};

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
  bool uses_credit = false;  // It occupies a link's window, and so is acknowledged at once.
  FARPIPE_MESSAGE(Chunk, generation, background, position, request_id, offset, object_size,
                  stream_id, uses_credit)
};

struct ChunkAck {
  uint64_t generation = 0;
  bool background = false;
  uint64_t position = 0;
  uint32_t receive_time_ms = 0;  // Only the difference between two has a meaning.
  FARPIPE_MESSAGE(ChunkAck, generation, background, position, receive_time_ms)
};

// The sender has background chunks in flight. As a control message it passes them, and so tells a
// congested link from a donor that sends nothing.
struct ChunkBacklog {
  uint64_t generation = 0;
  FARPIPE_MESSAGE(ChunkBacklog, generation)
};

// Between a worker and the arbiter of a link from its site to another.

// One of the two classes of chunks on the link to `site`.
struct LinkQueue {
  std::string site;
  bool background = false;
  FARPIPE_MESSAGE(LinkQueue, site, background)
  bool operator<(const LinkQueue& other) const { return GetFields() < other.GetFields(); }
};

struct PendingTransfer {
  int64_t deadline = 0;  // See ComputeDeadline.
  uint64_t size_bytes = 0;
  FARPIPE_MESSAGE(PendingTransfer, deadline, size_bytes)
};

// The delays of an acknowledged chunk.
struct DelaySample {
  uint32_t queueing_ms = 0;  // One way, above the least that was seen to the same worker.
  uint32_t round_trip_ms = 0;
  uint64_t size_bytes = 0;  // Of all credited chunks that the acknowledgement covers.
  FARPIPE_MESSAGE(DelaySample, queueing_ms, round_trip_ms, size_bytes)
};

struct LinkDemand {
  LinkQueue queue;
  uint64_t spent_bytes = 0;  // LinkGrant::total_bytes of the last grant that has arrived.
  uint64_t in_flight_bytes = 0;
  std::vector<PendingTransfer> pending;  // The most urgent ones, in order.
  std::optional<DelaySample> sample;
  FARPIPE_MESSAGE(LinkDemand, queue, spent_bytes, in_flight_bytes, pending, sample)
};

// Credit that is not spent on arrival is lost.
struct LinkGrant {
  LinkQueue queue;
  uint64_t total_bytes = 0;  // Cumulative, so that a later grant replaces a lost one.
  uint32_t window_bytes = 0;
  bool uses_gateways = false;  // The link is slow; see LinkCredit::ListGateways.
  FARPIPE_MESSAGE(LinkGrant, queue, total_bytes, window_bytes, uses_gateways)
};

}  // namespace farpipe
