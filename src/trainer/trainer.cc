#include "trainer/trainer.h"

#include <algorithm>
#include <csignal>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/log_output.h"
#include "base/terminal_text.h"
#include "fork/recovery_advice.h"
#include "fork/run_selection.h"
#include "fork/stored_mixtures.h"
#include "store/abandoned_retention.h"
#include "store/free_space.h"
#include "store/read_retry.h"
#include "store/reported_commits.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/store.h"
#include "trainer/archived_run.h"
#include "trainer/interrupt_handler.h"
#include "trainer/local_pipeline.h"
#include "trainer/model_size.h"
#include "trainer/output_check.h"
#include "trainer/run_progress.h"
#include "trainer/run_report.h"
#include "trainer/signal_exit.h"
#include "trainer/termination_handler.h"

namespace farpipe {
namespace {

void CheckResources(const Config& config, const RunInputs& inputs,
                    const std::filesystem::path& output_directory, int thread_count) {
  const LocalPipeline pipeline(thread_count, inputs);
  pipeline.CheckMemorySize();
  uint64_t state_size_bytes = 0;
  for (const StageEngine& engine : pipeline.engines()) {
    state_size_bytes += engine.GetStateSizeBytes();
  }
  const RetentionPolicy policy =
      CreateRetentionPolicy(config.runtime, config.definition, config.history);
  // CommitStep deletes the expired step before the next one is saved.
  const int64_t step_count =
      std::min(policy.GetMaxRetainedCount(), policy.CountCheckpointSteps()) + 1;
  CheckFreeSpace(GetPosixFileSystem(), output_directory / kTrainerStateDirectoryName,
                 step_count * state_size_bytes, config.history, policy);
}

Config ReplaceData(Config config, const DataConfig& data) {
  config.data = data;
  return config;
}

// Opens the inputs of the earlier run at `run_index` of the forked `config`.
RunInputs OpenReplayInputs(const Config& config, int run_index,
                           const std::filesystem::path& output_directory) {
  Config replay_config = CreateReplayConfig(config, run_index);
  std::string first_error;
  std::vector<DataConfig> candidates = ListDataCandidates(output_directory, config.data, run_index);
  for (DataConfig& data : candidates) {
    replay_config.data = std::move(data);
    try {
      return OpenRunInputs(replay_config, output_directory);
    } catch (const Error& error) {
      if (first_error.empty()) first_error = error.what();
    }
  }
  throw Error(
      "step {}, which the fork starts from, has no intact checkpoints, and replaying it needs the "
      "data of run {}: {}",
      config.definition.origin.fork.step, config.history.at(run_index).run_id.ToHex(), first_error);
}

// A start spends at most this many steps on lost commit records: the default snapshot interval.
constexpr int64_t kMaxRecomputedStepCount = 100;

// A committed step and the encoded state of each stage. Step 0 has no states.
struct StartingStates {
  CommitRecord record;
  std::vector<SharedBytes> state_bytes;
};

void StartPipeline(LocalPipeline& pipeline, StartingStates start) {
  if (start.state_bytes.empty()) return pipeline.CreateInitialStates();
  pipeline.Restore(start.record, std::move(start.state_bytes));
}

// Makes a LocalPipeline's steps durable and reports them.
class Trainer {
 public:
  Trainer(const Config& config, const RunInputs& inputs,
          const std::filesystem::path& output_directory, int thread_count)
      : config_(config),
        thread_count_(thread_count),
        inputs_(inputs),
        dataset_(inputs.dataset),
        retention_(CreateRetentionPolicy(config.runtime, config.definition, config.history)),
        state_directory_(output_directory / kTrainerStateDirectoryName),
        output_lock_(std::filesystem::exists(output_directory)
                         ? GetPosixFileSystem().LockDirectory(output_directory)
                         : nullptr),
        report_(output_directory, ReplaceData(config, inputs.data), inputs.run_id,
                inputs.dataset->train_token_count()),
        store_(GetPosixFileSystem(), state_directory_, inputs.run_id, ListRuns(config, inputs)),
        pipeline_(thread_count, inputs) {}

