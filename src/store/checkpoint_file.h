#pragma once

#include <string>

#include "base/bytes.h"
#include "base/digest.h"
#include "stage/state_info.h"
#include "store/file_system.h"

namespace farpipe {

// A checkpoint on this disk. A store can hold any stage's states, and several digests of one step.
struct CheckpointEntry {
  StateInfo info;
  // Identifies the set of excluded workers when the state was computed. An uncommitted state of
  // another epoch may contain the work of a faulty worker.
  Digest epoch;
  FARPIPE_FIELDS(info, epoch)
  bool operator==(const CheckpointEntry&) const = default;
};

struct Checkpoint {
  CheckpointEntry entry;
  SharedBytes state_bytes;  // Aligned to a page.
};

inline constexpr std::string_view kCheckpointExtension = ".checkpoint";

// Depends on the stage, the step and the digest only.
std::string GetCheckpointFileName(const StateInfo& info);

// `file` must be empty. Does not hash `state_bytes`.
void WriteCheckpointFile(File& file, const CheckpointEntry& entry, ByteSpan state_bytes);

// Both throw DamageError, IncompatibilityError, or Error for an I/O failure. The first verifies
// only the header.
CheckpointEntry ReadCheckpointHeader(FileSystem& file_system, const std::filesystem::path& path);
Checkpoint ReadCheckpointFile(FileSystem& file_system, const std::filesystem::path& path);

}  // namespace farpipe
