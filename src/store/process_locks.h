#pragma once

// The locks that this process holds on directories: an flock, which is all that earlier releases
// take, and the directory's part of a lock file (lock_file.h). A worker holds its state directory
// from its first lock until it exits, also while it restarts in a fork. All functions are
// thread-safe.

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "store/file_system.h"

namespace farpipe {

// From now on, AcquireDirectoryLock keeps each lock until the process exits, does nothing if this
// process has it, and waits briefly for another process, such as `farpipe pin`, to release it.
// `descriptors` is the result of ListProcessLocks before this process restarted.
void EnableProcessLocks(const std::vector<int>& descriptors);

// FileSystem::LockDirectory of the POSIX file system, with the lock file in `owner_directory`.
std::unique_ptr<DirectoryLock> AcquireDirectoryLock(const std::filesystem::path& path,
                                                    const std::filesystem::path& owner_directory);
// FileSystem::ExtendLockToOtherMachines of the POSIX file system.
void AddLockFile(const std::filesystem::path& path);

// Returns the descriptors of each lock: the directory's, and the lock file's or -1. They stay open
// across exec.
std::vector<int> ListProcessLocks();

// Whether another process holds the lock of `path`. The test does not look like a lock to others.
bool IsDirectoryLocked(const std::filesystem::path& path);
// LockDirectory of the POSIX file system, after a brief wait for another process to release it.
std::unique_ptr<DirectoryLock> WaitForDirectoryLock(const std::filesystem::path& path);

// Whether the process whose GetLockedDirectoryId is `id` holds the lock of `path`, and not that of
// a copy or a snapshot. Throws Error.
bool IsHolderOfDirectory(const std::string& id, const std::filesystem::path& path);
// Identifies the directory that this process locked last, or is empty. Never blocks.
std::string GetLockedDirectoryId();

}  // namespace farpipe