  void RunToFinalStep() {
    const bool is_restored = RestoreFromArchive();
    // A new run writes nothing if its initial weights turn out to be invalid.
    const bool is_new = !std::filesystem::exists(state_directory_) && !is_restored;
    if (is_new) pipeline_.CreateInitialStates();
    OpenStore();
    if (!is_new) RestorePipeline();
    report_.Start();
    report_.StartClock();
    dataset_->SaveRecord(state_directory_.parent_path());
    LogToStdout("{}", DescribeRun(config_));
    for (const CommitRecord& record :
         store_.ReadCommits(std::max(report_.GetLastStep(), Step(1)), 1)) {
      report_.AddRecoveredCommit(record);  // Checks the last line.
    }
    for (const CommitRecord& record : store_.ReadCommits(report_.GetLastStep() + 1, SIZE_MAX)) {
      report_.AddRecoveredCommit(record);
    }
    StartUploads();
    RunSteps();
    DeleteExpiredCheckpoints();  // A finished run makes no commit after `pin --remove`.
    report_.WriteSummary({{"boundaries", DescribeTraffic()}});
    if (!retention_.stop_step) return FinishUploads();
    LogToStdout("Stopped after step {}. Run the same command again to resume.", committed_step_);
    FlushLogLines();
    ExitBySignal(SIGINT);
  }

 private:
  // Returns whether the archive has the run, perhaps without a step.
  bool RestoreFromArchive() {
    const std::filesystem::path output_directory = state_directory_.parent_path();
    if (!ShouldReadArchive(config_, output_directory)) return false;
    ArchiveReader archive(config_.runtime.archive);
    RestoreRequest request{state_directory_, output_directory, ListRuns(config_, inputs_),
                           retention_, ListStages()};
    const std::string text = DescribeRestore(archive, RestoreStateDirectory(archive, request));
    if (!text.empty()) LogToStdout("{}", text);
    return !archive.history().empty();
  }

  std::set<Stage> ListStages() const {
    std::set<Stage> stages;
    for (int stage = 0; stage < config_.definition.GetStageCount(); ++stage) stages.emplace(stage);
    return stages;
  }

  void ShortenReplayFromArchive() try {
    const Step intact_step = FindNewestIntactCommit().step;
    if (config_.runtime.archive.empty() || intact_step == committed_step_) return;
    StoreContents contents = store_.RereadCheckpoints(DownloadLaterStates(
        config_.runtime.archive, store_.reader(), ListStages(), intact_step, committed_step_));
    AddIntactCheckpoints(contents);
  } catch (const Error& error) {
    LogToStderr("farpipe: warning: the replay goes on without the archive: {}", error.what());
  }

  void StartUploads() {
    if (config_.runtime.archive.empty()) return;
    ArchiverOptions options =
        CreateArchiverOptions(config_, ListRuns(config_, inputs_), state_directory_, "train");
    options.source.input_directory = state_directory_.parent_path();
    options.metrics_directory = state_directory_.parent_path() / kTensorBoardDirectoryName;
    options.thread_count = thread_count_;
    archiver_.emplace(std::move(options)).OnCommit(committed_step_);
  }

  void FinishUploads() {
    if (!archiver_) return;
    std::signal(SIGINT, SIG_DFL);
    archiver_->WaitUntilIdle();
    DeleteExpiredCheckpoints();
    PrintArchivedEnd(archiver_->GetStatus());
  }

  void OpenStore() {
    CreatePrivateStateDirectory(state_directory_);
    if (!output_lock_) {
      output_lock_ = GetPosixFileSystem().LockDirectory(state_directory_.parent_path());
    }
    CheckRunIsCurrent(config_, state_directory_.parent_path());
    {
      // The state directory goes first: an earlier release refuses it once it is migrated.
      const auto lock = GetPosixFileSystem().LockDirectory(state_directory_);
      for (const auto& directory : {state_directory_, state_directory_.parent_path()}) {
        RecordRunHistory(GetPosixFileSystem(), directory, ListRuns(config_, inputs_));
      }
    }
    report_.Open();
    // No peer can supply a damaged record, and those in commits.jsonl are not needed again.
    StoreContents contents = store_.Open(/*max_recent_commits=*/1, report_.GetLastStep() + 1);
    AddIntactCheckpoints(contents);
    for (const std::string& report : contents.damage_reports) {
      LogToStderr("farpipe: warning: {}", report);
    }
    if (!contents.recent_commits.empty()) committed_step_ = contents.recent_commits.back().step;
    RereadCheckpoints(contents.unreadable_paths);
    RecomputeLostRecords(
        RestoreLostRecords({contents.missing_steps.begin(), contents.missing_steps.end()}));
    const std::string pin_report = store_.GetRetentionFiles().AdoptPolicy(
        retention_, store_.ListCheckpointSteps(), committed_step_);
    if (!pin_report.empty()) LogToStderr("farpipe: warning: {}", pin_report);
  }

