#pragma once

#include <optional>
#include <string>

#include "config/run_definition.h"
#include "stage/state_info.h"
#include "trainer/step_rate.h"

namespace farpipe {

// Prints one line per step or commit to standard output: step, loss, tokens/s, ratio and time left.
class ProgressLine {
 public:
  explicit ProgressLine(const RunDefinition& definition);

  // Until this is called, lines have no speed.
  void StartClock();
  // Counts a step that was computed since StartClock, and that no earlier line has covered.
  void AddStep() { ++new_step_count_; }

  // `compression_ratio` is omitted where it is unknown or there is no boundary.
  void PrintCommit(const CommitRecord& record, std::optional<double> compression_ratio);
  void PrintUncommittedStep(const CommitRecord& record);

  std::optional<double> EstimateStepSeconds() const { return step_rate_.EstimateStepSeconds(); }

 private:
  std::string FormatLine(const CommitRecord& record, std::optional<double> compression_ratio);

  int64_t step_count_;
  int64_t tokens_per_step_;
  int64_t new_step_count_ = 0;
  int64_t timed_step_count_ = 0;  // The part of them that `step_rate_` has.
  StepRate step_rate_;
};

}  // namespace farpipe
