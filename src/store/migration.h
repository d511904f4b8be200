#pragma once

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

// Gives the absolute `directory` of release 0.3.1 or earlier one directory per run. Does nothing if
// it has no file of those releases. It keeps every checkpoint and commit, and pins the checkpoints
// of earlier runs. After a crash or an error, readers see the same runs, and another call completes
// it. `history` is not empty, and the directory's own may be longer or shorter. Throws
// IncompatibilityError, with the directory unchanged, if they conflict.
void MigrateDirectory(FileSystem& file_system, const std::filesystem::path& directory,
                      RunHistory history);

}  // namespace farpipe
