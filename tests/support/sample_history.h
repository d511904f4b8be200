#pragma once

#include <vector>

#include "store/checkpoint_file.h"

namespace farpipe {

inline constexpr Digest kSampleRunId{0x1234, 0x5678};

// Pseudorandom bytes that depend on the stage and the step, with an entry that describes them.
Checkpoint CreateSampleCheckpoint(Stage stage, Step step, size_t size_bytes = 300);

// The chain of steps 1 to `step_count`, over the sample checkpoints of the default size.
std::vector<CommitRecord> CreateSampleCommits(int step_count, int stage_count = 2);

}  // namespace farpipe
