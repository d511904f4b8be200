#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "fork/command_check.h"

namespace farpipe {

// What a fork at an earlier step must name, because later forks have changed it.
struct RevertedChanges {
  int parent_index = 0;  // Of the run that computed the step.
  // "table.key = value" lines with that run's values, but with the present training.steps.
  std::vector<std::string> overrides;
  bool has_other_data = false;
};

// `step` is in the lineage of the run `run_index` of `history`, which is not empty.
RevertedChanges ListRevertedChanges(const RunHistory& history, int run_index, Step step);

// Returns `failure`, the message of a divergence, with the `farpipe fork` command that continues
// the run from before it with a lower learning rate. `cluster_steps` is set for a worker's
// `directory`, which lacks stages and may lack those retained steps. An empty `target` stands for
// `directory`.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory,
                              const std::optional<std::set<Step>>& cluster_steps,
                              const ForkTarget& target = {});

}  // namespace farpipe
