#pragma once

// Each run of a history has its own directory inside an output directory or a state directory.

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

// A rollback that is repeated has the ID of the abandoned fork, so the name has the index too.
std::filesystem::path GetRunDirectory(const std::filesystem::path& directory, int run_index,
                                      Digest run_id);

// Commits the forks of `history` that an output directory or a state directory lacks. Durable, and
// may be repeated. The directory's store may be open in this process.
void RecordRunHistory(FileSystem& file_system, const std::filesystem::path& directory,
                      const RunHistory& history);

}  // namespace farpipe
