#pragma once

#include <filesystem>

#include "stage/config.h"

namespace farpipe {

// The subdirectory of `train`'s output directory that holds every stage's checkpoints.
inline constexpr const char* kTrainerStateDirectoryName = "state";

// `farpipe train`: runs or resumes the whole run in this process, and commits every step to
// `output_directory`. An error in the configuration, the data, the run's identity or the free space
// is thrown before anything is written.
void RunTraining(const Config& config, const std::filesystem::path& output_directory,
                 int thread_count);

}  // namespace farpipe
