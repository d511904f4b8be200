#pragma once

#include <filesystem>
#include <functional>

#include "config/run_history.h"

namespace farpipe {

// Restores the records of which no copy is intact in an output directory or one of its state
// directories: from the others, or else from the definitions in the reports and the checkpoints.
// Does nothing if every history can be read.
// A repair also migrates, so `check_history` gets a forked history first, and may throw.
void RepairOutputHistories(const std::filesystem::path& output_directory,
                           const std::function<void(const RunHistory&)>& check_history = {});

}  // namespace farpipe
