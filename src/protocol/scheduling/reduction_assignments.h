#pragma once

#include <vector>

#include "protocol/scheduling/member_assignments.h"

namespace farpipe {

// Adds to the `assignment` of each member of `plan` where its sums, codec and feedback come from.
// Requires ReductionAssignment::own.
void AddReductionAssignment(const Membership& membership, const StageView& view,
                            const StepPlan& plan, const NeighborPlacements& neighbors,
                            SiteRoots& site_roots, std::vector<MemberAssignment>& assignment);

}  // namespace farpipe
