#include "protocol/commit/audit_quorum.h"

#include <algorithm>

#include "protocol/context.h"

namespace farpipe {
namespace {

// The lead may grow by one step for every two that a joiner applies. So it shrinks however slow the
// joiner is, and audits resume within 2 * kMaxUnauditedLeadSteps steps.
const WorkerName* FindUnauditedReplica(const StageEvidence& evidence, Step step) {
  const std::vector<ReplicaEvidence>& replicas = evidence.replicas;
  if (replicas.size() == 1) return &replicas.front().name;
  const auto has_parent = [&](const auto& replica) { return replica.state_step >= step - 1; };
  if (std::count_if(replicas.begin(), replicas.end(), has_parent) != 1) return nullptr;
  const ReplicaEvidence& current = *std::find_if(replicas.begin(), replicas.end(), has_parent);
  if (!current.solo_agreed_step) return nullptr;
  const Step solo_step = *current.solo_agreed_step;
  Step joiner_step = solo_step;
  for (const ReplicaEvidence& replica : replicas) {
    if (&replica != &current)
      joiner_step = std::max(joiner_step, replica.state_step.value_or(Step(0)));
  }
  const int64_t max_lead = kMaxUnauditedLeadSteps + (joiner_step - solo_step) / 2;
  return step - solo_step <= max_lead ? &current.name : nullptr;
}

}  // namespace

AuditQuorum::AuditQuorum(const StageEvidence& evidence, Step step) : evidence_(evidence) {
  accepts_one_machine_ = HasOneMachine(evidence) &&
                         FindSuspectOnMachine(evidence, evidence.replicas.front().name) == nullptr;
  const WorkerName* replica = FindUnauditedReplica(evidence, step);
  if (replica != nullptr && FindSuspectOnMachine(evidence, *replica) == nullptr) {
    unaudited_replica_ = replica;
  }
}

bool HasOneMachine(const StageEvidence& evidence) {
  const std::vector<ReplicaEvidence>& replicas = evidence.replicas;
  return !replicas.empty() && std::all_of(replicas.begin(), replicas.end(), [&](const auto& other) {
    return evidence.AreOnOneMachine(other.name, replicas.front().name);
  });
}

const WorkerName* FindSuspectOnMachine(const StageEvidence& evidence, const WorkerName& worker) {
  for (const WorkerName& suspect : evidence.suspects) {
    if (evidence.AreOnOneMachine(suspect, worker)) return &suspect;
  }
  const MachineId* machine = FindOrNull(evidence.machines, worker);
  return machine != nullptr ? FindOrNull(evidence.suspect_machines, *machine) : nullptr;
}

}  // namespace farpipe
