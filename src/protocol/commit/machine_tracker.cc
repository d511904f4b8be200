#include "protocol/commit/machine_tracker.h"

namespace farpipe {

void MachineTracker::ObserveWorker(const WorkerInfo& worker) {
  if (worker.machine_id == kUnsharedMachine) return;
  MachineId& id = evidence_.machines.try_emplace(worker.name, worker.machine_id).first->second;
  if (std::exchange(id, worker.machine_id) != worker.machine_id) DropVotes(worker.name);
  evidence_.machine_periods.try_emplace(
      id, MachinePeriod{.first_seen_time = is_first_round_ ? Time::min() : context_.now});
}

void MachineTracker::ObserveReports(const LeaderInboxes& inboxes) {
  const auto observe_inbox = [this](const auto& inbox) {
    inbox.ForEach([&](const WorkerInfo& worker, const auto& /*report*/) {
      if (worker.machine_id == kUnsharedMachine) return;
      ObserveWorker(worker);
      Time& time = evidence_.machine_periods.at(worker.machine_id).last_report_time;
      time = std::max(time, inbox.GetReceiveTime(worker.name));
    });
  };
  observe_inbox(inboxes.inventories);
  observe_inbox(inboxes.progress);
  is_first_round_ = false;
}

void MachineTracker::DropVotes(const WorkerName& worker) {
  const auto drop_results = [&](std::map<Microbatch, ResultsByWorker>& tasks) {
    for (auto& [microbatch, results] : tasks) results.erase(worker);
    std::erase_if(tasks, [](const auto& entry) { return entry.second.empty(); });
  };
  for (auto& [step, step_evidence] : evidence_.steps) {
    drop_results(step_evidence.results);
    drop_results(step_evidence.validation_results);
    for (auto& [digest, state] : step_evidence.states) state.authors.erase(worker);
  }
  for (auto& [step, state] : audited_states_) state.authors.erase(worker);
}

}  // namespace farpipe
