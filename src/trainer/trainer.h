#pragma once

#include <filesystem>

#include "config/config.h"
#include "store/state_directories.h"

namespace farpipe {

// `farpipe train`: runs or resumes the whole run in this process, and commits every step to
// `output_directory`. An error in the configuration, the data, the run's identity or the free space
// is thrown before anything is written.
void RunTraining(const Config& config, const std::filesystem::path& output_directory,
                 int thread_count, bool is_dry_run = false);

}  // namespace farpipe