  void AddIntactCheckpoints(StoreContents& contents) {
    store_.VerifyCheckpoints(contents);
    for (const auto& [entry, state_size_bytes] : contents.checkpoints) {
      checkpoints_[entry.info.step].emplace(entry.info.digest, entry.info);
    }
  }

  // Waits only for those of `unreadable_paths` that would shorten a replay.
  void RereadCheckpoints(std::vector<std::filesystem::path> unreadable_paths) {
    RetryRead([&] {
      StoreContents contents = store_.RereadCheckpoints(unreadable_paths);
      AddIntactCheckpoints(contents);
      unreadable_paths = contents.unreadable_paths;
      const Step intact_step = FindNewestIntactCommit().step;
      return std::ranges::none_of(unreadable_paths, [&](const std::filesystem::path& path) {
        const Step step = ParseCheckpointFileStep(path.filename().native());
        return step > intact_step && step <= committed_step_;
      });
    });
  }

  // Restores the records of those `missing_steps` that have intact checkpoints, and returns the
  // others.
  std::set<Step> RestoreLostRecords(std::set<Step> missing_steps) {
    for (const ReportedCommit& commit :
         ReadReportedCommits(store_.reader(), config_.GetRunIndex(), missing_steps)) {
      if (!checkpoints_.contains(commit.record.step)) continue;
      std::vector<StateInfo> states;
      for (const auto& [digest, info] : checkpoints_.at(commit.record.step)) states.push_back(info);
      if (const auto record = RebuildCommitRecord(commit, states)) {
        store_.RestoreCommits({*record});
        missing_steps.erase(record->step);
      }
    }
    return missing_steps;
  }

  // Computes those of `missing_steps` again that closely follow an intact commit of
  // the current run. The run does not depend on them, so a failure is only a warning.
  void RecomputeLostRecords(const std::set<Step>& missing_steps) {
    if (missing_steps.empty()) return;
    std::set<Step> intact_steps{Step(0)};
    for (const auto& [step, states] : checkpoints_)
      intact_steps.insert(FindNewestIntactCommit(step).step);
    std::map<Step, std::set<Step>> steps_by_start;
    for (const Step step : missing_steps) {
      const Step start_step = *std::prev(intact_steps.lower_bound(step));
      if (start_step >= Step(config_.definition.origin.fork.step) &&
          step - start_step <= kMaxRecomputedStepCount) {
        steps_by_start[start_step].insert(step);
      }
    }
    int64_t remaining_count = kMaxRecomputedStepCount;
    for (const auto& [start_step, steps] : steps_by_start) {
      remaining_count -= *steps.rbegin() - start_step;
      if (remaining_count < 0) return;
      try {
        RecomputeRecords(start_step, steps);
      } catch (const Error& error) {
        LogToStderr("farpipe: warning: cannot restore the commit record of step {}: {}",
                    *steps.begin(), error.what());
      }
    }
  }

  void RecomputeRecords(Step start_step, const std::set<Step>& steps) {
    LogToStdout("computing steps {} to {} again, to restore the commit log", start_step + 1,
                *steps.rbegin());
    LocalPipeline pipeline(thread_count_, inputs_);
    StartPipeline(pipeline, LoadNewestStates(start_step));
    std::vector<CommitRecord> records;
    while (pipeline.GetStep() < *steps.rbegin()) {
      const CommitRecord record = pipeline.RunStep();
      if (steps.contains(record.step)) records.push_back(record);
    }
    std::set<Step> reported_steps;
    for (const ReportedCommit& commit :
         ReadReportedCommits(store_.reader(), config_.GetRunIndex(), steps)) {
      const auto record = std::ranges::find(records, commit.record.step, &CommitRecord::step);
      if (ComputeCommitDigest(*record) == commit.digest) reported_steps.insert(record->step);
    }
    if (reported_steps != steps)
      throw Error("the result does not have the digest in {}", kCommitsName);
    store_.RestoreCommits(records);
  }

  // Returns the newest commit up to `max_step` whose checkpoints are all intact, or an empty record
  // of step 0.
  CommitRecord FindNewestIntactCommit(Step max_step = Step(INT64_MAX)) {
    for (auto step = std::make_reverse_iterator(checkpoints_.upper_bound(max_step));
         step != checkpoints_.rend(); ++step) {
      for (const CommitRecord& record : store_.ReadCommits(step->first, 1)) {
        if (std::ranges::all_of(record.state_digests,
                                [&](Digest digest) { return step->second.contains(digest); })) {
          return record;
        }
      }
    }
    return {};
  }

