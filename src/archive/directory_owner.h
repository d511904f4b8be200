#pragma once

// A copy of a state directory has the configuration, and so the archive, of the original. Its forks
// must not replace the original's run there.

#include <filesystem>

namespace farpipe {

inline constexpr const char* kArchiveOwnerName = "archive_owner";

// Whether both the path and the inode of the directory differ from those that it records. So one
// that was moved, mounted elsewhere or restored in place is no copy.
bool IsCopiedDirectory(const std::filesystem::path& state_directory);
// Durably records them. A failed disk is no error.
void RecordDirectoryIdentity(const std::filesystem::path& state_directory);

}  // namespace farpipe
