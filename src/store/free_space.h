#pragma once

#include <filesystem>

#include "base/ids.h"
#include "stage/runtime_settings.h"
#include "store/file_system.h"

namespace farpipe {

// The disk space of one worker's own checkpoints and event log over a run of `final_step` steps.
uint64_t EstimateStoreSizeBytes(const RuntimeSettings& settings, Step final_step,
                                uint64_t state_size_bytes);

// Throws Error unless `directory`, which need not exist, can grow to `required_bytes`. Checkpoints
// that it holds already count as available. Writes nothing.
void CheckFreeSpace(FileSystem& file_system, const std::filesystem::path& directory,
                    uint64_t required_bytes);

}  // namespace farpipe
