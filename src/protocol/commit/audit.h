#pragma once

// Pure functions that compare results which must be equal, and find out who is wrong.

#include <optional>
#include <set>
#include <string>

#include "protocol/commit/audit_quorum.h"
#include "protocol/commit/evidence.h"

namespace farpipe {

struct Dispute {
  Step step;
  std::string description;
};

// What the disagreements of one step show about the workers. The sets are disjoint.
struct Verdict {
  std::set<WorkerName> faulty_workers;   // Outvoted on equal inputs.
  std::set<WorkerName> cleared_workers;  // They outvoted the faulty ones.
  // Their results differ from another on equal inputs, and no majority shows which is wrong.
  std::set<WorkerName> suspects;
};

enum class TotalAudit : uint8_t {
  kIncomplete,    // A sample lacks a result.
  kContradicted,  // The results agree with each other, but not with those that the total holds.
  kConfirmed,
};

bool AreUnanimous(const ResultsByWorker& results);

// Checks the total from which `state` was computed against the results for its samples. It needs no
// report from the workers that contributed, so it also covers those that have died.
TotalAudit AuditTotal(const StepEvidence& step, const StateEvidence& state,
                      const AuditQuorum& quorum);

// Whether each of `group_count` groups has unanimous results that meet `quorum`.
bool IsValidationConfirmed(const StepEvidence& step, int group_count, const AuditQuorum& quorum);

// Returns the results of GetMachineKey for the workers whose part of `state`, or of the step's
// validation, no second machine has reproduced.
std::set<MachineId> ListUnauditedMachines(const StageEvidence& evidence, const StepEvidence& step,
                                          const StateEvidence& state);

// Returns the earliest step with two different results for a microbatch, or two different states.
std::optional<Dispute> FindFirstDispute(const StageEvidence& evidence);

// `step` is that of the first dispute. In later steps, results differ because their parents do.
Verdict JudgeDispute(const StageEvidence& evidence, Step step);

// Whether another machine has reproduced both the update and a microbatch of `worker` in `step`,
// which is undisputed.
bool HasPassedAudit(const StageEvidence& evidence, const StepEvidence& step,
                    const WorkerName& worker);

}  // namespace farpipe
