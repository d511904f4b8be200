#include "data/data_pattern.h"

#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <memory>

#include "base/error.h"

namespace farpipe {
namespace {

thread_local std::string directory_error;  // The callback of glob has no context parameter.

// Returns 1 if the error may hide a match. Only root can read the lost+found of a mount point.
int RecordDirectoryError(const char* directory, int error_number) {
  if (error_number == ENOENT || error_number == ENOTDIR ||
      std::strstr(directory, "/lost+found") != nullptr) {
    return 0;
  }
  directory_error = fmt::format("{}: {}", directory, std::strerror(error_number));
  return 1;
}

// The result is incomplete if this sets `directory_error`.
std::vector<std::string> MatchPaths(const std::filesystem::path& pattern) {
  // glob reports no error for a last component without wildcards.
  if (pattern.parent_path().string().find_first_of("*?[") != std::string::npos) {
    for (const std::string& directory : MatchPaths(pattern.parent_path())) {
      struct stat status {};
      const std::string entry = directory + "/.";
      if (stat(entry.c_str(), &status) != 0) RecordDirectoryError(directory.c_str(), errno);
    }
  }
  glob_t matches{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, globfree);
  if (glob(pattern.c_str(), GLOB_NOSORT, RecordDirectoryError, &matches) != 0) return {};
  return {matches.gl_pathv, matches.gl_pathv + matches.gl_pathc};
}

}  // namespace

std::vector<std::string> ExpandPattern(const std::string& pattern) {
  std::error_code error;
  if (std::filesystem::is_regular_file(pattern, error)) return {pattern};
  directory_error.clear();
  std::vector<std::string> paths = MatchPaths(pattern);
  if (!directory_error.empty()) {
    throw Error("the data pattern {} needs the unreadable directory {}", pattern, directory_error);
  }
  if (paths.empty()) {
    throw Error("no file matches the data pattern {}: {}", pattern,
                error ? error.message() : "Not a regular file");
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

std::vector<std::string> ExpandPatternDirectory(const std::string& pattern) {
  const std::filesystem::path directory = std::filesystem::path(pattern).parent_path();
  if (std::error_code ignored;
      directory.empty() || std::filesystem::is_directory(directory, ignored)) {
    return {directory};
  }
  return MatchPaths(directory);
}

}  // namespace farpipe
