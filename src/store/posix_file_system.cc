#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/permissions.h"
#include "store/file_system.h"
#include "store/files.h"
#include "store/process_locks.h"

namespace farpipe {
namespace {

using Path = FileSystem::Path;

// Direct I/O is aligned to sectors, and Linux allows none larger than this.
constexpr size_t kMaxSectorBytes = 64 << 10;
constexpr uint64_t kUnknownAvailableBytes = uint64_t{1} << 50;

template <typename Result>
Result CheckResult(Result result, std::string_view operation, const Path& path) {
  if (result >= 0) return result;
  throw FileError(operation, path, errno);
}

class PosixFile final : public File {
 public:
  PosixFile(Path path, int flags)
      : path_(std::move(path)),
        descriptor_(CheckResult(open(path_.c_str(), flags | O_CLOEXEC, 0666), "open", path_)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  uint64_t GetSize() override {
    struct stat status {};
    CheckResult(fstat(descriptor_, &status), "stat", path_);
    return status.st_size;
  }

  size_t Read(uint64_t offset, std::span<uint8_t> output) override {
    size_t total_bytes = 0;
    while (total_bytes < output.size()) {
      const ssize_t count = CheckResult(
          TEMP_FAILURE_RETRY(pread(descriptor_, &output[total_bytes], output.size() - total_bytes,
                                   static_cast<off_t>(offset + total_bytes))),
          "read", path_);
      if (count == 0) break;
      total_bytes += count;
    }
    return total_bytes;
  }

  void Write(uint64_t offset, ByteSpan bytes) override {
    const auto address = reinterpret_cast<uintptr_t>(bytes.data());
    if (bytes.size() < kMinDirectWriteBytes || (address - offset) % kPageBytes != 0) {
      WriteAll(offset, bytes);
      return;
    }
    const size_t pages_begin = -offset % kMaxSectorBytes;
    const size_t pages_end = bytes.size() - (offset + bytes.size()) % kMaxSectorBytes;
    WriteAll(offset, bytes.first(pages_begin));
    const size_t direct_end =
        pages_begin +
        WriteDirectly(offset + pages_begin, bytes.subspan(pages_begin, pages_end - pages_begin));
    WriteAll(offset + direct_end, bytes.subspan(direct_end));
  }

  void Truncate(uint64_t size_bytes) override {
    CheckResult(ftruncate(descriptor_, static_cast<off_t>(size_bytes)), "truncate", path_);
  }

  void Sync() override { CheckResult(fsync(descriptor_), "fsync", path_); }

 private:
  // Returns the number of bytes written. A file system without direct I/O refuses the flag, or else
  // the write with EINVAL. So does any other for the unaligned rest of a short write.
  size_t WriteDirectly(uint64_t offset, ByteSpan bytes) {
    fcntl(descriptor_, F_SETFL, O_DIRECT);
    size_t total_bytes = 0;
    ssize_t count = 0;
    while (total_bytes < bytes.size() && count >= 0) {
      count =
          TEMP_FAILURE_RETRY(pwrite(descriptor_, &bytes[total_bytes], bytes.size() - total_bytes,
                                    static_cast<off_t>(offset + total_bytes)));
      total_bytes += std::max<ssize_t>(count, 0);
    }
    const int error_number = errno;
    fcntl(descriptor_, F_SETFL, 0);
    if (count < 0 && error_number != EINVAL) throw FileError("write", path_, error_number);
    return total_bytes;
  }

  void WriteAll(uint64_t offset, ByteSpan bytes) {
    while (!bytes.empty()) {
      const ssize_t count =
          CheckResult(TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(),
                                                static_cast<off_t>(offset))),
                      "write", path_);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

  Path path_;
  int descriptor_;
};

class PosixFileSystem final : public FileSystem {
 public:
  bool Exists(const Path& path) override {
    const int result = access(path.c_str(), F_OK);
    if (result < 0 && (errno == ENOENT || errno == ENOTDIR)) return false;
    return CheckResult(result, "access", path) == 0;
  }

  std::unique_ptr<File> OpenFile(const Path& path, OpenMode mode) override {
    return std::make_unique<PosixFile>(path, mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT);
  }

  void RenameFile(const Path& source, const Path& target) override {
    CheckResult(rename(source.c_str(), target.c_str()), "rename", source);
  }

  void LinkFile(const Path& source, const Path& target) override {
    if (link(source.c_str(), target.c_str()) == 0) return;
    if (errno == EEXIST || errno == ENOSPC || errno == EDQUOT)
      throw FileError("link", target, errno);
    // Some file systems have no hard links, and they report that with different errors.
    const Path copy = target.string() + std::string(kTemporaryExtension);
    std::error_code error;
    copy_file(source, copy, std::filesystem::copy_options::overwrite_existing, error);
    if (error) {
      unlink(copy.c_str());
      throw FileError("copy", source, error.value());
    }
    OpenFile(copy, OpenMode::kWrite)->Sync();
    RenameFile(copy, target);
  }

  void RemoveFile(const Path& path) override {
    int result = unlink(path.c_str());
    if (result < 0 && errno == EISDIR) result = rmdir(path.c_str());
    if (result < 0 && errno != ENOENT) CheckResult(result, "remove", path);
  }

  void CreateDirectory(const Path& path) override {
    const int result = mkdir(path.c_str(), 0777);
    if (result < 0 && errno != EEXIST) CheckResult(result, "create directory", path);
  }

  void RestrictDirectory(const Path& path) override { DenyOtherUsers(path); }

  std::vector<std::string> ListDirectory(const Path& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      throw Error("cannot list {}: {}", path.string(), error.message());
    }
    std::sort(names.begin(), names.end());
    return names;
  }

  void SyncDirectory(const Path& path) override {
    const auto is_denied = [&](int mode) {
      return faccessat(AT_FDCWD, path.c_str(), mode, AT_EACCESS) != 0 && errno != ENOENT;
    };
    // Such a directory cannot be opened, and has no entry that this user made.
    if (is_denied(R_OK) && errno == EACCES && is_denied(W_OK)) return;
    PosixFile(path, O_RDONLY | O_DIRECTORY).Sync();
  }

  std::unique_ptr<DirectoryLock> LockDirectory(const Path& path) override {
    return AcquireDirectoryLock(path, path);
  }

  std::unique_ptr<DirectoryLock> LockSubdirectory(const Path& path) override {
    return AcquireDirectoryLock(path, path.parent_path());
  }

  void ExtendLockToOtherMachines(const Path& path) override { AddLockFile(path); }

  uint64_t GetAvailableBytes(const Path& path) override {
    struct statvfs status {};
    CheckResult(statvfs(path.c_str(), &status), "get the free space of", path);
    // Some FUSE file systems report no size at all. Their writes still fail if they are full.
    return status.f_blocks == 0 ? kUnknownAvailableBytes : status.f_bavail * status.f_frsize;
  }

  void CheckFileFits(const Path& path, uint64_t size_bytes) override {
    if (size_bytes <= GetAvailableBytes(path.parent_path())) return;
    throw Error("cannot write {}: {}", path.string(), std::generic_category().message(ENOSPC));
  }
};

}  // namespace

FileSystem& GetPosixFileSystem() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace farpipe
