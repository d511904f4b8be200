#pragma once

// `farpipe fork` on the output directory of a `train` or `launch` that is not running.

#include <filesystem>

#include "fork/fork_plan.h"

namespace farpipe {

struct DirectoryCommit {
  RunHistory history;
  RunCommit commit;
  Step last_step;  // Of the current run.
};

// Reads the commit that `request` names in its `record_directory`. Needs no lock. Throws Error.
DirectoryCommit SelectDirectoryCommit(const ForkRequest& request);

// Merges those of all state directories.
PinInventory ReadOutputInventory(const std::filesystem::path& output_directory);

// Throws Error if the data of the last fork of `history` does not suit its settings. If the files
// that `directory` records have moved, the next start checks that.
void CheckForkData(const RunHistory& history, const std::filesystem::path& directory);

// Forks the run in `request.record_directory`. Throws DirectoryInUseError if a process holds that
// or one of its state directories, and Error for a fork that is refused; the history is then
// unchanged. The first record that it writes commits the fork: after a crash, the next start or
// fork writes the others.
ForkResult ForkDirectory(const ForkRequest& request);

// Returns the path for a FileOwnerScope in an output directory or a state directory.
std::filesystem::path FindWorkerOwnedPath(const std::filesystem::path& directory);

}  // namespace farpipe
