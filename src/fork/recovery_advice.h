#pragma once

#include <filesystem>
#include <string>

#include "config/config.h"

namespace farpipe {

// Returns `failure`. If it reports a non-finite value, adds the command that continues the run from
// before its divergence: this process's own, as a fork with a lower learning rate. `directory` is
// that of the command. `has_all_stages` is false for a worker's.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory, bool has_all_stages);

}  // namespace farpipe
