#pragma once

#include <chrono>
#include <future>
#include <optional>

#include "base/job_thread.h"
#include "protocol/node.h"
#include "status/status_report.h"
#include "store/store_reader.h"
#include "trainer/creep_detector.h"
#include "trainer/run_report.h"
#include "worker/commit_timer.h"
#include "worker/report.h"
#include "worker/worker_options.h"

namespace farpipe {

// Publishes a node's commits: as WorkerReports if there is a report descriptor, and otherwise as
// the progress line and commits.jsonl in the state directory. Never waits for the disk, and
// belongs to the event loop's thread.
class CommitReporter {
 public:
  using Clock = std::chrono::steady_clock;

  // `options` must outlive the reporter.
  CommitReporter(const WorkerOptions& options, const NodeOptions& node);

  void AddJob(const JobLabel& label, double cpu_seconds);
  void ReportNewCommits(const Node& node);
  void ReportExit(const Node& node, Clock::time_point deadline);
  // Sets the fields of `status` that come from earlier commits and their times.
  void FillTimes(StatusReport& status) const;
  const std::map<Stage, std::string>& boundary_creep() const { return boundary_creep_; }

 private:
  void UpdateTimer(const std::vector<CommitRecord>& commits);
  void UpdateCreep(const Node& node, const std::vector<CommitRecord>& commits);
  void SubmitOrDeferReport(const Node& node, std::vector<CommitRecord> commits,
                           std::vector<CommitRecord> uncommitted);
  void SubmitReport(const Node& node, std::vector<CommitRecord> commits,
                    std::vector<CommitRecord> uncommitted = {});
  // These run on `thread_`.
  void WriteCommitFiles(const WorkerReport& report);
  void StartClockIfCurrent(Step step);
  // Reads this process's run, even if the directory has recorded a later fork.
  StoreReader CreateStoreReader() const;
  RunReport& OpenRunReport();

  const WorkerOptions& options_;
  const bool is_paused_;
  const Digest run_id_;
  const int64_t train_token_count_;
  WorkerReport totals_;
  // The newest commits while the launcher is suspended. It reads earlier ones from the logs.
  std::vector<CommitRecord> deferred_commits_;
  Step last_step_;
  Step last_uncommitted_step_;
  const Clock::time_point start_time_ = Clock::now();
  const int64_t commit_interval_;  // In steps.
  CommitTimer timer_;
  std::future<std::optional<CommitTiming>> stored_timing_;
  Clock::time_point next_timing_write_time_;
  CreepDetector loss_creep_detector_{FindLastDataChange(options_.config.history)};
  std::future<CreepDetector> stored_losses_;  // Of the commit log; replaces the above once read.
  CreepDetector boundary_creep_detector_;
  std::map<Stage, std::string> boundary_creep_;
  std::optional<CommitRecord> last_validation_;
  // These three are used by `thread_` only.
  std::optional<RunReport> run_report_;
  int64_t written_report_count_ = 0;
  Step last_written_step_;
  JobThread thread_{"report"};
};

}  // namespace farpipe
