#include "worker/commit_reporter.h"

#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/cpu_time.h"
#include "base/log_output.h"
#include "data/dataset.h"
#include "fork/stored_mixtures.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

// More commits than this arrive together only at a worker that is catching up.
constexpr int64_t kMaxBurstCommitCount = 8;
constexpr std::chrono::seconds kTimingWriteInterval{1};

bool IsLauncherSuspended() {
  std::ifstream file(fmt::format("/proc/{}/status", getppid()));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("State:")) return line.find("stop") != std::string::npos;
  }
  return false;
}

// Blocks until the previous report has been read, so that the run cannot outpace a launcher that is
// starved of CPU time, and its fault schedule. Returns false if the launcher is suspended instead.
bool WaitUntilPipeIsEmpty(int descriptor) {
  int unread_bytes = 0;
  while (ioctl(descriptor, FIONREAD, &unread_bytes) == 0 && unread_bytes > 0) {
    if (std::getenv(kFaultScheduleVariable) == nullptr && IsLauncherSuspended()) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

void WriteToPipe(int descriptor, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t written_bytes = write(descriptor, bytes.data(), bytes.size());
    if (written_bytes < 0 && errno != EINTR) return;
    bytes = bytes.subspan(std::max<ssize_t>(written_bytes, 0));
  }
}

CreepDetector ReadStoredLosses(const StoreReader& reader, CreepDetector detector) {
  try {
    for (const CommitRecord& record : reader.ReadCommits(Step(1))) {
      detector.AddLoss(record.step, record.loss);
    }
  } catch (const Error&) {
    // The node reports a failed disk.
  }
  return detector;
}

double ConvertToSeconds(std::chrono::duration<double> duration) { return duration.count(); }

double GetUnixSeconds() {
  return ConvertToSeconds(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace

CommitReporter::CommitReporter(const WorkerOptions& options, const NodeOptions& node)
    : options_(options),
      is_paused_(node.is_paused),
      run_id_(node.run_id),
      train_token_count_(node.dataset ? node.dataset->train_token_count() : 0),
      commit_interval_(
          CreateRetentionPolicy(node.settings, *node.definition, node.history).commit_every),
      timer_(commit_interval_ * node.definition->GetTokensPerStep()) {
  if (options.report_descriptor < 0) StartLogThreads();
  const auto task = std::make_shared<std::packaged_task<std::optional<CommitTiming>()>>(
      std::bind_front(ReadCommitTiming, options.state_directory));
  stored_timing_ = task->get_future();
  thread_.Submit([task] { (*task)(); });
}

void CommitReporter::UpdateTimer(const std::vector<CommitRecord>& commits) {
  const Clock::time_point now = Clock::now();
  const double time = ConvertToSeconds(now - start_time_);
  if (stored_timing_.valid() &&
      stored_timing_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    if (const std::optional<CommitTiming> timing = stored_timing_.get()) {
      timer_.RestoreTiming(*timing, time - (GetUnixSeconds() - timing->unix_seconds));
    }
  }
  if (commits.empty()) return;
  const Step step = commits.back().step;
  // The first records may come from the disk or from catching up, and say nothing about speed.
  timer_.AddCommit(step.value(), time,
                   last_step_ == Step(0)
                       ? step > last_uncommitted_step_ + 1
                       : step - last_step_ > kMaxBurstCommitCount * commit_interval_);
  const std::optional<double> interval_seconds = timer_.EstimateIntervalSeconds();
  if (!interval_seconds || last_step_ == Step(0) || now < next_timing_write_time_) return;
  next_timing_write_time_ = now + kTimingWriteInterval;
  thread_.SubmitUnlessBacklogged(std::bind_front(
      WriteCommitTiming, options_.state_directory,
      CommitTiming{step.value(), GetUnixSeconds(), *interval_seconds, timer_.tokens_per_commit()}));
}

void CommitReporter::AddJob(const JobLabel& label, double cpu_seconds) {
  JobTotals& totals = totals_.jobs[label.stage][label.name];
  // The parts of an update count as one job.
  if (label.BeginsUpdate() || label.name != std::string_view("update")) ++totals.count;
  totals.cpu_seconds += cpu_seconds;
}

void CommitReporter::ReportNewCommits(const Node& node) {
  for (const Stage stage : node.GetHostedStages()) {
    const StateInfo* state = node.FindNewestStateInfo(stage);
    if (state == nullptr) continue;
    const auto error = state->metrics->find("orthogonality_error");
    if (error != state->metrics->end()) {
      totals_.max_orthogonality_error = std::max(totals_.max_orthogonality_error, error->second);
    }
  }
  std::vector<CommitRecord> commits = node.GetCommitsAfter(last_step_);
  UpdateTimer(commits);
  if (commits.empty()) {
    std::vector<CommitRecord> uncommitted = node.GetUncommittedAfter(last_uncommitted_step_);
    if (!uncommitted.empty())
      timer_.AddUncommittedStep(uncommitted.back().step.value(),
                                ConvertToSeconds(Clock::now() - start_time_));
    if (uncommitted.empty() && deferred_commits_.empty()) return;
    if (!uncommitted.empty()) last_uncommitted_step_ = uncommitted.back().step;
    return SubmitOrDeferReport(node, {}, std::move(uncommitted));
  }
  for (const CommitRecord& record : commits) {
    if (record.validation_loss) last_validation_ = record;
  }
  UpdateCreep(node, commits);
  last_step_ = commits.back().step;
  SubmitOrDeferReport(node, std::move(commits), {});
}

void CommitReporter::SubmitOrDeferReport(const Node& node, std::vector<CommitRecord> commits,
                                         std::vector<CommitRecord> uncommitted) {
  if (!commits.empty()) deferred_commits_ = std::move(commits);
  if (options_.report_descriptor >= 0 && !WaitUntilPipeIsEmpty(options_.report_descriptor)) return;
  SubmitReport(node, std::exchange(deferred_commits_, {}), std::move(uncommitted));
}

void CommitReporter::UpdateCreep(const Node& node, const std::vector<CommitRecord>& commits) {
  if (last_step_ == Step(0) && commits.front().step > Step(1)) {
    const auto task = std::make_shared<std::packaged_task<CreepDetector()>>(
        std::bind_front(ReadStoredLosses, CreateStoreReader(), loss_creep_detector_));
    stored_losses_ = task->get_future();
    thread_.Submit([task] { (*task)(); });
  }
  if (stored_losses_.valid() &&
      stored_losses_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    loss_creep_detector_ = stored_losses_.get();
  }
  for (const CommitRecord& record : commits) loss_creep_detector_.AddLoss(record.step, record.loss);
  for (const Stage stage : node.GetHostedStages()) {
    if (const StateInfo* state = node.FindNewestStateInfo(stage)) {
      boundary_creep_detector_.AddMetrics(stage, state->step, *state->metrics);
    }
  }
  boundary_creep_.clear();
  for (const Creep& creep : boundary_creep_detector_.ListCreep()) {
    if (creep.stage && node.GetHostedStages().contains(*creep.stage)) {
      boundary_creep_.emplace(*creep.stage, creep.FormatMessage());
    }
  }
}

void CommitReporter::ReportExit(const Node& node, Clock::time_point deadline) {
  SubmitReport(node, std::exchange(deferred_commits_, {}));
  thread_.WaitUntilIdle(deadline);
}

void CommitReporter::FillTimes(StatusReport& status) const {
  for (const Creep& creep : loss_creep_detector_.ListCreep())
    status.loss_creep = creep.FormatMessage();
  status.last_validation = last_validation_;
  status.step_seconds = timer_.EstimateStepSeconds();
  const double time = ConvertToSeconds(Clock::now() - start_time_);
  status.seconds_since_commit = timer_.GetSecondsSinceCommit(time);
  const bool has_error = std::ranges::any_of(status.run.workers, [&](const WorkerStatus& worker) {
    return !worker.error.empty() && status.run.conditions.contains(worker.name);
  });
  status.is_overdue = last_step_ < status.run.final_step && timer_.IsOverdue(time, has_error);
}

void CommitReporter::SubmitReport(const Node& node, std::vector<CommitRecord> commits,
                                  std::vector<CommitRecord> uncommitted) {
  WorkerReport report = totals_;
  report.uncommitted = std::move(uncommitted);
  report.commits = std::move(commits);
  report.run_index = options_.config.GetRunIndex();
  report.sent_bytes = node.GetSentBytes();
  report.stage_counters = node.GetStageCounters();
  for (const Stage stage : node.GetHostedStages()) {
    if (const StateInfo* state = node.FindNewestStateInfo(stage)) report.states.push_back(*state);
  }
  report.event_loop_cpu_seconds = GetThreadCpuSeconds();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  report.max_resident_bytes = usage.ru_maxrss << 10;
  if (options_.report_descriptor >= 0) {
    WriteToPipe(options_.report_descriptor, EncodeReport(report));
    return;
  }
  thread_.SubmitUnlessBacklogged([this, report = std::move(report)] {
    try {
      WriteCommitFiles(report);
    } catch (const std::runtime_error&) {
      // The node reports a failed disk. The next commit repairs the files from the commit log.
      run_report_.reset();
    }
  });
}

void CommitReporter::WriteCommitFiles(const WorkerReport& report) {
  const bool is_first_report = !run_report_;
  RunReport& run_report = OpenRunReport();
  run_report.AddOrthogonalityError(report.max_orthogonality_error);
  for (const StateInfo& state : report.states) run_report.AddStateMetrics(state);
  const std::vector<CommitRecord>& records =
      report.commits.empty() ? report.uncommitted : report.commits;
  if (records.empty() || records.front().step > run_report.GetLastStep() + 1) {
    const StoreReader reader = CreateStoreReader();
    for (const CommitRecord& record : reader.ReadCommits(run_report.GetLastStep() + 1)) {
      run_report.AddRecoveredCommit(record);
    }
  }
  for (const CommitRecord& record : report.commits) {
    if (record.step != run_report.GetLastStep() + 1) continue;
    if (is_first_report) {
      run_report.AddRecoveredCommit(record);
    } else {
      run_report.AddCommit(record, /*is_backlog=*/record.step < report.commits.back().step);
    }
  }
  for (const CommitRecord& record : report.uncommitted) run_report.AddUncommittedStep(record);
  if (is_first_report) written_report_count_ = 0;
  if (!records.empty()) return StartClockIfCurrent(records.back().step);
  nlohmann::json summary = {{"sent_bytes", report.sent_bytes},
                            {"event_loop_cpu_seconds", report.event_loop_cpu_seconds},
                            {"max_resident_bytes", report.max_resident_bytes}};
  std::map<std::string, JobTotals> totals_by_name;
  for (const auto& [stage, jobs] : report.jobs) {
    for (const auto& [name, totals] : jobs) {
      totals_by_name[name].count += totals.count;
      totals_by_name[name].cpu_seconds += totals.cpu_seconds;
    }
  }
  for (const auto& [name, totals] : totals_by_name) {
    summary["jobs"][name] = {{"count", totals.count}, {"cpu_seconds", totals.cpu_seconds}};
  }
  run_report.WriteSummary(summary);
}

// The clock must start when a step ends. After a start, the first report has the steps on the disk,
// the second may have those that the worker has missed, and so may any with several steps.
void CommitReporter::StartClockIfCurrent(Step step) {
  const Step previous_step = std::exchange(last_written_step_, std::max(last_written_step_, step));
  ++written_report_count_;
  if (step == Step(1) || (written_report_count_ > 2 && step == previous_step + 1)) {
    OpenRunReport().StartClock();
  }
}

StoreReader CommitReporter::CreateStoreReader() const {
  const RunHistory& history = options_.config.history;
  return {GetPosixFileSystem(), options_.state_directory,
          history.empty() ? RunHistory{{.run_id = run_id_}} : history};
}

RunReport& CommitReporter::OpenRunReport() {
  if (run_report_) return *run_report_;
  const std::filesystem::path& directory = options_.state_directory;
  Config config = options_.config;
  // A paused worker does not check its [data] table, and a fork keeps the recorded one's values.
  if (is_paused_) config.data = ReadRunData(directory, config.GetRunIndex()).value_or(config.data);
  try {
    run_report_.emplace(directory, config, run_id_, train_token_count_);
  } catch (const std::exception&) {
    // The store has checked the run ID, so the files are damaged. The commit log restores them.
    std::filesystem::remove(directory / kRunName);
    std::filesystem::remove(directory / kCommitsName);
    run_report_.emplace(directory, config, run_id_, train_token_count_);
  }
  run_report_->RequireCommitWrites();
  run_report_->Open();
  run_report_->Start();
  return *run_report_;
}

}  // namespace farpipe
