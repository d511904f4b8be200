#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <utility>

#include "config/run_definition.h"
#include "stage/state_info.h"

namespace farpipe {

// Prints one line per commit to standard output: step, loss, tokens/s, ratio and time left.
class ProgressLine {
 public:
  // Starts the clock for the first commit's rate.
  explicit ProgressLine(const RunDefinition& definition);

  // `compression_ratio` is omitted where it is unknown or there is no boundary.
  void PrintCommit(const CommitRecord& record, int64_t new_step_count,
                   std::optional<double> compression_ratio);

 private:
  using Clock = std::chrono::steady_clock;

  int64_t step_count_;
  int64_t tokens_per_step_;
  std::deque<std::pair<int64_t, Clock::time_point>>
      recent_times_;  // With the steps until then.  // Of the start and of the latest commits.
};

}  // namespace farpipe
