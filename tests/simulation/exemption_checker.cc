#include "simulation/exemption_checker.h"

#include "protocol/context.h"
#include "simulation/process.h"

namespace farpipe::simulation {
namespace {

// After a worker has left, the others have noticed that within this time.
constexpr Duration kDepartureDelay = 10s;
// A process that has lasted two minutes is in no crash loop, and the others know that soon after.
constexpr Duration kMaxCrashLoopUptime = 120s + kDepartureDelay;

}  // namespace

void ExemptionChecker::OnEvent(const Machine& machine, const Event& event) {
  if (event.kind != EventKind::kWarning) return;
  if (event.detail.find("has lost its own replicas") != std::string::npos) {
    takeover_steps_.insert(event.step);
  } else if (event.step > Step(0) || event.detail.find("has not returned") != std::string::npos) {
    // The error of a job has its step.
    processes_.at(&machine).has_failed_job = true;
  }
}

void ExemptionChecker::OnProcessStarted(const Machine& machine) {
  ProcessHistory& history = processes_[&machine];
  history = {history.start_count + 1, world_.queue.GetTime()};
  sites_.insert(machine.worker.site);
}

void ExemptionChecker::OnDrainRequested(const Machine& machine) {
  draining_machines_.insert(&machine);
}

void ExemptionChecker::OnProcessEnded(const Machine& machine) {
  if (draining_machines_.erase(&machine) > 0) drain_end_time_ = world_.queue.GetTime();
}

bool ExemptionChecker::AllowsEarlyCommit(Step step, Time update_time, Time save_time) const {
  if (!draining_machines_.empty()) return true;
  if (drain_end_time_ && save_time <= *drain_end_time_ + kDepartureDelay) return true;
  if (world_.scenario.config.runtime.rebalance_delay_ms == 0) return false;
  // Before a replay drops the agreed step from memory, the stages that have it save it.
  if (save_time >= update_time && fault_time_ && update_time <= *fault_time_ + kDepartureDelay)
    return true;
  // The saves end once two further steps are agreed, and updates run two steps ahead of those.
  const auto first_step = takeover_steps_.upper_bound(step - 2 * kMaxUncommittedSteps);
  return first_step != takeover_steps_.end() && *first_step <= step + 1;
}

void ExemptionChecker::CheckWithdrawal(const Machine& machine) const {
  const WorkerConfig& worker = machine.worker;
  if (worker.stage == kNoHomeStage ||
      machine.process->GetNode().GetHostedStages().contains(Stage(worker.stage))) {
    return;
  }
  const ProcessHistory& history = processes_.at(&machine);
  if (history.has_failed_job) return;
  if (history.start_count > kMinCrashLoopProcessCount &&
      world_.queue.GetTime() <= history.start_time + kMaxCrashLoopUptime) {
    return;
  }
  if (world_.scenario.config.runtime.rebalance_delay_ms > 0 && sites_.size() > 1) return;
  // Only a stage with more workers than a small one has reserves.
  const auto has_same_stage = [&](const auto& entry) {
    return entry.first->worker.stage == worker.stage;
  };
  if (world_.scenario.config.runtime.rebalance_delay_ms > 0 &&
      std::cmp_greater(std::ranges::count_if(processes_, has_same_stage),
                       std::max<size_t>(world_.scenario.thresholds.max_small_stage_replicas, 2))) {
    return;
  }
  throw Violation(
      "{} has withdrawn from stage {} without a crash loop, a slow link or a surplus of replicas",
      worker.name, worker.stage);
}

}  // namespace farpipe::simulation
