#include "objects/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <ctime>
#include <random>
#include <system_error>

#include "base/permissions.h"
#include "base/text_file.h"

namespace farpipe {
namespace {

using Path = std::filesystem::path;

// An upload is written to KEY.NONCE.partial-upload, and then renamed.
constexpr std::string_view kUploadSuffix = ".partial-upload";

[[noreturn]] void ThrowSystemError(std::string_view operation, const Path& path) {
  const int error_number = errno;
  throw Error("cannot {} {}: {}", operation, path.string(),
              std::generic_category().message(error_number));
}

class Descriptor {
 public:
  Descriptor(const Path& path, int flags) : value_(open(path.c_str(), flags | O_CLOEXEC, 0666)) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (IsOpen()) close(value_);
  }

  bool IsOpen() const { return value_ >= 0; }
  int Get() const { return value_; }

 private:
  int value_;
};

void SyncDirectory(const Path& path) {
  const Descriptor directory(path, O_RDONLY | O_DIRECTORY);
  // Some network file systems sync every change of a directory, and refuse the call.
  if (!directory.IsOpen() || (fsync(directory.Get()) != 0 && errno != EINVAL)) {
    ThrowSystemError("sync the directory", path);
  }
}

std::string FormatVersion(const struct stat& status) {
  return fmt::format("{}-{}-{}.{}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(const Path& directory) : root_(absolute(directory)) {
    if (!root_.has_filename()) root_ = root_.parent_path();
  }

  void PutObject(const std::string& key, int64_t size_bytes, const ObjectSource& source) override {
    const Path path = GetPath(key);
    std::random_device random;
    const Path upload_path =
        fmt::format("{}.{:08x}{:08x}{}", path.string(), random(), random(), kUploadSuffix);
    const std::unique_ptr<Descriptor> file = CreateFile(upload_path, Path(key).parent_path());
    try {
      Bytes buffer;
      for (int64_t offset = 0; offset < size_bytes; offset += std::ssize(buffer)) {
        CheckIsNotCancelled();
        buffer.resize(std::min(kMaxSourceRangeBytes, size_bytes - offset));
        source(offset, buffer);
        if (WriteToDescriptor(file->Get(), AsText(buffer)) != buffer.size()) {
          ThrowSystemError("write", path);
        }
      }
      if (fsync(file->Get()) != 0) ThrowSystemError("sync", path);
      if (rename(upload_path.c_str(), path.c_str()) != 0) ThrowSystemError("finish writing", path);
    } catch (...) {
      unlink(upload_path.c_str());
      throw;
    }
    // Another process may have created an ancestor, and not yet synced it.
    for (Path child = path; child != root_; child = child.parent_path()) {
      SyncDirectory(child.parent_path());
    }
  }

  void ReadObjectVersion(const std::string& key, const std::string& version, int64_t offset,
                         std::span<uint8_t> buffer) override {
    const Path path = GetPath(key);
    const Descriptor file(path, O_RDONLY);
    if (!file.IsOpen()) {
      if (errno != ENOENT) ThrowSystemError("open", path);
      CheckRoot();
      throw ObjectMismatchError("cannot read {}: it does not exist", path.string());
    }
    struct stat status {};
    if (fstat(file.Get(), &status) != 0) ThrowSystemError("stat", path);
    if (!version.empty() && version != FormatVersion(status)) {
      throw ObjectMismatchError("cannot read {}: it has changed", path.string());
    }
    const int64_t end_offset = offset + std::ssize(buffer);
    while (!buffer.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(file.Get(), buffer.data(), buffer.size(), offset));
      if (count < 0) ThrowSystemError("read", path);
      if (count == 0) {
        throw ObjectMismatchError("cannot read {}: it has {} bytes, expected at least {}",
                                  path.string(), status.st_size, end_offset);
      }
      offset += count;
      buffer = buffer.subspan(count);
    }
  }

  std::optional<ObjectInfo> FindObject(const std::string& key) override {
    const std::optional<struct stat> status = FindStatus(GetPath(key));
    CheckRoot();
    if (!status || !S_ISREG(status->st_mode)) return std::nullopt;
    return ObjectInfo{key, status->st_size, FormatVersion(*status)};
  }

  std::vector<ObjectInfo> ListObjects(const std::string& prefix) override {
    std::vector<ObjectInfo> objects;
    VisitFiles("", prefix, [&](const std::string& key, const struct stat& status) {
      if (key.ends_with(kUploadSuffix)) return;
      objects.push_back({key, status.st_size, FormatVersion(status)});
    });
    CheckRoot();
    std::sort(objects.begin(), objects.end(),
              [](const ObjectInfo& left, const ObjectInfo& right) { return left.key < right.key; });
    return objects;
  }

