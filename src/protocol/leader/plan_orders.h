#pragma once

#include <map>
#include <vector>

#include "protocol/leader/step_plan.h"

namespace farpipe {

// The placements of the same step in the neighbouring stages; null while unknown.
struct NeighborPlacements {
  const Placement* upstream = nullptr;
  const Placement* downstream = nullptr;
};

struct MemberOrders {
  TaskOrders tasks;
  ReductionOrders reduction;
};

// Returns the orders of each member of `plan`, without audits.
//
// Sums are reduced in a tree inside each site, and the roots exchange theirs; a few replicas in one
// site are all roots. In a large stage, one root adds the others' sums and returns the total. The
// codec and the feedback enter each site once and descend the same tree.
std::vector<MemberOrders> CreateMemberOrders(const Context& context, const Membership& membership,
                                             const StageView& view, const StepPlan& plan,
                                             const NeighborPlacements& neighbors);

}  // namespace farpipe
