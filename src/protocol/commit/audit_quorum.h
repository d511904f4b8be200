#pragma once

#include <map>

#include "protocol/commit/evidence.h"

namespace farpipe {

// How far a stage that ran on one replica may commit ahead of a joiner without an audit.
inline constexpr int kMaxUnauditedLeadSteps = 8;

// Decides whose equal results confirm a part of one step. Two machines always suffice. Unless a
// suspect is on that machine, so do:
// - two workers of the machine that has all of the stage's replicas;
// - the stage's only replica, or one that was running alone and is still the only one with the
//   parent state.
class AuditQuorum {
 public:
  // References `evidence`.
  AuditQuorum(const StageEvidence& evidence, Step step);

  // Whether the keys of `votes` suffice.
  template <typename Vote>
  bool IsMetBy(const std::map<WorkerName, Vote>& votes) const {
    if (evidence_.SpansMachines(votes)) return true;
    if (unaudited_replica_ != nullptr && votes.contains(*unaudited_replica_)) return true;
    return accepts_one_machine_ && evidence_.HasTwoOnStageMachine(votes);
  }

 private:
  const StageEvidence& evidence_;
  bool accepts_one_machine_ = false;
  const WorkerName* unaudited_replica_ = nullptr;
};

// Whether the stage has replicas, and all are on one machine.
bool HasOneMachine(const StageEvidence& evidence);

// Whether the keys of `votes` outvote the rest of `voters`. Workers count separately only if all
// voters, reachable or not, are on the machine that has all of the stage's replicas.
template <typename Vote>
bool IsMajority(const StageEvidence& evidence, const std::map<WorkerName, Vote>& votes,
                const std::set<WorkerName>& voters) {
  if (evidence.SpansMachines(votes)) return true;
  const auto is_on_stage_machine = [&](const WorkerName& worker) {
    return evidence.AreOnOneMachine(worker, evidence.replicas.front().name);
  };
  return HasOneMachine(evidence) && evidence.HasTwoOnStageMachine(votes) &&
         std::all_of(voters.begin(), voters.end(), is_on_stage_machine);
}

// Returns a suspect on the machine of `worker`, or null.
const WorkerName* FindSuspectOnMachine(const StageEvidence& evidence, const WorkerName& worker);

}  // namespace farpipe
