#pragma once

#include <cerrno>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "base/bytes.h"

namespace farpipe {

inline constexpr size_t kPageBytes = 4096;
// A write of at least this size, from an address that equals its file offset modulo kPageBytes,
// bypasses the page cache. That takes a tenth of the CPU time (journal/store.md).
inline constexpr size_t kMinDirectWriteBytes = size_t{1} << 20;

// A failed system call.
class FileError : public Error {
 public:
  FileError(std::string_view operation, const std::filesystem::path& path, int error_number)
      : Error("cannot {} {}: {}", operation, path.string(),
              std::generic_category().message(error_number)),
        error_number_(error_number) {}
  int error_number() const { return error_number_; }
  // A bad sector or a failed checksum, as opposed to missing permissions or resources.
  bool IsMediaError() const {
    return error_number_ == EIO || error_number_ == EBADMSG || error_number_ == EUCLEAN;
  }

 private:
  int error_number_;
};

// An open file. Every method throws Error, naming the path and the cause, on failure.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t GetSize() = 0;
  // Returns the number of bytes read, which is less than `output.size()` only at the end of file.
  virtual size_t Read(uint64_t offset, std::span<uint8_t> output) = 0;
  // After a failure, any prefix of `bytes` may have been written.
  virtual void Write(uint64_t offset, ByteSpan bytes) = 0;
  virtual void Truncate(uint64_t size_bytes) = 0;
  // Makes the content durable, but not the directory entry. After a failure, the writes since the
  // last Sync may stay readable and yet never become durable, unless they are repeated.
  virtual void Sync() = 0;
};

// Another process holds the lock of a directory. The disk works, so this is no disk failure.
class DirectoryInUseError : public Error {
 public:
  explicit DirectoryInUseError(const std::filesystem::path& path)
      : Error("directory {} is in use by another process", path.string()) {}
};

// Releases the lock on destruction.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

enum class OpenMode : uint8_t {
  kRead,
  kWrite,  // Also permits reading. Creates a missing file, and keeps an existing one's content.
};

// The file operations of a state directory, with POSIX durability: a change to a directory may be
// lost until SyncDirectory returns. Every method throws Error on failure.
class FileSystem {
 public:
  using Path = std::filesystem::path;

  virtual ~FileSystem() = default;

  virtual bool Exists(const Path& path) = 0;
  virtual std::unique_ptr<File> OpenFile(const Path& path, OpenMode mode) = 0;
  // Atomically replaces `target`.
  virtual void RenameFile(const Path& source, const Path& target) = 0;
  // Gives a file that is never modified in place the further name `target`, which must not exist.
  virtual void LinkFile(const Path& source, const Path& target) = 0;
  // Also removes an empty directory. A missing file is not an error.
  virtual void RemoveFile(const Path& path) = 0;

  // An existing directory is not an error. The parent must exist.
  virtual void CreateDirectory(const Path& path) = 0;
  // Denies a directory to users outside its owner and group, as far as permissions can.
  virtual void RestrictDirectory(const Path& /*path*/) {}
  // Returns the sorted names of the entries; none if the directory is missing.
  virtual std::vector<std::string> ListDirectory(const Path& path) = 0;
  virtual void SyncDirectory(const Path& path) = 0;
  // Throws DirectoryInUseError at once if another process holds the lock. Writes nothing.
  virtual std::unique_ptr<DirectoryLock> LockDirectory(const Path& path) = 0;
  // The same for a directory that has no lock file of its own, and uses that of its parent.
  virtual std::unique_ptr<DirectoryLock> LockSubdirectory(const Path& path) {
    return LockDirectory(path);
  }
  // A lock excludes other machines only if the directory has a lock file. If this process holds the
  // lock without one, this creates it where the disk permits. Throws DirectoryInUseError.
  virtual void ExtendLockToOtherMachines(const Path& /*path*/) {}
  virtual uint64_t GetAvailableBytes(const Path& path) = 0;
  // Throws the error of a write to a full disk if a new file of `size_bytes` cannot fit at `path`.
  // It reserves nothing, so the writes can still fail.
  virtual void CheckFileFits(const Path& /*path*/, uint64_t /*size_bytes*/) {}
};

// The operating system's file system. Thread-safe.
FileSystem& GetPosixFileSystem();

}  // namespace farpipe
