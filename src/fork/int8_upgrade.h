#pragma once

// A stored run with RunDefinition::HasRetiredInt8 keeps its commits, and continues as a fork.

#include <filesystem>
#include <optional>
#include <string>

#include "config/config.h"

namespace farpipe {

// Adds the current training.int8_version to the settings that a fork changes.
void SetCurrentInt8Version(Config& changes);

// Returns `history` with a fork at its last commit that changes only training.int8_version, or
// nothing if the run is finished. `config` is a result of ReadConfig. Throws Error if the fork
// would abandon commits or change the data.
std::optional<RunHistory> UpgradeInt8Run(Config config, RunHistory history,
                                         const std::filesystem::path& output_directory);

// Returns why a worker cannot continue the run, with the command that forks it, or nothing if the
// run is finished. Workers do not fork by themselves, because their last commits may differ.
std::optional<std::string> DescribeWorkerInt8Upgrade(const RunHistory& history,
                                                     const std::filesystem::path& state_directory);

}  // namespace farpipe
