#pragma once

// Pure functions that compare results which must be equal, and find out who is wrong.

#include <optional>
#include <set>
#include <string>

#include "protocol/commit/evidence.h"

namespace farpipe {

struct Dispute {
  Step step;
  std::string description;
  // One side is only a checkpoint or the sum of a lost worker, so repeating the work removes it.
  bool is_leftover = false;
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
                      const WorkerName* unaudited_replica);

// Returns the earliest step with two different results for a microbatch, or two different states.
std::optional<Dispute> FindFirstDispute(const StageEvidence& evidence);

// Returns the workers that computed another result from the same inputs than two others did, in the
// step of the first dispute. In later steps, results differ because their parent states do.
std::set<WorkerName> FindFaultyWorkers(const StageEvidence& evidence);

}  // namespace farpipe
