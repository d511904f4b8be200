#pragma once

#include <optional>
#include <string>

#include "base/digest.h"
#include "base/ids.h"
#include "base/microbatch_set.h"

namespace farpipe {

enum class EventKind : uint8_t {
  kStart,     // The worker `detail` opened its store; `step` is the end of its commit log.
  kSave,      // The checkpoint (`stage`, `step`, `digest`) is durable.
  kLoad,      // The state (`stage`, `step`, `digest`) was read; `detail` is "disk" or the source
              // worker.
  kDelete,    // The checkpoint (`stage`, `step`, `digest`) is about to be deleted.
  kCommit,    // The commit record (`step`, `digest`) is durable in this worker's log.
  kEncode,    // The message `digest` was encoded with `codec_digest`.
  kDecode,    // The message `digest` was decoded with `codec_digest`.
  kRefuse,    // An input was refused; `detail` is the reason.
  kAdd,       // `microbatch`, with result `digest`, entered this worker's sum.
  kSubtract,  // `microbatch` was subtracted from this worker's sum.
  kUpdate,    // The state `digest` was computed from sums over the sets `parts`.
  kExclude,   // The worker `detail` was excluded; all uncommitted work is void.
  kWarning,   // `detail` describes a failure that the worker continues after.
};

// The detail of a kCommit event whose preceding records no other worker could send.
inline constexpr const char* kAfterGapDetail = "after a gap";

// One entry of a worker's audit log.
struct Event {
  EventKind kind = EventKind::kWarning;
  Stage stage;  // For kEncode and kDecode, the boundary.
  Step step;
  std::optional<Microbatch> microbatch;
  std::optional<MessageKind> message_kind;
  std::optional<Digest> digest;
  std::optional<Digest> codec_digest;
  std::vector<MicrobatchSet> parts;
  std::string detail;
  Digest epoch;  // See CheckpointEntry::epoch.
};

}  // namespace farpipe
