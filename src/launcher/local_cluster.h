#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "launcher/cluster_statistics.h"
#include "launcher/fault_injector.h"
#include "launcher/launch.h"
#include "launcher/local_network.h"
#include "launcher/local_worker.h"
#include "launcher/output_directory.h"

namespace farpipe {

// Runs the worker processes of one launch, and reports their commits.
class LocalCluster : private LocalWorker::Delegate {
 public:
  // Must be called while this process has only one thread. The arguments must outlive the cluster.
  LocalCluster(const LaunchOptions& options, const FaultSchedule& schedule,
               OutputDirectory& output);
  ~LocalCluster() override;

  // Returns when the run has ended, has failed or was interrupted; no worker is left.
  void RunWorkers();

  // The launcher's fields of summary.json.
  nlohmann::json BuildSummary();
  // The signal that interrupted RunWorkers, or 0.
  int interrupt_signal() const { return interrupt_signal_; }
  // Why the run cannot continue; empty if it is finished or was stopped or interrupted.
  const std::string& failure() const { return failure_; }
  FailureKind failure_kind() const { return failure_kind_; }
  // The last line of a worker that has exited with kWorkerUnmirroredExitStatus, or an empty string.
  std::string DescribeUnmirroredEnd() const;
  // Whether a worker has exited with 0, so it had confirmed all copies.
  bool HasMirroredEnd() const;

 private:
  std::vector<std::string> BuildCommandLine(const LocalWorker& worker) override;
  void OnReport(const LocalWorker& worker, const WorkerReport& previous,
                const WorkerReport& report) override;
  void OnExit(const LocalWorker& worker) override;

  std::vector<std::string> ListJoinAddresses(int worker_index) const;
  void KillWorkers() const;
  void DrainWorkers();
  void WaitForSignal();
  void PollPeriodically();
  void CheckForEnd();

  const LaunchOptions& options_;
  OutputDirectory& output_;
  // At the start of the launch, or at the last fork. The summary covers what follows.
  Step initial_step_;
  LinkByteCounts initial_link_bytes_;
  LocalNetwork network_;
  asio::io_context io_context_{1};
  asio::signal_set signals_;
  asio::steady_timer poll_timer_;
  std::deque<LocalWorker> workers_;
  std::map<std::string, int> worker_index_by_name_;
  FaultInjector injector_;
  ClusterStatistics statistics_;
  // Set after SIGTERM, or when the first worker has ended. Those that run beyond it are killed.
  std::optional<std::chrono::steady_clock::time_point> exit_deadline_;
  int interrupt_signal_ = 0;
  std::string failure_;
  FailureKind failure_kind_ = FailureKind::kOther;
};

}  // namespace farpipe
