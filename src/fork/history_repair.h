#pragma once

// Replaces the record of a directory's forks when no copy of it is intact.

#include <filesystem>

#include "config/run_history.h"

namespace farpipe {

// Takes the forked `history` of a peer. If nothing shows which of its runs the store holds, the
// next SwitchToFork moves the store's files to lost/. Does nothing if the record is intact.
void RepairWorkerHistory(const std::filesystem::path& state_directory, const RunHistory& history);

// Repairs an output directory and its state directories from one another.
void RepairOutputHistories(const std::filesystem::path& output_directory);

}  // namespace farpipe
