#pragma once

#include <filesystem>

#include "config/config.h"

namespace farpipe {

// Throws Error if the workers of `cluster` would compute committed steps again, because only other
// workers' directories in the output directory of `launch` hold them.
void CheckClusterCanResume(const ClusterConfig& cluster,
                           const std::filesystem::path& output_directory);

}  // namespace farpipe
