#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/scheduling/step_plan.h"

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

// Returns the member that audits `members[target]`: the nearest following one of the best rank that
// has no result for `sample` of `step`.
std::optional<size_t> FindNextAuditor(std::span<const ReplicaView* const> members, size_t target,
                                      Step step, Microbatch sample);

// Has one microbatch of each member recomputed by another, from the same inputs. After a mismatch,
// further members recompute it until two agree.
StepAudit AuditStep(const Context& context, const StageView& view, const StepPlan& plan,
                    Findings& findings);

// Settles the steps for which the stage has states with different digests.
void AuditStates(const Context& context, const StageView& view, const Ledger& ledger,
                 Findings& findings);

}  // namespace farpipe
