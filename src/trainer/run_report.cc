#include "trainer/run_report.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>

#include "base/error.h"
#include "base/log_output.h"
#include "base/text_file.h"
#include "base/wall_clock.h"
#include "stage/attention_scores.h"
#include "store/report_views.h"
#include "store/reported_commits.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"
#include "trainer/optional_json.h"
#include "trainer/run_progress.h"

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

double ComputeMedian(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

bool HasSummaryOfCommit(const std::filesystem::path& directory, Digest commit_digest) {
  std::ifstream file(directory / kSummaryName, std::ios::binary);
  const Json summary = Json::parse(file, nullptr, /*allow_exceptions=*/false);
  return summary.contains("digest") && summary.at("digest") == commit_digest.ToHex();
}

}  // namespace

RunReport::RunReport(std::filesystem::path output_directory, Config config, Digest run_id,
                     int64_t train_token_count)
    : directory_(std::move(output_directory)),
      config_(std::move(config)),
      run_id_(config_.history.empty() ? run_id : config_.history.back().run_id),
      run_directory_(GetRunDirectory(directory_, config_.GetRunIndex(), run_id_)),
      train_token_count_(train_token_count),
      retention_(CreateRetentionPolicy(config_.runtime, config_.definition, config_.history)),
      progress_line_(config_.definition),
      tensorboard_(directory_ / kTensorBoardDirectoryName, config_.GetRunIndex()),
      commits_files_{ReportFile(run_directory_ / kCommitsName),
                     ReportFile(directory_ / kCommitsName)} {
  if (directory_.empty()) throw Error("--output must name a directory, but is empty");
  // RecordRunHistory compares the runs of a forked history.
  if (!config_.history.empty()) return;
  if (const std::optional<RunRecord> run = ReadOriginalRun(directory_)) {
    CheckSameRun(run->run_id.ToHex(), run->definition);
  } else if (std::filesystem::exists(directory_ / kRunName)) {
    CheckRunId();
  } else if (!HasStoredRun(directory_) && std::filesystem::exists(directory_ / kCommitsName)) {
    throw Error("{} has a {} but no {}; choose another output directory", directory_.string(),
                kCommitsName, kRunName);
  }
}

void RunReport::Open() {
  ActivateRun(GetPosixFileSystem(), directory_,
              config_.history.empty() ? RunHistory{{run_id_, ListDefinition(config_.definition)}}
                                      : config_.history);
  ReadCommits();
}

// Unlike run.json, which Start writes again, these files have checksums.
bool RunReport::IsRunStored() const {
  FileSystem& file_system = GetPosixFileSystem();
  for (const std::filesystem::path& path : ListStateDirectories(file_system, directory_)) {
    try {
      if (const auto metadata = StoreReader(file_system, path).ReadMetadata()) {
        return metadata->run_id == run_id_ && ReadRunHistory(path).size() < 2;
      }
    } catch (const DamageError&) {
      continue;
    }
  }
  return false;
}

void RunReport::CheckSameRun(const std::string& run_id,
                             const std::vector<std::string>& definition) const {
  if (run_id == run_id_.ToHex() || IsRunStored()) return;
  throw Error("{} belongs to another run: {}. {}", directory_.string(),
              DescribeRunMismatch(definition, ListDefinition(config_.definition)),
              kRunMismatchAdvice);
}

void RunReport::CheckRunId() const {
  if (IsRunStored()) return;
  const std::filesystem::path path = directory_ / kRunName;
  try {
    const Json run = Json::parse(ReadTextFile(path));
    if (run.at("format_version") != kRunReportFormatVersion) {
      throw Error("{} has format version {}, but this program reads version {}", path.string(),
                  run.at("format_version").dump(), kRunReportFormatVersion);
    }
    CheckSameRun(run.at("run_id"), run.at("definition"));
  } catch (const Json::exception& error) {
    throw Error("{} is damaged: {}", path.string(), error.what());
  }
}

// A crash can leave an incomplete line, or zeros, at the end, and a disk can damage any line. The
// commit log restores what follows the last intact line.
void RunReport::ReadCommits() {
  std::ifstream file(run_directory_ / kCommitsName, std::ios::binary);
  for (std::string line; std::getline(file, line) && !file.eof();) {
    const std::optional<ReportedCommit> commit = ParseReportedCommit(line);
    if (!commit || commit->record.step != last_step_ + 1) return;
    last_step_ = commit->record.step;
    last_digest_ = commit->digest;
    loss_ = commit->record.loss;
    creep_detector_.AddLoss(commit->record.step, commit->record.loss);
    if (commit->record.validation_loss) validation_loss_ = commit->record.validation_loss;
    last_line_offset_ = intact_size_bytes_;
    intact_size_bytes_ += line.size() + 1;
  }
}

