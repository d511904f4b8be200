#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "store/file_system.h"
#include "store/retention_policy.h"

namespace farpipe {

// A worker stores copies for this many other stages, and for more only if no other worker can.
inline constexpr size_t kMaxCopyStageCount = 2;

// The disk space of the checkpoints over a run. `state_size_bytes` is the sum over the stages that
// the directory holds, and `transient_step_count` the number of steps that it can hold besides the
// retained ones.
uint64_t EstimateCheckpointBytes(const RetentionPolicy& policy, uint64_t state_size_bytes,
                                 int64_t transient_step_count);

// Returns the state size of `stage`, plus those of the largest stages whose copies its worker may
// have to store. `state_sizes_bytes` has one element per stage.
uint64_t SumOwnAndCopiedStateBytes(std::vector<uint64_t> state_sizes_bytes, Stage stage);

// Throws Error unless `directory`, which need not exist, can grow to `required_bytes`. Checkpoints
// that it holds already count as available, unless `history` has abandoned them, or a pin keeps
// them beyond `policy`. Writes nothing.
void CheckFreeSpace(FileSystem& file_system, const std::filesystem::path& directory,
                    uint64_t required_bytes, const RunHistory& history = {},
                    const RetentionPolicy& policy = {});

}  // namespace farpipe
