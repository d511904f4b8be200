#pragma once

// Turns a stage's shares into an owner for each microbatch, and corrects that during the step. A
// replica's remaining time is the sum of its worker's remaining tasks' measured durations.

#include <span>
#include <vector>

#include "protocol/messages.h"

namespace farpipe {

// For each microbatch, the index of the replica that owns it.
using Owners = std::vector<int>;
inline constexpr int kNoOwner = -1;

struct ReplicaLoad {
  TaskCosts costs;
  int64_t delay_us = 0;                    // Expected time that it does not spend on this stage.
  const StepProgress* progress = nullptr;  // Null if it has not started.
};

// Returns all microbatches in a fixed low-discrepancy order: any range of it is spread evenly over
// the step. All stages give ranges to their replicas by site, so a replica talks to few neighbours,
// and only to those in its site where the stages' sites have equal shares.
std::vector<int> CreateAssignmentOrder(int microbatch_count);

// Assigns `microbatches`, which have no owner, so that the last of `replicas` finishes as early as
// possible, and with no more replicas than that needs. Each gets one range of `microbatches`.
void AssignUnowned(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                   std::span<const int> microbatches, Owners& owners);

// Exchanges microbatches among `replicas` so that the last ones, for which the other
// stages wait, belong to fast ones. Each replica keeps its count.
void GiveLastToFastReplicas(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                            Owners& owners);

// Moves microbatches off the last of `replicas` to finish, to others of them, while that is a gain.
// Queued microbatches move first.
void RebalanceOwners(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                     Owners& owners);

}  // namespace farpipe
