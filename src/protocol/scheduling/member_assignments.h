#pragma once

#include <map>
#include <vector>

#include "protocol/scheduling/reduction_tree.h"
#include "protocol/scheduling/step_plan.h"

namespace farpipe {

// The placements of the same step in the neighbouring stages; null while unknown.
struct NeighborPlacements {
  const Placement* upstream = nullptr;
  const Placement* downstream = nullptr;
};

// The shards whose sums each worker exchanges with other sites.
using SiteRoots = std::map<WorkerName, ShardSet>;

struct MemberAssignment {
  TaskAssignment tasks;
  ReductionAssignment reduction;
};

// Returns the assignments of each member of `plan`, without audits. It prefers `site_roots`, and
// replaces them by those that it has chosen.
std::vector<MemberAssignment> CreateMemberAssignment(const Context& context,
                                                     const Membership& membership,
                                                     const StageView& view, const StepPlan& plan,
                                                     const NeighborPlacements& neighbors,
                                                     SiteRoots& site_roots);

}  // namespace farpipe
