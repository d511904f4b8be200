#include "store/process_locks.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

namespace farpipe {
namespace {

constexpr std::chrono::seconds kLockTimeout{2};
constexpr std::chrono::milliseconds kLockRetryInterval{10};

struct ProcessLocks {
  std::atomic<bool> is_enabled = false;
  std::mutex mutex;
  std::map<std::string, int> descriptors;  // By directory ID.
  std::string last_id;
};

ProcessLocks& GetProcessLocks() {
  static ProcessLocks locks;
  return locks;
}

// The device and the inode identify a directory only within one boot of one machine.
std::string FormatDirectoryId(const struct stat& status) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return fmt::format("{}:{}:{}", boot_id, status.st_dev, status.st_ino);
}

std::string ReadDirectoryId(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    throw Error("cannot open {}: {}", path.string(), std::generic_category().message(errno));
  }
  return FormatDirectoryId(status);
}

void AddLock(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) {
    throw Error("cannot stat a locked directory: {}", std::generic_category().message(errno));
  }
  const std::string id = FormatDirectoryId(status);
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  locks.descriptors[id] = descriptor;
  locks.last_id = id;
}

bool HasLock(const std::string& id) {
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  return locks.descriptors.contains(id);
}

}  // namespace

void EnableProcessLocks(const std::vector<int>& descriptors) {
  for (const int descriptor : descriptors) AddLock(descriptor);
  GetProcessLocks().is_enabled = true;
}

bool HasEnabledProcessLocks() { return GetProcessLocks().is_enabled; }

void AcquireProcessLock(const std::filesystem::path& path) {
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (!HasLock(ReadDirectoryId(path))) {
    const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY);
    if (descriptor >= 0 && flock(descriptor, LOCK_EX | LOCK_NB) == 0) return AddLock(descriptor);
    const int error = errno;
    if (descriptor >= 0) close(descriptor);
    if (error != EWOULDBLOCK) {
      throw Error("cannot lock {}: {}", path.string(), std::generic_category().message(error));
    }
    if (std::chrono::steady_clock::now() > deadline) throw DirectoryInUseError(path);
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

std::vector<int> ListProcessLocks() {
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  std::vector<int> descriptors;
  for (const auto& [id, descriptor] : locks.descriptors) {
    descriptors.insert(id == locks.last_id ? descriptors.end() : descriptors.begin(), descriptor);
  }
  return descriptors;
}

bool IsDirectoryLocked(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool is_locked = flock(descriptor, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  close(descriptor);
  return is_locked;
}

std::unique_ptr<DirectoryLock> WaitForDirectoryLock(const std::filesystem::path& path) {
  for (const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;;) {
    try {
      return GetPosixFileSystem().LockDirectory(path);
    } catch (const DirectoryInUseError&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

// A container may have its own boot ID. A clone of the disk on another machine has the same device
// and inode too, but no lock.
bool IsHolderOfDirectory(const std::string& id, const std::filesystem::path& path) {
  const std::string own_id = ReadDirectoryId(path);
  return id == own_id || (id.ends_with(own_id.substr(own_id.find(':'))) && IsDirectoryLocked(path));
}

std::string GetLockedDirectoryId() {
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  return locks.last_id;
}

}  // namespace farpipe
