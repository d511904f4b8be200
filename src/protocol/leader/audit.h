#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/leader/step_plan.h"

namespace farpipe {

// What a leader concludes from comparing results that must be equal.
struct Findings {
  std::set<WorkerName> faulty_workers;  // Outvoted by two others.
  // The first disagreement that no majority settles, if any.
  std::optional<Step> disputed_step;
  std::string dispute;
  bool expects_result = false;  // A further replica is computing a result that may settle it.

  void AddDispute(Step step, std::string description);
};

struct StepAudit {
  bool has_passed = true;
  std::map<size_t, std::vector<Route>> tasks;  // By the member that runs them.
};

// 0 is the best: an auditor in the target's site. One that is much slower than the target would
// delay its own next step, so it ranks behind one that is not.
int RankAuditor(const TaskCosts& auditor, const TaskCosts& target, bool is_remote);

// Has one microbatch of each member recomputed by another, from the same inputs. After a mismatch,
// further members recompute it until two agree.
StepAudit AuditStep(const Context& context, const StageView& view, const StepPlan& plan,
                    Findings& findings);

// Settles the steps for which the stage has states with different digests.
void AuditStates(const Context& context, const StageView& view, const Ledger& ledger,
                 Findings& findings);

}  // namespace farpipe
