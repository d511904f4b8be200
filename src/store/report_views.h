#pragma once

// The top-level reports of a directory are views of its current run. Their sources are in the runs'
// directories, so a view of another moment is rebuilt.

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

// Calls RecordRunHistory, and makes commits.jsonl, summary.json, tensorboard/ and an existing
// run.json describe the last run of `history`. No process may be appending to them.
void ActivateRun(FileSystem& file_system, const std::filesystem::path& directory,
                 const RunHistory& history);

// Writes run.json, unless it has that content.
void WriteRunReport(FileSystem& file_system, const std::filesystem::path& directory,
                    const RunRecord& run);

// Ends the names of the TensorBoard event files that the run at `run_index` writes.
std::string GetTensorBoardFileSuffix(int run_index);

}  // namespace farpipe
