#pragma once

// Completes a command's configuration for the run that it starts or resumes. No start changes a
// history. A `config` argument is a result of ReadConfig.

#include <filesystem>
#include <optional>

#include "config/config.h"

namespace farpipe {

// Completes `config` for the current run of a forked `history`, whatever settings it gives.
Config FollowHistory(Config config, const RunHistory& history);

// Both throw Error. With an empty `history`, they are equal.
Config CompleteForNewRun(Config config);
Config CompleteForStoredRun(Config config, const RunHistory& history);

// Returns the configuration that computes the steps of an earlier run of the forked `config`.
Config CreateReplayConfig(Config config, int run_index);

// Returns the `data_digest` of CheckCommand, or nothing if the data of `config` cannot be read: a
// fork may have made it unnecessary. `directory` is the record directory of OpenRunInputs.
// `file_mismatch` may receive that of DataIdentity.
std::optional<Digest> ReadCommandData(const Config& config, const RunHistory& history,
                                      const std::filesystem::path& directory);

// Returns the longest history in an output directory and its state directories. A fork is committed
// once any of them has it.
RunHistory ReadOutputHistory(const std::filesystem::path& output_directory);

// Returns the complete configuration of `train` or `launch`: that of a new run, or of the
// directory's current run. Prints the notes of CheckCommand, and throws its refusal.
Config SelectRun(const Config& config, const std::filesystem::path& output_directory,
                 bool is_dry_run);

// Throws Error if a fork has been made since SelectRun returned `config`: retention in the parent
// would delete its origin. The caller holds the directory's lock.
void CheckRunIsCurrent(const Config& config, const std::filesystem::path& output_directory);

}  // namespace farpipe
