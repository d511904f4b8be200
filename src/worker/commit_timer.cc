#include "worker/commit_timer.h"

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "store/file_system.h"

namespace farpipe {
namespace {

constexpr const char* kTimingName = "commit_timing";
constexpr size_t kTimingSizeBytes = 128;
// A commit is overdue after this many of the usual intervals, plus the margin.
constexpr double kOverdueFactor = 3;
constexpr double kOverdueMarginSeconds = 5;
constexpr double kAssumedIntervalSeconds = 5;
// With this many arrivals, the median no longer depends on the first, which may have been late.
constexpr int64_t kMinMedianSampleCount = 4;

}  // namespace

std::optional<CommitTiming> ReadCommitTiming(const std::filesystem::path& state_directory) {
  CommitTiming timing;
  std::ifstream file(state_directory / kTimingName);
  file >> timing.step >> timing.unix_seconds >> timing.interval_seconds >> timing.tokens_per_commit;
  return file && timing.tokens_per_commit > 0 ? std::optional(timing) : std::nullopt;
}

// It overwrites one sector, so only a new file needs a sync to survive a power loss.
void WriteCommitTiming(const std::filesystem::path& state_directory,
                       const CommitTiming& timing) try {
  const std::string text = fmt::format("{} {} {} {}", timing.step, timing.unix_seconds,
                                       timing.interval_seconds, timing.tokens_per_commit);
  FileSystem& file_system = GetPosixFileSystem();
  const std::unique_ptr<File> file =
      file_system.OpenFile(state_directory / kTimingName, OpenMode::kWrite);
  const bool is_new = file->GetSize() != kTimingSizeBytes;
  file->Write(0, AsBytes(fmt::format("{:<{}}\n", text, kTimingSizeBytes - 1)));
  if (!is_new) return;
  file->Sync();
  file_system.SyncDirectory(state_directory);
} catch (const Error&) {
  // An earlier timing is still true, and the store reports a failing disk.
}

bool MayHaveReachedStep(const CommitTiming& timing, int64_t step, int64_t tokens_per_step,
                        double unix_seconds) {
  constexpr double kMaxSpeedup = 4;
  constexpr double kClockErrorSeconds = 120;
  const double elapsed_seconds = unix_seconds - timing.unix_seconds + kClockErrorSeconds;
  const double step_seconds = timing.interval_seconds * static_cast<double>(tokens_per_step) /
                              static_cast<double>(timing.tokens_per_commit);
  // A clock that has been set back says nothing.
  return elapsed_seconds < 0 ||
         kMaxSpeedup * elapsed_seconds >= step_seconds * static_cast<double>(step - timing.step);
}

void CommitTimer::RestoreTiming(const CommitTiming& timing, double commit_time) {
  stored_timing_ = timing;
  stored_commit_time_ = std::min(commit_time, 0.0);
  // A fork or a new checkpoint.commit_every may have lengthened the interval.
  stored_timing_->interval_seconds *= std::max(
      1.0, static_cast<double>(tokens_per_commit_) / static_cast<double>(timing.tokens_per_commit));
}

void CommitTimer::AddCommit(int64_t step, double time, bool is_backlog) {
  if (is_backlog && sample_count_ < kMinMedianSampleCount) {
    step_rate_ = {};
    sample_count_ = 0;
  } else {
    step_rate_.AddCommit(step, time);
    const std::optional<double> step_seconds = uncommitted_step_rate_.EstimateStepSeconds();
    if (++sample_count_ > 2 || (sample_count_ == 2 && last_step_ == 1)) {
      last_interval_seconds_ = time - last_time_;
    } else if (last_interval_seconds_ && step_seconds) {
      // The estimate of AddUncommittedStep includes the wait for the other workers to start.
      last_interval_seconds_ = *step_seconds * static_cast<double>(step - last_step_);
    }
  }
  last_step_ = step;
  last_time_ = time;
}

void CommitTimer::AddUncommittedStep(int64_t step, double time) {
  // Several steps arrive together only at a worker that is catching up.
  if (step > std::max(last_uncommitted_step_, last_step_) + 1) uncommitted_step_rate_ = {};
  // The first step may have arrived late, so a whole step has been timed only with the third.
  const bool has_whole_step = uncommitted_step_rate_.EstimateStepSeconds().has_value();
  last_uncommitted_step_ = step;
  uncommitted_step_rate_.AddCommit(step, time);
  if (stored_timing_ || (!has_whole_step && !last_interval_seconds_)) return;
  // An interval lasts at least a step, and at least as long as the current one has so far.
  last_interval_seconds_ = std::max({last_interval_seconds_.value_or(0), time - last_time_,
                                     uncommitted_step_rate_.EstimateStepSeconds().value_or(0)});
}

std::optional<double> CommitTimer::EstimateStepSeconds() const {
  const std::optional<double> step_seconds = step_rate_.EstimateStepSeconds();
  return step_seconds ? step_seconds : uncommitted_step_rate_.EstimateStepSeconds();
}

std::optional<double> CommitTimer::EstimateIntervalSeconds() const {
  if (sample_count_ >= kMinMedianSampleCount) return step_rate_.GetArrivalSeconds();
  if (!stored_timing_) return last_interval_seconds_;
  return std::max(stored_timing_->interval_seconds, last_interval_seconds_.value_or(0));
}

std::optional<double> CommitTimer::GetSecondsSinceCommit(double time) const {
  if (stored_timing_ && (sample_count_ == 0 || last_step_ == stored_timing_->step))
    return time - stored_commit_time_;
  return last_step_ > 0 ? std::optional(time - last_time_) : std::nullopt;
}

bool CommitTimer::IsOverdue(double time, bool has_error) const {
  const std::optional<double> interval_seconds = EstimateIntervalSeconds();
  return (interval_seconds || has_error) &&
         time - last_time_ > kOverdueFactor * interval_seconds.value_or(kAssumedIntervalSeconds) +
                                 kOverdueMarginSeconds;
}

}  // namespace farpipe
