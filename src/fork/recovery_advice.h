#pragma once

#include <filesystem>
#include <string>

#include "fork/command_check.h"

namespace farpipe {

// Returns `failure`, the message of a divergence, with the `farpipe fork` command that continues
// the run from before it with a lower learning rate. `has_all_stages` is false for a worker's
// `directory`. An empty `target` stands for `directory`.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory, bool has_all_stages,
                              const ForkTarget& target = {});

}  // namespace farpipe