void RunReport::Start() {
  WriteRunReport(GetPosixFileSystem(), directory_, {run_id_, ListDefinition(config_.definition)});
  for (const std::filesystem::path& directory : {run_directory_, directory_}) {
    WriteTextFile(directory / kResolvedConfigName, FormatConfig(config_));
    AppendTextFile(directory / kCommitsName, "");
  }
  // ActivateRun leaves no copy after a read error, and the truncation would fill it with zeros.
  if (std::filesystem::file_size(directory_ / kCommitsName) < intact_size_bytes_) {
    std::filesystem::copy_file(run_directory_ / kCommitsName, directory_ / kCommitsName,
                               std::filesystem::copy_options::overwrite_existing);
  }
  TruncateCommits(intact_size_bytes_);
  last_printed_commit_ = last_step_;
}

void RunReport::StartClock() {
  if (clock_start_step_) return;
  clock_start_step_ = shown_steps_.empty() ? last_step_ : *shown_steps_.rbegin();
  progress_line_.StartClock();
  last_commit_time_ = std::chrono::steady_clock::now();
}

void RunReport::TruncateCommits(uint64_t size_bytes) const {
  for (const ReportFile& file : commits_files_)
    std::filesystem::resize_file(file.path(), size_bytes);
}

bool RunReport::AppendCommit(const CommitRecord& record) {
  const Digest digest = ComputeCommitDigest(record);
  if (record.step == last_step_ && digest != last_digest_) {
    // The digests of different records share no 64-bit half, unlike a digest and a damaged copy.
    if (digest.high != last_digest_.high && digest.low != last_digest_.low) {
      throw Error("step {} diverged: {} has digest {}, but {} was committed", record.step,
                  kCommitsName, last_digest_.ToHex(), digest.ToHex());
    }
    TruncateCommits(last_line_offset_);
    last_step_ = last_step_ - 1;
  }
  if (record.step <= last_step_) return false;
  FARPIPE_CHECK(record.step == last_step_ + 1);

  Json line = {{"step", record.step.value()},
               {"digest", digest.ToHex()},
               {"loss", record.loss},
               {"time", GetUnixSeconds()}};
  if (record.validation_loss) line["validation_loss"] = *record.validation_loss;
  for (ReportFile& file : commits_files_) {
    file.Append(line.dump() + "\n");
    if (requires_commit_writes_) file.Flush();
  }
  if (shown_steps_.erase(record.step) == 0) WriteStepScalars(record);
  last_step_ = record.step;
  last_digest_ = digest;
  loss_ = record.loss;
  creep_detector_.AddLoss(record.step, record.loss);
  if (record.validation_loss) {
    validation_loss_ = record.validation_loss;
    validation_step_ = record.step;
  }
  return true;
}

void RunReport::WriteStepScalars(const CommitRecord& record) {
  std::map<std::string, double> scalars = {{"loss/training", record.loss}};
  if (record.validation_loss) scalars["loss/validation"] = *record.validation_loss;
  if (record.step > Step(config_.definition.origin.fork.step)) {
    const RunProgress progress = ComputeRunProgress(config_, record.step, train_token_count_);
    scalars["run/learning_rate"] = progress.learning_rate;
    scalars["run/tokens"] = static_cast<double>(progress.token_count);
    if (progress.epoch_count) scalars["run/epochs"] = *progress.epoch_count;
  }
  tensorboard_.AddScalars(record.step, scalars);
}

// TensorBoard discards the points after one whose step goes back, so no step is left out.
void RunReport::AddUncommittedStep(const CommitRecord& record) {
  if (record.step != (shown_steps_.empty() ? last_step_ : *shown_steps_.rbegin()) + 1) return;
  shown_steps_.insert(record.step);
  if (clock_start_step_) progress_line_.AddStep();
  progress_line_.PrintUncommittedStep(record);
  WriteStepScalars(record);
}

void RunReport::AddCommit(const CommitRecord& record, bool is_backlog) {
  const bool is_shown = shown_steps_.contains(record.step);
  if (!AppendCommit(record)) return;
  if (clock_start_step_ && record.step > *clock_start_step_) {
    ++untimed_step_count_;
    if (!is_shown) progress_line_.AddStep();
  }
  if (!retention_.IsCheckpointStep(record.step)) return;
  CommitRecord printed = record;
  if (validation_step_ > std::exchange(last_printed_commit_, record.step)) {
    printed.validation_loss = validation_loss_;
  }
  progress_line_.PrintCommit(printed, compression_ratio_);
  WarnOfNewCreep();
  if (untimed_step_count_ == 0) return;
  RecordCommitTime(std::exchange(untimed_step_count_, 0));
  if (!is_backlog) WriteSpeedScalars(record.step);
}