  void DeleteObject(const std::string& key) override {
    Path path = GetPath(key);
    if (unlink(path.c_str()) != 0 && errno != ENOENT) ThrowSystemError("delete", path);
    // Removes the directories that have become empty.
    do {
      path = path.parent_path();
    } while (path != root_ && rmdir(path.c_str()) == 0);
    CheckRoot();
    // Deletions become durable in order, so no manifest outlives its objects after a power loss.
    const Descriptor directory(path, O_RDONLY | O_DIRECTORY);
    if (directory.IsOpen() && fsync(directory.Get()) != 0 && errno != EINVAL) {
      ThrowSystemError("sync the directory", path);
    }
  }

  void AbortUploads(const std::string& prefix, std::chrono::seconds min_age) override {
    VisitFiles("", prefix, [&](const std::string& key, const struct stat& status) {
      const int64_t age_seconds = std::max<int64_t>(0, std::time(nullptr) - status.st_mtime);
      if (key.ends_with(kUploadSuffix) && age_seconds >= min_age.count()) DeleteObject(key);
    });
  }

  void CancelRequests() override { is_cancelled_ = true; }

 private:
  using FileVisitor = std::function<void(const std::string& key, const struct stat& status)>;

  void CheckIsNotCancelled() const {
    if (is_cancelled_) throw Error("the requests to {} were cancelled", root_.string());
  }

  Path GetPath(const std::string& key) const {
    CheckIsNotCancelled();
    // Keys also come from stored manifests, and must not leave the directory.
    const std::string delimited_key = "/" + key + "/";
    for (const char* part : {"//", "/./", "/../"}) {
      if (delimited_key.find(part) != std::string::npos) {
        throw Error("object key '{}' in {} has an empty part, '.' or '..'", key, root_.string());
      }
    }
    return root_ / key;
  }

  static std::optional<struct stat> FindStatus(const Path& path) {
    struct stat status {};
    if (stat(path.c_str(), &status) == 0) return status;
    if (errno != ENOENT && errno != ENOTDIR) ThrowSystemError("stat", path);
    return std::nullopt;
  }

  // Returns whether the root exists. Throws if its absence indicates a volume that is not mounted.
  bool CheckRoot() {
    const bool had_root = has_seen_root_;
    if (const std::optional<struct stat> status = FindStatus(root_)) {
      if (!S_ISDIR(status->st_mode)) throw Error("{} is not a directory", root_.string());
      has_seen_root_ = true;
      return true;
    }
    if (had_root) {
      throw StoreUnavailableError("directory {} has disappeared; mount or create it again",
                                  root_.string());
    }
    if (std::error_code error; is_symlink(root_, error)) {
      throw StoreUnavailableError("{} is a link to a missing directory", root_.string());
    }
    const std::optional<struct stat> parent_status = FindStatus(root_.parent_path());
    if (!parent_status || !S_ISDIR(parent_status->st_mode)) {
      throw StoreUnavailableError("cannot use {}: directory {} does not exist; mount or create it",
                                  root_.string(), root_.parent_path().string());
    }
    return false;
  }

  void CreateRoot() {
    if (CheckRoot()) return;
    if (mkdir(root_.c_str(), 0777) == 0) {
      DenyOtherUsers(root_);
    } else if (errno != EEXIST) {
      ThrowSystemError("create the directory", root_);
    }
    SyncDirectory(root_.parent_path());
  }

  std::unique_ptr<Descriptor> CreateFile(const Path& path, const Path& relative_directory) {
    constexpr int kMaxAttemptCount = 100;
    for (int attempt_count = 1;; ++attempt_count) {
      CreateRoot();
      Path directory = root_;
      for (const Path& name : relative_directory) {
        directory /= name;
        if (mkdir(directory.c_str(), 0777) != 0 && errno != EEXIST && errno != ENOENT) {
          ThrowSystemError("create the directory", directory);
        }
      }
      auto file = std::make_unique<Descriptor>(path, O_WRONLY | O_CREAT | O_EXCL);
      if (file->IsOpen()) return file;
      // A concurrent DeleteObject removes empty directories.
      if (errno != ENOENT || attempt_count == kMaxAttemptCount) ThrowSystemError("create", path);
    }
  }

  // `directory_key` is empty or ends with '/'. Skips what is deleted meanwhile.
  void VisitFiles(const std::string& directory_key, const std::string& prefix,
                  const FileVisitor& visit) const {
    CheckIsNotCancelled();
    const Path directory = root_ / directory_key;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string key = directory_key + entry->path().filename().string();
      if (key == "lost+found") continue;
      if (!key.starts_with(prefix) && !prefix.starts_with(key + "/")) continue;
      const std::optional<struct stat> status = FindStatus(entry->path());
      if (!status) continue;
      if (S_ISDIR(status->st_mode)) VisitFiles(key + "/", prefix, visit);
      if (S_ISREG(status->st_mode) && key.starts_with(prefix)) visit(key, *status);
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      throw Error("cannot list {}: {}", directory.string(), error.message());
    }
  }

  Path root_;
  std::atomic<bool> has_seen_root_ = false;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace

std::unique_ptr<ObjectStore> OpenDirectoryStore(const Path& directory) {
  return std::make_unique<DirectoryStore>(directory);
}

}  // namespace farpipe
