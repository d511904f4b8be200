#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/commit/evidence.h"
#include "protocol/scheduling/plan_orders.h"

namespace farpipe {

// Returns the member that audits `members[target]`: the nearest following one of the best rank that
// is not among `results`.
std::optional<size_t> FindNextAuditor(std::span<const ReplicaView* const> members, size_t target,
                                      const ResultsByWorker& results);

// Orders one more result for each sample of the plan's step that the commit rule cannot accept yet.
// `orders` has one element per member. Returns whether one of them may settle a disagreement.
bool AddAuditOrders(const StageEvidence& evidence, const StepPlan& plan,
                    std::vector<MemberOrders>& orders);

}  // namespace farpipe
