#pragma once

// An flock on a directory excludes only the processes of one machine: Linux sends an NFS server
// just the locks of regular files. So the holder of a directory also locks one byte of an empty
// file. The directory's inode number selects the byte, because a copy with hard links shares the
// file.

#include <filesystem>

#include "base/file_descriptor.h"

namespace farpipe {

inline constexpr const char* kLockFileName = "lock";

// Locks the byte of `directory` in the file at `path`, until the descriptor is closed. Returns no
// descriptor if the file is missing. `flags` are added to those of open(2). Throws
// DirectoryInUseError or FileError.
FileDescriptor LockDirectoryByte(const std::filesystem::path& directory,
                                 const std::filesystem::path& path, int flags);

// Whether another descriptor has locked that byte. False if the file cannot be opened.
bool IsDirectoryByteLocked(const std::filesystem::path& directory,
                           const std::filesystem::path& path);

}  // namespace farpipe
