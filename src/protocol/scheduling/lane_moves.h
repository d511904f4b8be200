#pragma once

// A microbatch that changes its site in one stage crosses a link four times, and the links can
// carry only a few of those. So stage 0's leader decides the moves, and every stage makes them and
// repeats the forward task in the new site. Only if the later stages have begun the backward pass
// does a message cross a link: one gradient.

#include <span>

#include "protocol/scheduling/balancing.h"

namespace farpipe {

// One stage's plan of a step. `sites` and `loads` have an element for each member.
struct LanePlan {
  std::span<const std::string* const> sites;
  std::span<const ReplicaLoad> loads;
  Owners& owners;
};

// Adds moves from the site that would finish last, going by the speed of its slowest stage in
// `speeds`, while that is a clear gain and `moves` is within its limit.
void ExtendLaneMoves(const LanePlan& plan, const Capacities& speeds, int stage_count,
                     LaneMoves& moves);

// Assigns each moved microbatch whose gradient has not reached its owner to the replicas of its new
// site, which are those of one of `lanes`.
void ApplyLaneMoves(const LanePlan& plan, std::span<const Lane> lanes, const LaneMoves& moves);

}  // namespace farpipe
