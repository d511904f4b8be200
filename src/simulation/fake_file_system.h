#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/seeded_random.h"
#include "store/file_system.h"

namespace farpipe {

enum class FileOperation : uint8_t {
  kInspect,  // Exists, ListDirectory, LockDirectory, GetAvailableBytes, or opening an existing
             // file.
  kRead,
  kCreate,  // Of a file or a directory.
  kWrite,
  kTruncate,
  kSync,
  kRename,
  kRemove,
  kSyncDirectory,
};

// Thrown from a fault hook to abandon the caller, as the death of its process does. It is not an
// Error, so no clean-up code runs.
struct SimulatedCrash {};

// An in-memory file system that keeps only what POSIX promises across a power loss. Paths are
// absolute. Not thread-safe.
class FakeFileSystem : public FileSystem {
 public:
  // Runs before every operation, and fails it by throwing Error or SimulatedCrash. A failed write
  // stores a prefix. A sync that fails with Error marks its pages clean, as Linux does.
  using FaultHook = std::function<void(FileOperation, const Path&)>;

  explicit FakeFileSystem(uint64_t seed = 0);

  bool Exists(const Path& path) override;
  std::unique_ptr<File> OpenFile(const Path& path, OpenMode mode) override;
  void RenameFile(const Path& source, const Path& target) override;
  void LinkFile(const Path& source, const Path& target) override;
  void RemoveFile(const Path& path) override;
  void CreateDirectory(const Path& path) override;
  std::vector<std::string> ListDirectory(const Path& path) override;
  void SyncDirectory(const Path& path) override;
  std::unique_ptr<DirectoryLock> LockDirectory(const Path& path) override;
  uint64_t GetAvailableBytes(const Path& path) override;

  void SetFaultHook(FaultHook hook) { fault_hook_ = std::move(hook); }
  // A write that takes the total size of the files beyond `capacity_bytes` fails with ENOSPC.
  void SetCapacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  uint64_t GetUsedBytes() const;
  // Totals over all files.
  uint64_t GetReadBytes() const { return read_bytes_; }
  uint64_t GetWrittenBytes() const { return written_bytes_; }

  // Each unsynced sector, file size and directory entry survives or reverts, at random.
  void LosePower();
  // The content that survives any power loss, or null if the file may be lost.
  const Bytes* FindDurableContent(const Path& path) const;
  // Whether the file survives any power loss with its current content.
  bool IsDurable(const Path& path) const;

  // These bypass the fault hook and the capacity, and their changes are durable.
  using Image = std::map<std::string, Bytes>;  // The content of each file, by path.
  Image GetImage() const;
  void RestoreImage(const Image& image);
  void SetFileContent(const Path& path, Bytes content);

 private:
  struct Inode;
  class FakeFile;
  using InodePtr = std::shared_ptr<Inode>;

  void RunFaultHook(FileOperation operation, const Path& path) const;
  InodePtr FindInode(const Path& path) const;
  Inode& GetParent(const Path& path) const;
  void RevertInode(Inode& inode, double survival_probability);

  SeededRandom random_;
  InodePtr root_;
  FaultHook fault_hook_;
  uint64_t capacity_bytes_ = uint64_t{1} << 40;
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  std::map<std::string, std::weak_ptr<void>> locks_;
};

}  // namespace farpipe
