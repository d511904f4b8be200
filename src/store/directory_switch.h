#pragma once

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

enum class DirectoryKind : uint8_t { kOutput, kState };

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
// the line of the current run, and no others.
void UpdatePinnedDirectories(FileSystem& file_system, const std::filesystem::path& directory,
                             const RunHistory& history);

}  // namespace farpipe
