#include "launcher/fault_injector.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/log_output.h"
#include "base/wall_clock.h"
#include "launcher/disk_faults.h"

namespace farpipe {
namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

FaultInjector::FaultInjector(asio::io_context& io_context, const FaultSchedule& schedule,
                             std::deque<LocalWorker>& workers, size_t initial_worker_count,
                             LocalNetwork& network, std::filesystem::path output_directory)
    : schedule_(schedule),
      workers_(workers),
      network_(network),
      output_directory_(std::move(output_directory)),
      faults_file_(output_directory_ / "faults.jsonl"),
      timer_(io_context),
      active_faults_(schedule.workers.size()) {
  while (members_.size() < initial_worker_count) members_.insert(static_cast<int>(members_.size()));
}

void FaultInjector::StartWorkers(Step committed_step) {
  for (const int member : members_) workers_[member].Start();
  for (int index = 0; index < std::ssize(schedule_.faults); ++index) {
    const Fault& fault = schedule_.faults[index];
    const bool is_past = fault.start.step > 0 && fault.start.step <= committed_step.value();
    if (!is_past || fault.action == FaultAction::kAdd) {
      Schedule(fault.start, [this, index] { StartFault(index); });
    }
  }
  OnCommit(committed_step);
  RunDueActions();
}

void FaultInjector::Schedule(FaultTrigger trigger, Action action) {
  waiting_actions_.emplace(Step(trigger.step), std::pair(trigger.seconds, std::move(action)));
}

void FaultInjector::OnCommit(Step committed_step) {
  committed_step_ = committed_step;
  const Clock::time_point now = Clock::now();
  while (!waiting_actions_.empty() && waiting_actions_.begin()->first <= committed_step) {
    auto [seconds, action] = std::move(waiting_actions_.extract(waiting_actions_.begin()).mapped());
    due_actions_.emplace(now + std::chrono::duration_cast<Clock::duration>(Seconds(seconds)),
                         std::move(action));
  }
  ArmTimer();
}

void FaultInjector::Stop() {
  waiting_actions_.clear();
  due_actions_.clear();
}

void FaultInjector::ArmTimer() {
  if (due_actions_.empty()) return;
  timer_.expires_at(due_actions_.begin()->first);
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) RunDueActions();
  });
}

void FaultInjector::RunDueActions() {
  while (!due_actions_.empty() && due_actions_.begin()->first <= Clock::now()) {
    due_actions_.extract(due_actions_.begin()).mapped()();
  }
  ArmTimer();
}

void FaultInjector::StartFault(int fault_index) {
  const Action undo = ApplyFault(fault_index);
  RecordFault(fault_index, "start");
  const std::optional<FaultTrigger>& end = schedule_.faults[fault_index].end;
  if (!end) return;
  Schedule(*end, [this, fault_index, undo] {
    undo();
    RecordFault(fault_index, "end");
  });
  OnCommit(committed_step_);
}

FaultInjector::Action FaultInjector::ApplyFault(int fault_index) {
  const Fault& fault = schedule_.faults[fault_index];
  if (fault.action == FaultAction::kHeal) {
    network_.RemoveAllPartitions();
    return nullptr;
  }
  if (fault.action == FaultAction::kPartition) {
    network_.AddPartition(fault_index, fault.partition);
    return [this, fault_index] { network_.RemovePartition(fault_index); };
  }
  // All targets die at the same moment, before the first is reaped.
  if (KillsTargets(fault.action)) {
    for (const int target : fault.targets) workers_[target].Kill();
  }
  std::vector<Action> undo_actions;
  for (const int target : fault.targets) {
    active_faults_[target].Add(fault, workers_[target].start_count());
    if (Action undo = ApplyToWorker(fault, target)) undo_actions.push_back(std::move(undo));
  }
  return [this, &fault, undo_actions] {
    for (const int target : fault.targets) active_faults_[target].Remove(fault);
    for (const Action& undo : undo_actions) undo();
  };
}

FaultInjector::Action FaultInjector::ApplyToWorker(const Fault& fault, int worker_index) {
  LocalWorker& worker = workers_[worker_index];
  const ActiveFaults& active = active_faults_[worker_index];
  Action start_member = [this, worker_index, &worker, &active] {
    if (IsMember(worker_index) && !active.IsDown(worker.start_count())) worker.Start();
  };
  const auto apply_disk_fault = [&] {
    ApplyDiskFault(fault.action, worker.directory(),
                   output_directory_ / "disk_backups" / worker.config().name);
  };
  switch (fault.action) {
    case FaultAction::kKill:
      if (fault.end) worker.Stop();
      return start_member;
    case FaultAction::kDrain:
      worker.Drain(/*restarts=*/!fault.end);
      return [&worker, start_member, start_count = worker.start_count()] {
        // The notice has expired, as on a machine that is taken away.
        if (worker.start_count() == start_count) worker.Stop();
        start_member();
      };
    case FaultAction::kRestart:
      worker.Stop();
      if (IsMember(worker_index)) worker.Start();
      return nullptr;
    case FaultAction::kPause:
    case FaultAction::kResume:
      worker.SetPaused(fault.action == FaultAction::kPause);
      return [&] { worker.SetPaused(active.IsPaused(worker.start_count())); };
    case FaultAction::kSetSpeed:
      worker.SetSpeed(fault.speed);
      return [&, speed = schedule_.workers[worker_index].speed] {
        worker.SetSpeed(active.GetSpeed().value_or(speed));
      };
    case FaultAction::kFillDisk:
      worker.SetDiskFull(true);
      return [&] { worker.SetDiskFull(active.IsDiskFull()); };
    case FaultAction::kSlowDisk:
    case FaultAction::kHangDisk:
      worker.SetDiskDelay(active.GetDiskDelaySeconds());
      return [&] { worker.SetDiskDelay(active.GetDiskDelaySeconds()); };
    case FaultAction::kWrongCodec:
      worker.RequestWrongCodecMessage();
      return nullptr;
    case FaultAction::kAdd:
      members_.insert(worker_index);
      worker.Start();
      return nullptr;
    case FaultAction::kRemove:
      members_.erase(worker_index);
      worker.Stop();
      return nullptr;
    case FaultAction::kBackupDisk:
      worker.RunWhileStopped(apply_disk_fault);
      return nullptr;
    default: {
      const bool was_active = worker.IsActive();
      worker.Stop();
      apply_disk_fault();
      if (was_active && !fault.end) worker.Start();
      return start_member;
    }
  }
}

void FaultInjector::RecordFault(int fault_index, std::string_view event) {
  const Fault& fault = schedule_.faults[fault_index];
  std::vector<std::string> targets;
  for (const int target : fault.targets) targets.push_back(schedule_.workers[target].name);
  const nlohmann::ordered_json line = {{"fault", fault_index},
                                       {"event", event},
                                       {"action", GetActionName(fault.action)},
                                       {"targets", targets},
                                       {"committed_step", committed_step_.value()},
                                       {"time", GetUnixSeconds()}};
  faults_file_.Append(line.dump() + "\n");
  LogToStderr("fault {}: {} of {} {}", fault_index, event, GetActionName(fault.action),
              fmt::join(targets, " "));
}

}  // namespace farpipe
