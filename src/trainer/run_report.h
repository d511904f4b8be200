#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <vector>

#include "config/config.h"
#include "stage/state_info.h"
#include "store/retention_policy.h"
#include "store/state_directories.h"
#include "trainer/creep_detector.h"
#include "trainer/progress_line.h"
#include "trainer/report_file.h"
#include "trainer/tensorboard_writer.h"

namespace farpipe {

// Writes what `train` and `launch` report: the progress line and, in the output directory,
// run.json, resolved_config.toml, commits.jsonl, summary.json and tensorboard/. The run's own
// directory gets the files that ActivateRun rebuilds those from. Not thread-safe.
class RunReport {
 public:
  // Writes nothing. Throws Error, naming the settings that differ, if the directory belongs to
  // another run. `train_token_count` is 0 if it is unknown.
  RunReport(std::filesystem::path output_directory, Config config, Digest run_id,
            int64_t train_token_count);

  // Calls ActivateRun, and reads what an earlier invocation left.
  void Open();
  // Requires Open. Creates the files, and drops a torn last line of commits.jsonl.
  void Start();
  // Times the steps after the last one that has been reported. Further calls do nothing.
  void StartClock();
  // Makes a failed append to commits.jsonl throw Error. By default, the line waits in memory.
  void RequireCommitWrites() { requires_commit_writes_ = true; }

  // The last step in commits.jsonl, or 0.
  Step GetLastStep() const { return last_step_; }

  // Appends the record of step GetLastStep() + 1 and, at a checkpoint step, prints the progress
  // line. Earlier steps are ignored, but a second digest for the last step throws Error.
  // `is_backlog`: a later commit has arrived with it, so it gets no speed in TensorBoard.
  void AddCommit(const CommitRecord& record, bool is_backlog = false);
  // The same for a step that an earlier invocation committed but did not report: it is not timed.
  void AddRecoveredCommit(const CommitRecord& record);
  // Prints the loss of a step between two checkpoints, and writes it for TensorBoard, if it
  // follows the last step that was reported in either way.
  void AddUncommittedStep(const CommitRecord& record);

  // The smallest ratio over boundaries and directions, from all bytes sent so far.
  void SetCompressionRatio(double ratio) { compression_ratio_ = ratio; }
  void AddOrthogonalityError(double error);
  // Ignores a state that is not newer than the last one of its stage.
  void AddStateMetrics(const StateInfo& state);

  // Rates cover this invocation, from StartClock to its last commit. `extra_fields` is an object
  // whose fields are added. An invocation without a timed commit keeps an existing summary of the
  // last step. Throws Error if commits.jsonl still lacks a line.
  void WriteSummary(const nlohmann::json& extra_fields);

 private:
  bool IsRunStored() const;
  void CheckSameRun(const std::string& run_id, const std::vector<std::string>& definition) const;
  void CheckRunId() const;
  void ReadCommits();
  bool AppendCommit(const CommitRecord& record);
  void TruncateCommits(uint64_t size_bytes) const;
  void WriteStepScalars(const CommitRecord& record);
  void RecordCommitTime(int64_t step_count);
  void WriteSpeedScalars(Step step);
  void WarnOfNewCreep();

  std::filesystem::path directory_;
  Config config_;
  Digest run_id_;
  std::filesystem::path run_directory_;
  int64_t train_token_count_;
  RetentionPolicy retention_;
  ProgressLine progress_line_;
  TensorBoardWriter tensorboard_;
  std::array<ReportFile, 2> commits_files_;  // In `run_directory_` and in `directory_`.
  bool requires_commit_writes_ = false;
  std::map<Stage, Step> metrics_steps_;
  CreepDetector creep_detector_{FindLastDataChange(config_.history)};
  std::set<std::pair<std::string, std::optional<Stage>>> reported_creep_;
  std::set<Stage> runaway_stages_;  // Those whose attention scores have been reported.

  Step last_step_;
  std::set<Step> shown_steps_;  // The later steps that AddUncommittedStep has reported.
  Digest last_digest_;
  size_t intact_size_bytes_ = 0;  // Of commits.jsonl, when it was read.
  uint64_t last_line_offset_ = 0;
  std::optional<double> loss_;
  std::optional<double> validation_loss_;
  Step validation_step_;
  std::optional<double> compression_ratio_;
  double max_orthogonality_error_ = 0;
  std::optional<Step> clock_start_step_;
  std::chrono::steady_clock::time_point last_commit_time_;
  int64_t untimed_step_count_ = 0;  // Steps that are timed with the next checkpoint step.
  Step last_printed_commit_;
  std::vector<double> step_seconds_;
  size_t plotted_step_count_ = 0;  // The entries of `step_seconds_` that TensorBoard has.
  std::vector<double> commit_gap_seconds_;
};

}  // namespace farpipe
