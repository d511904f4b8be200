#pragma once

#include <vector>

#include "protocol/scheduling/plan_orders.h"

namespace farpipe {

// Adds to the `orders` of each member of `plan` where its sums, codec and feedback come from.
// Requires ReductionOrders::own.
void AddReductionOrders(const Membership& membership, const StageView& view, const StepPlan& plan,
                        const NeighborPlacements& neighbors, std::vector<MemberOrders>& orders);

}  // namespace farpipe
