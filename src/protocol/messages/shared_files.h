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

// An abandoned pin of which a disk has a checkpoint that does not count as a copy yet.
struct PendingPin {
  enum class Cause : uint8_t {
    kUnlogged,    // The disk lacks its commit, and so lists no key.
    kUnverified,  // FileReplicator is still reading it.
  };

  Cause cause = Cause::kUnlogged;
  PinKey key;
  FARPIPE_FIELDS(cause, key)
  auto operator<=>(const PendingPin&) const = default;
};

// What one disk holds.
struct SharedFileList {
  std::set<InputReference> inputs;  // SelectEffectiveReferences of those with an intact object.
  std::set<SharedFileKey> keys;
  std::set<PendingPin> pending_pins;
  // In a fork: the version of the pins that `keys` cover. FileReplicator sets it.
  std::optional<uint32_t> pin_count;
  FARPIPE_FIELDS(inputs, keys, pending_pins, pin_count)
  bool operator==(const SharedFileList&) const = default;

  bool IsPending(PendingPin::Cause cause, PinKey key) const {
    return pending_pins.contains({cause, key});
  }
  void AddPendingPin(PendingPin::Cause cause, PinKey key) { pending_pins.insert({cause, key}); }
};

}  // namespace farpipe
