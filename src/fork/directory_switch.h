#pragma once

#include <filesystem>

#include "config/run_history.h"

namespace farpipe {

enum class DirectoryKind : uint8_t { kOutput, kState };

// Makes an output directory or a state directory hold the current run of `history`, unless it does
// already. The files of its previous run move to GetParentDirectory. The fork gets copies of the
// commits that precede it, and hard links to the checkpoints that it starts from. After a crash or
// an error, ReadRunHistory returns `history` and another call completes the switch.
//
// The caller holds the directory's lock. Throws Error if the directory has a fork that `history`
// lacks, or if the parent's directory exists already.
void SwitchToFork(const std::filesystem::path& directory, DirectoryKind kind,
                  const RunHistory& history);

}  // namespace farpipe
