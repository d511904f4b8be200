#include "store/process_locks.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "store/lock_file.h"

namespace farpipe {
namespace {

constexpr std::chrono::seconds kLockTimeout{2};
constexpr std::chrono::milliseconds kLockRetryInterval{10};

struct HeldLock {
  FileDescriptor directory;
  FileDescriptor file;  // None if the directory has no lock file yet.
};

struct ProcessLocks {
  std::atomic<bool> is_enabled = false;
  std::mutex mutex;
  std::map<std::string, HeldLock> held_locks;  // By directory ID.
  std::string last_id;
};

ProcessLocks& GetProcessLocks() {
  // Never destroyed, because other threads may still be writing while the process exits.
  static ProcessLocks& locks = *new ProcessLocks();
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

// Returns the directory's ID.
std::string AddLock(HeldLock held_lock) {
  struct stat status {};
  CheckSystemCall(fstat(held_lock.directory.get(), &status), "stat a locked directory");
  std::string id = FormatDirectoryId(status);
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  locks.held_locks[id] = std::move(held_lock);
  if (locks.is_enabled) locks.last_id = id;
  return id;
}

bool HasLock(const std::string& id) {
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  return locks.held_locks.contains(id);
}

bool LacksLockFile(const std::string& id) {
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  return locks.held_locks.contains(id) && locks.held_locks.at(id).file.get() < 0;
}

int GetOpenFlags() { return GetProcessLocks().is_enabled ? 0 : O_CLOEXEC; }

HeldLock TakeLock(const std::filesystem::path& path, const std::filesystem::path& owner_directory) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | GetOpenFlags()));
  if (directory.get() < 0) throw FileError("open", path, errno);
  if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) throw DirectoryInUseError(path);
    throw FileError("lock", path, errno);
  }
  return {std::move(directory),
          LockDirectoryByte(path, owner_directory / kLockFileName, GetOpenFlags())};
}

// Repeats `take_lock` for at most kLockTimeout while it throws DirectoryInUseError.
std::unique_ptr<DirectoryLock> RetryLock(
    const std::function<std::unique_ptr<DirectoryLock>()>& take_lock) {
  for (const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;;) {
    try {
      return take_lock();
    } catch (const DirectoryInUseError&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

class ScopedLock final : public DirectoryLock {
 public:
  explicit ScopedLock(HeldLock held_lock) : id_(AddLock(std::move(held_lock))) {}
  ScopedLock(const ScopedLock&) = delete;
  ScopedLock& operator=(const ScopedLock&) = delete;
  ~ScopedLock() override {
    ProcessLocks& locks = GetProcessLocks();
    const std::lock_guard lock(locks.mutex);
    locks.held_locks.erase(id_);
  }

 private:
  std::string id_;
};

}  // namespace

void EnableProcessLocks(const std::vector<int>& descriptors) {
  GetProcessLocks().is_enabled = true;
  for (size_t index = 0; index + 1 < descriptors.size(); index += 2) {
    AddLock({FileDescriptor(descriptors[index]), FileDescriptor(descriptors[index + 1])});
  }
}

std::unique_ptr<DirectoryLock> AcquireDirectoryLock(const std::filesystem::path& path,
                                                    const std::filesystem::path& owner_directory) {
  if (!GetProcessLocks().is_enabled) {
    return std::make_unique<ScopedLock>(TakeLock(path, owner_directory));
  }
  return RetryLock([&] {
    if (!HasLock(ReadDirectoryId(path))) AddLock(TakeLock(path, owner_directory));
    return std::make_unique<DirectoryLock>();
  });
}

void AddLockFile(const std::filesystem::path& path) {
  const std::string id = ReadDirectoryId(path);
  if (!LacksLockFile(id)) return;
  // If this fails, as on a full disk, the file stays missing until a later call.
  const FileDescriptor created(
      open((path / kLockFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  FileDescriptor file = LockDirectoryByte(path, path / kLockFileName, GetOpenFlags());
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  if (locks.held_locks.contains(id)) locks.held_locks.at(id).file = std::move(file);
}

std::vector<int> ListProcessLocks() {
  ProcessLocks& locks = GetProcessLocks();
  const std::lock_guard lock(locks.mutex);
  std::vector<int> descriptors;
  for (const auto& [id, held_lock] : locks.held_locks) {
    descriptors.insert(id == locks.last_id ? descriptors.end() : descriptors.begin(),
                       {held_lock.directory.get(), held_lock.file.get()});
  }
  return descriptors;
}

bool IsDirectoryLocked(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool is_locked = flock(descriptor, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  close(descriptor);
  return is_locked || IsDirectoryByteLocked(path, path / kLockFileName);
}

std::unique_ptr<DirectoryLock> WaitForDirectoryLock(const std::filesystem::path& path) {
  return RetryLock([&] { return AcquireDirectoryLock(path, path); });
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
