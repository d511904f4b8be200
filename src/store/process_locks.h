#pragma once

// A worker holds its state directory from its first lock until it exits, also while it restarts in
// a fork. All functions are thread-safe.

#include <filesystem>
#include <string>
#include <vector>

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

// Returns a text that differs between any two directories, including a copy or a snapshot. Throws
// Error.
std::string ReadDirectoryId(const std::filesystem::path& path);
// Returns that of the directory that this process locked last, or an empty string. Never blocks.
std::string GetLockedDirectoryId();

}  // namespace farpipe
