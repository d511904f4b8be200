#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "fork/command_check.h"

namespace farpipe {

// Returns `failure`, the message of a divergence, with the `farpipe fork` command that continues
// the run from before it with a lower learning rate. `cluster_steps` is set for a worker's
// `directory`, which lacks stages and may lack those retained steps. An empty `target` stands for
// `directory`.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory,
                              const std::optional<std::set<Step>>& cluster_steps,
                              const ForkTarget& target = {});

}  // namespace farpipe
