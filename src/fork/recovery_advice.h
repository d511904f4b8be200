#pragma once

#include <filesystem>
#include <string>

#include "config/config.h"

namespace farpipe {

// Returns `failure`, the message of a divergence, with the command that continues the run from
// before it: this process's own, as a fork with a lower learning rate. `directory` is
// that of the command. `has_all_stages` is false for a worker's.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory, bool has_all_stages);

}  // namespace farpipe