  StartingStates LoadNewestStates(Step max_step = Step(INT64_MAX)) {
    StartingStates start{FindNewestIntactCommit(max_step)};
    for (const Digest digest : start.record.state_digests) {
      start.state_bytes.push_back(
          store_.LoadCheckpoint(checkpoints_.at(start.record.step).at(digest)));
    }
    return start;
  }

  // The steps after the newest intact one are replayed: here those before a fork's origin, and the
  // others by RunSteps.
  void RestorePipeline() {
    ShortenReplayFromArchive();
    StartingStates start = LoadNewestStates();
    if (committed_step_ > Step(0)) {
      LogToStdout("resuming after step {} of {}", committed_step_, GetFinalStep());
    }
    if (start.record.step < committed_step_) {
      LogToStdout("its checkpoints are incomplete: replaying from step {}", start.record.step + 1);
    }
    const Step origin_step(config_.definition.origin.fork.step);
    while (start.record.step < origin_step) start = ReplayEarlierRun(std::move(start));
    StartPipeline(pipeline_, std::move(start));
  }

  // Replays the run that computed the step after `start`, up to the next fork of the line.
  StartingStates ReplayEarlierRun(StartingStates start) {
    const RunHistory& history = config_.history;
    const int run_index = FindComputingRun(history, config_.GetRunIndex(), start.record.step + 1);
    LocalPipeline pipeline(thread_count_,
                           OpenReplayInputs(config_, run_index, state_directory_.parent_path()));
    StartPipeline(pipeline, std::move(start));
    StartingStates end;
    while (pipeline.GetStep() < GetLastSharedStep(history, run_index)) {
      end.record = pipeline.RunStep();
      // An archive may have a fork's record without its origin. The report follows the log later.
      if (end.record.step > committed_step_) {
        CheckOriginCommit(history, end.record);
        store_.AppendCommits({end.record});
        committed_step_ = end.record.step;
      }
      CommitStep(end.record, pipeline.states(), std::nullopt);
    }
    for (const StatePtr& state : pipeline.states()) end.state_bytes.push_back(GetStateBytes(state));
    return end;
  }

  // Each step's commit overlaps the computation of the next.
  void RunSteps() {
    const TerminationHandler termination_handler(config_.runtime.grace_period_ms,
                                                 [this] { CommitBeforeTermination(); });
    std::future<void> commit;
    std::optional<InterruptHandler> interrupt_handler;
    if (retention_.commit_every > 1) {
      interrupt_handler.emplace([this] { CommitBeforeTermination(); });
    }
    while (pipeline_.GetStep() < GetFinalStep() && !retention_.stop_step) {
      const CommitRecord record = pipeline_.RunStep();
      if (commit.valid()) commit.get();
      if (interrupt_handler && interrupt_handler->FinishStep()) {
        const std::lock_guard lock(commit_mutex_);
        retention_.stop_step = record.step;
      }
      // The call is deferred if no thread can be created. That attempt would consume an rvalue.
      const auto commit_step =
          std::bind_front(&Trainer::CommitStep, this, record, pipeline_.states(),
                          pipeline_.ComputeMinCompressionRatio());
      commit = std::async(std::launch::async | std::launch::deferred, commit_step);
    }
    if (commit.valid()) commit.get();
  }

  void CommitStep(const CommitRecord& record, const std::vector<StatePtr>& states,
                  std::optional<double> compression_ratio) {
    const std::lock_guard lock(commit_mutex_);
    const bool saves = retention_.IsCheckpointStep(record.step);
    if (record.step <= committed_step_) {
      const std::vector<CommitRecord> stored = store_.ReadCommits(record.step, 1);
      if (!stored.empty() && stored.front() != record) {
        throw Error("step {} diverged: replay does not reproduce its commit record", record.step);
      }
      if (saves && retention_.IsRetained(record.step, committed_step_)) SaveStates(states);
      return;
    }
    ReportMetrics(states);
    pending_records_.push_back(record);
    pending_states_ = states;
    pending_ratio_ = compression_ratio;
    saves ? CommitPendingSteps() : report_.AddUncommittedStep(record);
  }

  // The step in progress may outlast the grace period, so this commits the one before it.
  void CommitBeforeTermination() {
    commit_mutex_.lock();  // Until the process has ended.
    if (!pending_states_.empty()) CommitPendingSteps();
    LogToStdout("Stopped after step {}. Run the same command again to resume.", committed_step_);
  }

