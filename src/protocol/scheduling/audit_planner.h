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

struct ValidationAuditOptions {
  int group_count = 0;
  bool needs_audit = true;              // Otherwise one result of each group suffices.
  bool is_next_stage_finished = false;  // It asks for no further validation message.
};

// Assigns each validation group that lacks results to further replicas. `assignment` must hold the
// members' validation routes. Returns whether one of these audits is to break a tie.
bool AddValidationAudits(const StageEvidence& evidence, const StageView& view, const StepPlan& plan,
                         const ValidationAuditOptions& options,
                         std::map<WorkerName, Assignment>& assignment);

}  // namespace farpipe
