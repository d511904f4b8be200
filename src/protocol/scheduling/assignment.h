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
inline constexpr int kNoSite = -1;

struct ReplicaLoad {
  TaskCosts costs;
  int64_t delay_us = 0;                    // Expected time that it does not spend on this stage.
  const StepProgress* progress = nullptr;  // Null if it has not started.
  bool accepts_work = true;  // Otherwise it gets microbatches only if no other replica can.
  std::span<const Stage> hosted_stages;
  bool is_overloaded = false;  // It has far more to do than its share was meant to be.
  bool is_overdue = false;     // It has lacked the parent state for longer than a step takes.
  const MicrobatchSet* pinned = nullptr;  // If not null, these stay with it.
};

// Returns all microbatches in a fixed low-discrepancy order: any range of it is spread evenly over
// the step. All stages give ranges to their replicas by site, so a replica talks to few neighbours,
// and only to those in its site where the stages' sites have equal shares.
std::vector<int> CreateAssignmentOrder(int microbatch_count);

// Assigns `microbatches`, which have no owner, so that the last of `replicas` finishes as early as
// possible, and with no more replicas than that needs. Each gets one range of `microbatches`.
void AssignUnowned(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                   std::span<const int> microbatches, Owners& owners);

// Moves microbatches off the last of `replicas` to finish, to others of them, while that is a gain.
// Queued microbatches move first. With `needs_overload`, they leave only overloaded replicas.
void MoveWithinSite(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                    bool needs_overload, Owners& owners);

// The same for the overloaded replicas of several `sites`, for a gain that outweighs the links.
// `upstream_sites` has the index of the site that sends each microbatch's activation, or kNoSite. A
// microbatch follows the previous stage's move, so that a slow site's work leaves it in all stages
// without crossing a link. With `awaits_upstream`, it leaves that stage's site in no other way.
void MoveAcrossSites(std::span<const ReplicaLoad> loads, std::span<const std::vector<int>> sites,
                     std::span<const int> upstream_sites, bool awaits_upstream, Owners& owners);

// Sets `auditors`, by replica, for those of `replicas` that own a microbatch: each gets one that
// owns none, whose tasks delay no microbatch, as far as those finish within `max_duration_us`.
void AssignSpareAuditors(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                         const Owners& owners, int64_t max_duration_us, std::span<int> auditors);

}  // namespace farpipe
