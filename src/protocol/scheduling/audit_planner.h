#pragma once

#include <map>

#include "protocol/commit/evidence.h"
#include "protocol/scheduling/step_plan.h"

namespace farpipe {

// Assigns one more result for each sample of the plan's step that the commit rule cannot accept
// yet. Any current replica can be the auditor. `assignment` must hold the tasks of the plan's
// members. Returns whether one of the results may settle a disagreement.
bool AddAuditAssignment(const StageEvidence& evidence, const StageView& view, const StepPlan& plan,
                        std::map<WorkerName, Assignment>& assignment);

}  // namespace farpipe
