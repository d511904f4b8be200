#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "store/file_system.h"
#include "store/retention_policy.h"

namespace farpipe {

// A worker stores copies for this many other stages, and for more only if no other worker can.
inline constexpr size_t kMaxCopyStageCount = 2;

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
