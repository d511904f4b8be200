#include "protocol/storage/unaudited_step_log.h"

#include "protocol/context.h"

namespace farpipe {

MachineId GetMachineKey(const WorkerName& worker, MachineId machine_id) {
  return machine_id != kUnsharedMachine ? machine_id : ComputeDigest(AsBytes(worker)).high;
}

void UnauditedStepLog::AddPendingStep(MachineId machine, Step step) {
  const auto* steps_by_run = FindOrNull(steps_, machine);
  const Step* first_step =
      steps_by_run != nullptr ? FindOrNull(*steps_by_run, run_index_) : nullptr;
  if (first_step != nullptr && *first_step <= step) return;
  Step& pending_step = pending_steps_.try_emplace(machine, step).first->second;
  pending_step = std::min(pending_step, step);
}

void UnauditedStepLog::CommitSteps(Step committed_step) {
  for (const auto& [machine, step] : pending_steps_) {
    if (step <= committed_step) AddStep(machine, run_index_, step);
  }
  std::erase_if(pending_steps_, [&](const auto& entry) { return entry.second <= committed_step; });
}

void UnauditedStepLog::RetractSteps(Step agreed_step) {
  std::erase_if(pending_steps_, [&](const auto& entry) { return entry.second > agreed_step; });
}

void UnauditedStepLog::MergeSteps(const UnauditedSteps& steps) {
  for (const auto& [machine, steps_by_run] : steps) {
    for (const auto& [run_index, step] : steps_by_run) AddStep(machine, run_index, step);
  }
}

void UnauditedStepLog::AddStep(MachineId machine, int run_index, Step step) {
  const auto [entry, is_new] = steps_[machine].try_emplace(run_index, step);
  if (!is_new && entry->second <= step) return;
  entry->second = step;
  ++version_;
}

bool UnauditedStepLog::HasUpdateFor(const WorkerName& peer) const {
  const uint64_t* sent_version = FindOrNull(sent_versions_, peer);
  return (sent_version != nullptr ? *sent_version : 0) != version_;
}

void UnauditedStepLog::FillUpdate(const WorkerName& peer, CommitUpdate& update) {
  update.pending_unaudited_steps = pending_steps_;
  if (!HasUpdateFor(peer)) return;
  update.unaudited_steps = steps_;
  sent_versions_[peer] = version_;
}

}  // namespace farpipe
