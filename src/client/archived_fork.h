#pragma once

#include <filesystem>
#include <string>

#include "config/run_history.h"

namespace farpipe {

// Prints whether checkpoint.archive has the record of the fork that ends `history`, which the run
// at `target` has made. Waits briefly for workers that upload it, or else uploads it to the archive
// that the target directory names. Prints nothing for a run without an archive.
void ReportArchivedFork(const std::string& target, const std::filesystem::path& secret_file,
                        const RunHistory& history);

}  // namespace farpipe
