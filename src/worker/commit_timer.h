#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "trainer/step_rate.h"

namespace farpipe {

// What a worker's next process needs in order to tell that a commit is overdue.
struct CommitTiming {
  int64_t step = 0;
  double unix_seconds = 0;      // When `step` arrived.
  double interval_seconds = 0;  // The usual time between commits.
  int64_t tokens_per_commit = 1;
};

// The file only serves estimates, so both ignore errors.
std::optional<CommitTiming> ReadCommitTiming(const std::filesystem::path& state_directory);
void WriteCommitTiming(const std::filesystem::path& state_directory, const CommitTiming& timing);

// Whether a run that has continued after `timing` may have committed `step` by `unix_seconds`, even
// on much faster machines.
bool MayHaveReachedStep(const CommitTiming& timing, int64_t step, int64_t tokens_per_step,
                        double unix_seconds);

// Decides whether the next commit is overdue. Times are seconds since the timer was created.
class CommitTimer {
 public:
  explicit CommitTimer(int64_t tokens_per_commit) : tokens_per_commit_(tokens_per_commit) {}

  // `commit_time` is `timing.unix_seconds` on the timer's scale.
  void RestoreTiming(const CommitTiming& timing, double commit_time);
  // `is_backlog`: the commits up to `step` come from the disk or from catching up.
  void AddCommit(int64_t step, double time, bool is_backlog);
  // All stages have agreed on `step`, which commits with a later one.
  void AddUncommittedStep(int64_t step, double time);

  // From the commits, or until there are two, from the steps between them.
  std::optional<double> EstimateStepSeconds() const;
  std::optional<double> EstimateIntervalSeconds() const;
  std::optional<double> GetSecondsSinceCommit(double time) const;
  // While the interval is unknown, only a run in which some worker `has_error` becomes overdue.
  bool IsOverdue(double time, bool has_error) const;
  int64_t tokens_per_commit() const { return tokens_per_commit_; }

 private:
  const int64_t tokens_per_commit_;
  std::optional<CommitTiming> stored_timing_;
  double stored_commit_time_ = 0;
  StepRate step_rate_;
  StepRate uncommitted_step_rate_;
  int64_t last_uncommitted_step_ = 0;
  int64_t sample_count_ = 0;
  int64_t last_step_ = 0;
  double last_time_ = 0;
  std::optional<double> last_interval_seconds_;
};

}  // namespace farpipe