  void CommitPendingSteps() {
    SaveStates(std::exchange(pending_states_, {}));
    store_.AppendCommits(pending_records_, /*is_atomic=*/true);
    committed_step_ = pending_records_.back().step;
    if (pending_ratio_) report_.SetCompressionRatio(*pending_ratio_);
    for (const CommitRecord& committed : std::exchange(pending_records_, {}))
      report_.AddCommit(committed);
    if (archiver_) archiver_->OnCommit(committed_step_);
    DeleteExpiredCheckpoints();
  }

  void SaveStates(const std::vector<StatePtr>& states) {
    for (const StatePtr& state : states) {
      const StateInfo& info = GetStateInfo(*state);
      store_.SaveCheckpoint({info}, GetStateBytes(state));
      checkpoints_[info.step].emplace(info.digest, info);
    }
  }

  void ReportMetrics(const std::vector<StatePtr>& states) {
    for (const StatePtr& state : states) {
      const StateInfo& info = GetStateInfo(*state);
      report_.AddStateMetrics(info);
      if (info.metrics->contains("orthogonality_error")) {
        report_.AddOrthogonalityError(info.metrics->at("orthogonality_error"));
      }
    }
  }

  void DeleteExpiredCheckpoints() {
    const auto lock = store_.GetRetentionFiles().TryLockRetention();
    if (!lock) return;  // The next commit deletes them.
    const std::set<Step> pins = store_.GetRetentionFiles().ListPins();
    std::erase_if(checkpoints_, [&](const auto& step) {
      if (retention_.IsRetained(step.first, committed_step_) || pins.contains(step.first) ||
          (archiver_ && archiver_->NeedsStep(step.first))) {
        return false;
      }
      for (const auto& checkpoint : step.second) store_.DeleteCheckpoint(checkpoint.second);
      return true;
    });
    if (config_.history.size() < 2) return;
    DeleteExpiredAbandonedFiles(store_.reader(), config_.history,
                                store_.GetRetentionFiles().ReadPins(),
                                FindSafeSnapshot(config_.history, retention_, committed_step_));
  }

  Step GetFinalStep() const { return Step(config_.definition.training.steps); }

  nlohmann::json DescribeTraffic() const {
    nlohmann::json boundaries = nlohmann::json::array();
    for (const BoundaryTraffic& traffic : pipeline_.traffic()) {
      boundaries.push_back({{"activation_bytes", traffic.activation_bytes},
                            {"validation_bytes", traffic.validation_bytes},
                            {"codec_bytes", traffic.codec_bytes},
                            {"gradient_bytes", traffic.gradient_bytes},
                            {"feedback_bytes", traffic.feedback_bytes}});
    }
    return boundaries;
  }

  const Config& config_;
  int thread_count_;
  const RunInputs& inputs_;
  std::shared_ptr<const Dataset> dataset_;
  RetentionPolicy retention_;
  std::filesystem::path state_directory_;
  std::unique_ptr<DirectoryLock> output_lock_;  // Excludes `launch` and `worker`.
  RunReport report_;
  Store store_;
  LocalPipeline pipeline_;
  Step committed_step_;
  std::vector<CommitRecord> pending_records_;  // Of the steps since the last checkpoint step.
  std::vector<StatePtr> pending_states_;       // After the last of them.
  std::optional<double> pending_ratio_;
  std::mutex commit_mutex_;  // For all that CommitStep uses, while steps run.
  std::map<Step, std::map<Digest, StateInfo>> checkpoints_;
  std::optional<Archiver> archiver_;
};

}  // namespace

void RunTraining(const Config& config, const std::filesystem::path& output_directory,
                 int thread_count, bool is_dry_run) {
  IgnoreWriteSignals();
  std::vector<Stage> stages(config.definition.GetStageCount());
  std::iota(stages.begin(), stages.end(), Stage(0));
  CheckWeightsFitMemory(config.definition, stages);
  const RunInputs inputs = OpenRunInputs(config, output_directory);
  CheckOutputDirectory(output_directory, OutputOwner::kTrain, config, inputs);
  CheckResources(config, inputs, output_directory, thread_count);
  if (is_dry_run) return PrintEscaped("{}\n{}\n", DescribeRun(config), kDryRunMessage);
  StartLogThreads();
  const std::filesystem::path state_directory = output_directory / kTrainerStateDirectoryName;
  WaitUntilReadable(state_directory);
  try {
    Trainer(config, inputs, output_directory, thread_count).RunToFinalStep();
  } catch (const NonFiniteError& error) {
    throw Error("{}", AddRecoveryAdvice(error.what(), config, output_directory,
                                        /*cluster_steps=*/std::nullopt));
  }
}

}  // namespace farpipe
