#pragma once

// The scheduler's cost model: a replica's remaining time is the sum of its remaining tasks'
// measured durations, and a stage finishes when its last replica does.

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/messages.h"

namespace farpipe {

// For each microbatch, the index of the replica that owns it.
using Owners = std::vector<int>;
inline constexpr int kNoOwner = -1;

struct ReplicaLoad {
  TaskCosts costs;
  int64_t delay_us = 0;                    // Expected time before it can work on its microbatches.
  const StepProgress* progress = nullptr;  // Null if it has not started.
};

// Returns the microbatch counts that minimize the time of the last replica to finish.
std::vector<int> CountShares(std::span<const ReplicaLoad> loads, int microbatch_count);

// Gives each replica its share as one interval of a fixed low-discrepancy order of the
// microbatches. Every replica then has work throughout the step, and since all stages list their
// replicas by site, a replica talks to few neighbours, mostly in its own site.
Owners DealMicrobatches(std::span<const ReplicaLoad> loads, int microbatch_count);

int64_t EstimateFinishUs(std::span<const ReplicaLoad> loads, const Owners& owners);
// Whether a gain from `current_us` to `candidate_us` exceeds the noise of the measurements.
bool IsSignificantGain(int64_t current_us, int64_t candidate_us);

// Gives each microbatch without an owner to the replica that would finish it first.
void AssignOrphans(std::span<const ReplicaLoad> loads, Owners& owners);
// Moves microbatches off the last replica to finish, queued ones first, while that is a gain.
void RebalanceOwners(std::span<const ReplicaLoad> loads, Owners& owners);

}  // namespace farpipe
