#pragma once

#include <filesystem>
#include <vector>

#include "store/file_system.h"

namespace farpipe {

// The state directory of `train`, inside its output directory.
inline constexpr const char* kTrainerStateDirectoryName = "state";

// Returns `directory` if it is a state directory, or those inside it if it is the output directory
// of `train` or `launch`. Otherwise returns none.
std::vector<std::filesystem::path> ListStateDirectories(FileSystem& file_system,
                                                        const std::filesystem::path& directory);

}  // namespace farpipe
