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

// Some microbatches, and the indices of the replicas that share them.
struct Lane {
  std::vector<int> replicas;
  std::vector<int> microbatches;  // A range of the assignment order.
};

// Returns all replicas, and all microbatches in a fixed low-discrepancy order: any range of it is
// spread evenly over the step.
Lane CreateFullLane(size_t replica_count, int microbatch_count);

// Assigns the lane's microbatches that have no owner, so that its last replica finishes as early as
// possible, and with no more replicas than that needs. Each gets one range of the assignment order.
// Since all stages list their replicas by site, a replica talks to few neighbours, mostly in its
// site.
void AssignOrphans(std::span<const ReplicaLoad> loads, const Lane& lane, Owners& owners);

// Moves microbatches off the last of `replicas` to finish, to others of them, while that is a gain.
// Queued microbatches move first.
void RebalanceOwners(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                     Owners& owners);

int64_t EstimateFinishUs(std::span<const ReplicaLoad> loads, const Owners& owners);
// Whether a gain from `current_us` to `candidate_us` exceeds the noise of the measurements.
bool IsSignificantGain(int64_t current_us, int64_t candidate_us);

}  // namespace farpipe
