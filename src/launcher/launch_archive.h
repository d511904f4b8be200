#pragma once

// What `launch` does with checkpoint.archive. Its workers upload by themselves.

#include <filesystem>

#include "archive/archive_status.h"
#include "config/config.h"

namespace farpipe {

// If ShouldReadArchive, restores one worker of each stage, all to the same step. `runs` is the
// history, or the one run. The caller holds the lock of `output_directory`. Throws Error.
void RestoreWorkers(const Config& config, const RunHistory& runs,
                    const std::filesystem::path& output_directory);

// For a finished run whose workers have exited: uploads what the archive lacks if `uploads`, and
// prints what it has. Returns its status, which is empty if the run has no archive.
ArchiveStatus FinishArchive(const Config& config, const RunHistory& runs,
                            const std::filesystem::path& output_directory, bool uploads);

}  // namespace farpipe
