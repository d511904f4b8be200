#pragma once

// Names what `export` and `fork` need besides the current run's checkpoints and commit log.

#include <optional>
#include <set>
#include <utility>

#include "base/digest.h"
#include "data/input_reference.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

enum class SharedFileKind : uint8_t {
  kInput,  // An object of the InputRecord.
  // These are of a pinned step that a rollback has abandoned.
  kPinnedLog,
  kPinnedState,
  kList,  // Only in an EncodedLinkState: the one key stands for a whole SharedFileList.
};

// The index of the run that computed an abandoned step, and the step's number.
using PinKey = std::pair<int, int64_t>;

struct SharedFileKey {
  SharedFileKind kind = SharedFileKind::kInput;
  int run_index = 0;    // Of a pin.
  int64_t step = 0;     // Of a pin.
  int stage_index = 0;  // Of a state.
  Digest digest;        // Of the bytes that are transferred.
  uint64_t size_bytes = 0;
  FARPIPE_FIELDS(kind, run_index, step, stage_index, digest, size_bytes)
  auto operator<=>(const SharedFileKey&) const = default;

  PinKey GetPinKey() const { return {run_index, step}; }
};

// What one disk holds.
struct SharedFileList {
  std::set<InputReference> inputs;  // SelectEffectiveReferences of those with an intact object.
  std::set<SharedFileKey> keys;
  // The abandoned pins of which the disk has a checkpoint but not the commit, and so no key.
  std::set<PinKey> unlogged_steps;
  // FileReplicator sets these two.
  std::set<PinKey> unverified_steps;  // Those of the pinned states that are still being read.
  std::optional<uint64_t> pin_count;  // In a fork: the version of the pins that `keys` cover.
  FARPIPE_FIELDS(inputs, keys, unlogged_steps, unverified_steps, pin_count)
  bool operator==(const SharedFileList&) const = default;
};

}  // namespace farpipe
