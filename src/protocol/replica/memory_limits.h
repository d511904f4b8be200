#pragma once

#include <span>

#include "protocol/context.h"
#include "stage/memory_sizes.h"

namespace farpipe {

// The totals before the base step that a replica keeps for a lagging one, however short of memory.
inline constexpr int kMinKeptTotalCount = 1;

// The fewest microbatches that a replica works on at once.
int GetMinWindowSize(const ScaleThresholds& thresholds, int stage_count);

// The most that a replica uses at once: one for each step in progress, and with a partial delay one
// more, for the predicted weights.
size_t CountPackedWeightCopies(const RunDefinition& definition);

// The most that a replica needs besides a job's workspace, if MemoryBudget admits only its oldest
// unfinished step.
size_t ComputeMinReplicaBytes(const MemorySizes& sizes, const RunDefinition& definition);

// The same for a worker that hosts `stages`, with the workspace. Within it, MemoryBudget holds the
// limit also while replicas lag and commits stall.
size_t ComputeMinMemoryBytes(std::span<const MemorySizes> stages, const RunDefinition& definition);

}  // namespace farpipe
