#pragma once

#include <filesystem>
#include <vector>

#include "status/status_report.h"

namespace farpipe {

// Returns the state directories in the output directory of `launch`, or else `directory` itself.
std::vector<std::filesystem::path> ListWorkerDirectories(const std::filesystem::path& directory);

// Returns what the files of `launch` or of a worker say, in phase "finished" or "not_running".
StatusReport ReadStatusFromDisk(const std::filesystem::path& directory);

}  // namespace farpipe
