#pragma once

#include <optional>

#include "config/run_definition.h"
#include "stage/state_info.h"
#include "trainer/step_rate.h"

namespace farpipe {

// Prints one line per commit to standard output: step, loss, tokens/s, ratio and time left.
class ProgressLine {
 public:
  // Starts the clock for the first commit's rate.
  explicit ProgressLine(const RunDefinition& definition);

  // `compression_ratio` is omitted where it is unknown or there is no boundary.
  void PrintCommit(const CommitRecord& record, int64_t new_step_count,
                   std::optional<double> compression_ratio);
  void PrintUncommittedStep(const CommitRecord& record) const;

 private:
  int64_t step_count_;
  int64_t tokens_per_step_;
  int64_t new_step_count_ = 0;  // Since the start.
  StepRate step_rate_;
};

}  // namespace farpipe
