#pragma once

#include <filesystem>

namespace farpipe {

// In the state directory that `fork --output` has written.
inline constexpr const char* kCopyMarkerName = "copied";

// Commit 074dfce0 made side branches without RunRecord::is_side_branch, and left their inputs out
// of the workers' directories. Adds both, if `output_directory` has such a branch. A failed disk is
// no error. Throws Error if a directory is in use.
void MigrateReleasedBranch(const std::filesystem::path& output_directory);

}  // namespace farpipe