void RunReport::RecordCommitTime(int64_t step_count) {
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> gap = now - std::exchange(last_commit_time_, now);
  commit_gap_seconds_.push_back(gap.count());
  step_seconds_.insert(step_seconds_.end(), step_count,
                       gap.count() / static_cast<double>(step_count));
}

// A point covers all steps since the previous one.
void RunReport::WriteSpeedScalars(Step step) {
  const auto steps = std::span(step_seconds_).subspan(plotted_step_count_);
  const double step_seconds =
      std::accumulate(steps.begin(), steps.end(), 0.0) / static_cast<double>(steps.size());
  // Commits that were queued during a pause arrive one by one, much faster than they were made.
  if (step_seconds * StepRate::kOutlierFactor < progress_line_.EstimateStepSeconds()) return;
  plotted_step_count_ = step_seconds_.size();
  const auto token_count = static_cast<double>(config_.definition.GetTokensPerStep());
  std::map<std::string, double> scalars = {{"run/step_seconds", step_seconds},
                                           {"run/tokens_per_second", token_count / step_seconds}};
  if (compression_ratio_) scalars["run/min_compression_ratio"] = *compression_ratio_;
  tensorboard_.AddScalars(step, scalars);
}

void RunReport::WarnOfNewCreep() {
  const auto previous = std::exchange(reported_creep_, {});
  for (const Creep& creep : creep_detector_.ListCreep()) {
    reported_creep_.emplace(creep.name, creep.stage);
    if (previous.contains({creep.name, creep.stage})) continue;
    LogToStderr("farpipe: warning: step {}: {}", last_step_, creep.FormatMessage());
  }
}

void RunReport::AddRecoveredCommit(const CommitRecord& record) {
  if (AppendCommit(record)) last_printed_commit_ = record.step;
}

void RunReport::AddOrthogonalityError(double error) {
  max_orthogonality_error_ = std::max(max_orthogonality_error_, error);
}

void RunReport::AddStateMetrics(const StateInfo& state) {
  if (state.step <= metrics_steps_[state.stage]) return;
  metrics_steps_[state.stage] = state.step;
  creep_detector_.AddMetrics(state.stage, state.step, *state.metrics);
  if (const std::string growth = DescribeRunawayScores(state.stage, *state.metrics);
      !growth.empty() && runaway_stages_.insert(state.stage).second) {
    LogToStderr("farpipe: warning: step {}: {}. {}", state.step, growth, kRunawayScoresAdvice);
  }
  std::map<std::string, double> scalars;
  for (const auto& [name, value] : *state.metrics) {
    scalars[fmt::format("{}/stage_{}", name, state.stage)] = value;
  }
  tensorboard_.AddScalars(state.step, scalars);
}

void RunReport::WriteSummary(const nlohmann::json& extra_fields) {
  for (ReportFile& file : commits_files_) file.Flush();
  if (step_seconds_.empty() && HasSummaryOfCommit(directory_, last_digest_)) return;
  Json summary = {{"run_id", run_id_.ToHex()},
                  {"step", last_step_.value()},
                  {"digest", last_digest_.ToHex()},
                  {"loss", ConvertToJson(loss_)},
                  {"validation_loss", ConvertToJson(validation_loss_)},
                  {"tokens_per_second", nullptr},
                  {"median_step_seconds", nullptr},
                  {"max_commit_gap_seconds", nullptr},
                  {"min_compression_ratio", ConvertToJson(compression_ratio_)},
                  {"max_orthogonality_error", max_orthogonality_error_}};
  if (!step_seconds_.empty()) {
    const double total_seconds = std::accumulate(step_seconds_.begin(), step_seconds_.end(), 0.0);
    const auto step_count = static_cast<int64_t>(step_seconds_.size());
    summary["tokens_per_second"] =
        static_cast<double>(step_count * config_.definition.GetTokensPerStep()) / total_seconds;
    summary["median_step_seconds"] = ComputeMedian(step_seconds_);
    // The first interval includes start-up, and is not a gap between two commits.
    std::vector<double> gaps(commit_gap_seconds_.begin() + (commit_gap_seconds_.size() > 1 ? 1 : 0),
                             commit_gap_seconds_.end());
    std::sort(gaps.begin(), gaps.end());
    summary["max_commit_gap_seconds"] = gaps.back();
    summary["p99_step_seconds"] = gaps[(gaps.size() * 99 - 1) / 100];  // By nearest rank.
    summary["first_commit_seconds"] = commit_gap_seconds_.front();
  }
  summary.update(Json(extra_fields));
  for (const std::filesystem::path& directory : {run_directory_, directory_}) {
    WriteTextFile(directory / kSummaryName, summary.dump(2) + "\n");
  }
}

}  // namespace farpipe
