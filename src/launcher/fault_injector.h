#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "base/ids.h"
#include "launcher/active_faults.h"
#include "launcher/fault_schedule.h"
#include "launcher/local_network.h"
#include "launcher/local_worker.h"
#include "trainer/report_file.h"

namespace farpipe {

// Applies the faults of a schedule when they are due, and records each in faults.jsonl. Faults with
// the same trigger are applied in the order of the file. Not thread-safe.
class FaultInjector {
 public:
  // `workers` is indexed like `schedule.workers`; the first `initial_worker_count` are not spares.
  FaultInjector(asio::io_context& io_context, const FaultSchedule& schedule,
                std::deque<LocalWorker>& workers, size_t initial_worker_count,
                LocalNetwork& network, std::filesystem::path output_directory);

  // Starts the members and the schedule. Skips the faults of steps up to `committed_step`, which an
  // earlier launch applied, but adds its workers again: they may hold the only current states.
  void StartWorkers(Step committed_step);
  // Never applies a fault from within the call.
  void OnCommit(Step committed_step);
  // Cancels everything that is pending.
  void Stop();

  // Whether something will happen even if no further step is committed.
  bool HasPendingTimer() const { return !due_actions_.empty(); }
  // Whether the worker has been added and not removed.
  bool IsMember(int worker) const { return members_.contains(worker); }

 private:
  using Action = std::function<void()>;
  using Clock = std::chrono::steady_clock;

  void Schedule(FaultTrigger trigger, Action action);
  void RunDueActions();
  void ArmTimer();
  void StartFault(int fault_index);
  // Each returns the action that undoes the fault.
  Action ApplyFault(int fault_index);
  Action ApplyToWorker(const Fault& fault, int worker_index);
  void RecordFault(int fault_index, std::string_view event);

  const FaultSchedule& schedule_;
  std::deque<LocalWorker>& workers_;
  LocalNetwork& network_;
  const std::filesystem::path output_directory_;
  ReportFile faults_file_;
  asio::steady_timer timer_;
  std::vector<ActiveFaults> active_faults_;  // Indexed like `workers_`.
  std::set<int> members_;
  Step committed_step_;
  std::multimap<Step, std::pair<double, Action>> waiting_actions_;  // With their delay in seconds.
  std::multimap<Clock::time_point, Action> due_actions_;
};

}  // namespace farpipe
