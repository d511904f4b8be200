#pragma once

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

// Gives `directory` the parts of the earlier runs' commits.jsonl and TensorBoard event files that
// describe the line of the current run of `history`. Files that it has already stay as they are.
void RestoreReports(FileSystem& file_system, const std::filesystem::path& directory,
                    const RunHistory& history);

}  // namespace farpipe
