#pragma once

// A copy of a state directory has the configuration, and so the archive, of the original. Its forks
// must not replace the original's run there.

#include <filesystem>
#include <string>
#include <vector>

namespace farpipe {

inline constexpr const char* kArchiveOwnerName = "archive_owner";

// Whether both the path and the inode of the directory differ from those that it records. So one
// that was moved, mounted elsewhere or restored in place is no copy, and neither is one whose file
// the user has emptied.
bool IsCopiedDirectory(const std::filesystem::path& state_directory);
// Throws IncompatibilityError if one of `state_directories` is a copy, or if none has the file: a
// copy may be older than the archive.
void CheckDirectoriesOwnArchive(const std::vector<std::filesystem::path>& state_directories,
                                const std::string& location);
// Returns whether the directory has the file, and is no copy. One without the file gets it if
// `has_owning_peer`: its worker is then in the run of a directory that owns the archive.
bool InheritArchiveOwnership(const std::filesystem::path& state_directory, bool has_owning_peer);
// If one of the `state_directories` of a cluster is a copy, this durably makes the others copies
// too, unless their file is missing or empty.
void PropagateCopyMark(const std::vector<std::filesystem::path>& state_directories);
// Durably records the path and the inode. A failed disk is no error.
void RecordDirectoryIdentity(const std::filesystem::path& state_directory);

}  // namespace farpipe
