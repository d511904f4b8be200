#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "config/config.h"

namespace farpipe {

// What follows from a run's definition and a step.
struct RunProgress {
  double learning_rate = 0;           // The scheduled optimizer.learning_rate of that step.
  int64_t token_count = 0;            // Trained on so far, before and after forks.
  std::optional<double> epoch_count;  // Of the current sources.
};

// `step` is not before the fork. `train_token_count` is the size of the training data, or 0 if it
// is unknown.
RunProgress ComputeRunProgress(const Config& config, Step step, int64_t train_token_count);

// Returns what a command prints at its start: the number of parameters and, for a fork, its origin.
std::string DescribeRun(const Config& config);

inline constexpr const char* kDryRunMessage = "The checks have passed. Nothing was changed.";

}  // namespace farpipe
