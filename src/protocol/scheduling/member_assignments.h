#pragma once

#include <map>
#include <vector>

#include "protocol/scheduling/step_plan.h"

namespace farpipe {

// The placements of the same step in the neighbouring stages; null while unknown.
struct NeighborPlacements {
  const Placement* upstream = nullptr;
  const Placement* downstream = nullptr;
};

struct MemberAssignment {
  TaskAssignment tasks;
  ReductionAssignment reduction;
};

// Returns the assignments of each member of `plan`, without audits.
std::vector<MemberAssignment> CreateMemberAssignment(const Context& context,
                                                     const Membership& membership,
                                                     const StageView& view, const StepPlan& plan,
                                                     const NeighborPlacements& neighbors);

}  // namespace farpipe
