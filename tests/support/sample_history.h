#pragma once

#include <vector>

#include "store/checkpoint_file.h"

namespace farpipe {

inline constexpr Digest kSampleRunId{0x1234, 0x5678};

// A state with a valid header and `payload_bytes` that depend on the stage and the step. Its parent
// digest is right up to step 10.
Checkpoint CreateSampleCheckpoint(Stage stage, Step step, size_t payload_bytes = 64);

// The chain of steps 1 to `step_count`, over the sample checkpoints of the default size.
std::vector<CommitRecord> CreateSampleCommits(int step_count, int stage_count = 2);

}  // namespace farpipe
