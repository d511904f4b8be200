#pragma once

// A worker holds its state directory from its first lock until it exits, also while it restarts in
// a fork. All functions are thread-safe.

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "store/file_system.h"

namespace farpipe {

// From now on, LockDirectory of the POSIX file system calls AcquireProcessLock. `descriptors` is
// the result of ListProcessLocks before this process restarted.
void EnableProcessLocks(const std::vector<int>& descriptors);
bool HasEnabledProcessLocks();

// Does nothing if this process has the lock. Waits briefly for another process, such as `farpipe
// pin`, to release it, and then throws DirectoryInUseError. Throws Error if `path` cannot be
// opened.
void AcquireProcessLock(const std::filesystem::path& path);

// Returns the descriptors that hold the locks. They stay open across exec.
std::vector<int> ListProcessLocks();

// Whether another process holds the lock of `path`. The test does not look like a lock to others.
bool IsDirectoryLocked(const std::filesystem::path& path);
// LockDirectory of the POSIX file system, after the wait of AcquireProcessLock.
std::unique_ptr<DirectoryLock> WaitForDirectoryLock(const std::filesystem::path& path);

// Whether the process whose GetLockedDirectoryId is `id` holds the lock of `path`, and not that of
// a copy or a snapshot. Throws Error.
bool IsHolderOfDirectory(const std::string& id, const std::filesystem::path& path);
// Identifies the directory that this process locked last, or is empty. Never blocks.
std::string GetLockedDirectoryId();

}  // namespace farpipe
