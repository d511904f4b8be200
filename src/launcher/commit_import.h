#pragma once

#include <filesystem>

#include "config/config.h"

namespace farpipe {

// Gives the workers of `cluster` the checkpoints and log records of the last commit that only other
// directories in `output_directory` have. `run_id` is that of the original run. No worker may be
// running, and all directories are in the same fork. Throws Error.
void ImportLastCommit(const ClusterConfig& cluster, const std::filesystem::path& output_directory,
                      const RunHistory& runs);

}  // namespace farpipe
