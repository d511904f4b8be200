#include "archive/directory_owner.h"

#include <sys/stat.h>

#include <algorithm>
#include <mutex>

#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// No directory has this inode or this path.
constexpr const char* kUnknownIdentity = "0\ncopy\n";

// Returns the two lines of the file.
std::pair<std::string, std::string> ReadIdentity(const fs::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) throw FileError("stat", directory, errno);
  std::error_code ignored_error;
  return {fmt::format("{}\n", status.st_ino),
          fmt::format("{}\n", fs::canonical(directory, ignored_error).string())};
}

}  // namespace

bool IsCopiedDirectory(const fs::path& state_directory) {
  const std::optional<std::string> text =
      ReadTextIfPresent(GetPosixFileSystem(), state_directory / kArchiveOwnerName);
  if (!text || text->empty()) return false;
  const auto [inode, path] = ReadIdentity(state_directory);
  return !text->starts_with(inode) && !text->ends_with("\n" + path);
}

void CheckDirectoriesOwnArchive(const std::vector<fs::path>& state_directories,
                                const std::string& location) {
  const auto has_file = [](const fs::path& directory) {
    return GetPosixFileSystem().Exists(directory / kArchiveOwnerName);
  };
  const auto copy = std::ranges::find_if(state_directories, IsCopiedDirectory);
  const bool is_copy = copy != state_directories.end();
  if (!is_copy && std::ranges::any_of(state_directories, has_file)) return;
  throw IncompatibilityError(
      "{} {}, so its fork does not replace the original's run in the archive {}; give it its own "
      "checkpoint.archive. If the original is gone, put an empty file `{}` into each state "
      "directory",
      (is_copy ? *copy : state_directories.at(0)).string(),
      is_copy ? "is a copy" : "has not used this archive before, and may be a copy", location,
      kArchiveOwnerName);
}

bool InheritArchiveOwnership(const fs::path& state_directory, bool has_owning_peer) try {
  const fs::path file = state_directory / kArchiveOwnerName;
  if (has_owning_peer && !GetPosixFileSystem().Exists(file))
    RecordDirectoryIdentity(state_directory);
  return GetPosixFileSystem().Exists(file) && !IsCopiedDirectory(state_directory);
} catch (const Error&) {
  return false;  // The node reports a failed disk.
}

void PropagateCopyMark(const std::vector<fs::path>& state_directories) {
  FileSystem& file_system = GetPosixFileSystem();
  const auto copy = std::ranges::find_if(state_directories, IsCopiedDirectory);
  if (copy == state_directories.end()) return;
  for (const fs::path& directory : state_directories) {
    const fs::path file = directory / kArchiveOwnerName;
    if (!ReadTextIfPresent(file_system, file).value_or("").empty() &&
        !IsCopiedDirectory(directory)) {
      ReplaceTextFile(file_system, file, kUnknownIdentity);
    }
  }
}

void RecordDirectoryIdentity(const fs::path& state_directory) try {
  static std::mutex mutex;  // The archiver and InheritArchiveOwnership share the temporary file.
  const std::lock_guard lock(mutex);
  const auto [inode, path] = ReadIdentity(state_directory);
  const fs::path file = state_directory / kArchiveOwnerName;
  if (ReadTextIfPresent(GetPosixFileSystem(), file) == inode + path) return;
  ReplaceTextFile(GetPosixFileSystem(), file, inode + path);
} catch (const Error&) {
  // The node reports a failed disk, and the next start tries again.
}

}  // namespace farpipe
