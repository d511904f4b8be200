#pragma once

// `farpipe fork --output`: a fork in a new output directory, which `train` or `launch` continues.

#include <filesystem>

#include "fork/fork_plan.h"

namespace farpipe {

// Only reads `request.record_directory`, whose run may be going. `output_directory` must be empty,
// or hold the result of the same call, which may be incomplete. Throws Error.
ForkResult CopyFork(const ForkRequest& request, const std::filesystem::path& output_directory);

// The same for the archive at `location`. Without --fork-at, it takes the newest archived step.
ForkResult CopyArchivedFork(ForkRequest request, const std::string& location,
                            const std::filesystem::path& output_directory);

// Throws Error if CopyFork has begun in `output_directory`, and has not committed its fork.
void CheckCopyIsComplete(const std::filesystem::path& output_directory);

// Whether `output_directory` holds a result of CopyFork that no command has started. Its commits
// and checkpoints are then in the state directory of `train`.
bool IsUnstartedCopy(const std::filesystem::path& output_directory);

// Durably makes that the directory of the first worker of `cluster`, from which the others fetch
// their states. The caller holds the lock of `output_directory`.
void AssignCopyToWorker(const std::filesystem::path& output_directory,
                        const ClusterConfig& cluster);

}  // namespace farpipe
