#include "archive/directory_owner.h"

#include <sys/stat.h>

#include "store/files.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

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
  if (!text) return false;
  const auto [inode, path] = ReadIdentity(state_directory);
  return !text->starts_with(inode) && !text->ends_with("\n" + path);
}

void RecordDirectoryIdentity(const fs::path& state_directory) try {
  const auto [inode, path] = ReadIdentity(state_directory);
  const fs::path file = state_directory / kArchiveOwnerName;
  if (ReadTextIfPresent(GetPosixFileSystem(), file) == inode + path) return;
  ReplaceTextFile(GetPosixFileSystem(), file, inode + path);
} catch (const Error&) {
  // The node reports a failed disk, and the next start tries again.
}

}  // namespace farpipe
