#pragma once

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

enum class DirectoryKind : uint8_t { kOutput, kState };

// Which runs a state directory knows, and how far it has switched to the last of them.
struct SwitchProgress {
  RunHistory history;   // Includes a pending fork.
  int store_index = 0;  // Of the run that the directory's own commits and checkpoints belong to.
  // The switch has begun to replace those. ListEarlierStores then has the files of that run.
  bool has_left_run = false;

  bool operator==(const SwitchProgress& other) const {
    return HasSameRuns(history, other.history) && store_index == other.store_index &&
           has_left_run == other.has_left_run;
  }
};

// The name of `directory` while a switch fills it.
std::filesystem::path GetStagingDirectory(const std::filesystem::path& directory);

// Needs no lock. Throws Error if the record of the forks is damaged.
SwitchProgress ReadSwitchProgress(FileSystem& file_system, const std::filesystem::path& directory);

// Returns `read_directory(progress)`, and repeats the call if a switch has advanced during it.
template <typename Function>
auto ReadConsistently(FileSystem& file_system, const std::filesystem::path& directory,
                      const Function& read_directory) {
  while (true) {
    const SwitchProgress progress = ReadSwitchProgress(file_system, directory);
    try {
      auto result = read_directory(progress);
      if (ReadSwitchProgress(file_system, directory) == progress) return result;
    } catch (const Error&) {
      if (ReadSwitchProgress(file_system, directory) == progress) throw;
    }
  }
}

// Durably makes the forked `history` the pending one of a state directory, whose store may be open.
// Afterwards, removing the parents' directories takes nothing from the line of its current run.
void RecordPendingFork(FileSystem& file_system, const std::filesystem::path& directory,
                       const RunHistory& history);

// Makes an output directory or a state directory hold the current run of `history`, unless it does
// already. It keeps every commit, checkpoint, pin and curve of the line that leads to that run, and
// GetParentDirectory records what it held before. After a crash or an error, another call completes
// the switch. The same call restores the line to a directory that release 0.2.0 has forked.
//
// The caller holds the directory's lock. Throws Error if the directory has a fork that `history`
// lacks, or if the parent's directory exists already.
void SwitchToFork(const std::filesystem::path& directory, DirectoryKind kind,
                  const RunHistory& history, FileSystem& file_system = GetPosixFileSystem());

// Makes GetPinnedDirectory of each earlier run hold the checkpoints that are pinned, but are not in
// the line of the current run. `removes_others` requires that `history` is recorded.
void UpdatePinnedDirectories(FileSystem& file_system, const std::filesystem::path& directory,
                             const RunHistory& history, bool removes_others = true);

}  // namespace farpipe
