#include "data/data_pattern.h"

#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <functional>
#include <memory>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/url_check.h"
#include "data/remote_pattern.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAnyDepth = "**";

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
std::vector<std::string> MatchFixedDepth(const fs::path& pattern) {
  // glob reports no error for a last component without wildcards.
  if (pattern.parent_path().string().find_first_of("*?[") != std::string::npos) {
    for (const std::string& directory : MatchFixedDepth(pattern.parent_path())) {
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

std::string EscapePath(const std::string& path) {
  std::string pattern;
  for (const char character : path) {
    if (std::strchr("*?[\\", character) != nullptr) pattern += '\\';
    pattern += character;
  }
  return pattern;
}

// Returns `roots` and the directories below them. A directory with several paths gets one with the
// fewest symbolic links, so that a link such as `latest` does not change the order of the files.
std::vector<std::string> ListDirectoryTrees(const std::vector<std::string>& roots) {
  std::set<std::pair<int, std::string>> pending;  // By the number of links.
  for (const std::string& root : roots) pending.emplace(0, root);
  std::set<std::pair<dev_t, ino_t>> visited;
  std::vector<std::string> directories;
  while (!pending.empty()) {
    const auto [link_count, path] = pending.extract(pending.begin()).value();
    struct stat status {};
    if (stat(path.empty() ? "." : path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
        !visited.emplace(status.st_dev, status.st_ino).second) {
      continue;
    }
    directories.push_back(path);
    for (const std::string& entry : MatchFixedDepth(fs::path(EscapePath(path)) / "*")) {
      std::error_code ignored;
      pending.emplace(link_count + (fs::is_symlink(entry, ignored) ? 1 : 0), entry);
    }
  }
  return directories;
}

// As MatchFixedDepth. A final `**` matches the directories themselves.
std::vector<std::string> MatchPaths(const fs::path& pattern) {
  const auto wildcard = std::ranges::find(pattern, fs::path(kAnyDepth));
  if (wildcard == pattern.end()) return MatchFixedDepth(pattern);
  const fs::path prefix = std::accumulate(pattern.begin(), wildcard, fs::path(), std::divides());
  const fs::path suffix =
      std::accumulate(std::next(wildcard), pattern.end(), fs::path(), std::divides());
  std::vector<std::string> directories =
      ListDirectoryTrees(prefix.empty() ? std::vector<std::string>{""} : MatchFixedDepth(prefix));
  if (suffix.empty()) return directories;
  std::set<std::string> paths;
  for (const std::string& directory : directories) {
    std::ranges::move(MatchPaths(EscapePath(directory) / suffix),
                      std::inserter(paths, paths.end()));
  }
  return {paths.begin(), paths.end()};
}

// Appends the component that a final `**` implies.
fs::path CompletePattern(const fs::path& pattern) {
  return pattern.filename() == kAnyDepth ? pattern / "*" : pattern;
}

}  // namespace

std::vector<std::string> ExpandPattern(const std::string& pattern) {
  if (IsS3Url(pattern)) return ExpandRemotePattern(pattern);
  std::error_code error;
  if (std::filesystem::is_regular_file(pattern, error)) return {pattern};
  directory_error.clear();
  const fs::path components = CompletePattern(pattern);
  std::vector<std::string> paths = MatchPaths(components);
  if (std::ranges::count(components, fs::path(kAnyDepth)) > 0) {
    std::erase_if(paths, [](const std::string& path) {
      std::error_code ignored;
      return fs::is_directory(path, ignored);
    });
  }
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

std::vector<std::string> ExpandPatterns(const std::vector<std::string>& patterns) {
  std::vector<std::string> paths;
  for (const std::string& pattern : patterns) {
    std::ranges::move(ExpandPattern(pattern), std::back_inserter(paths));
  }
  return paths;
}

std::string GetLegacyPattern(std::string pattern) {
  if (IsS3Url(pattern)) return pattern;
  for (size_t index = pattern.find(kAnyDepth); index != std::string::npos;
       index = pattern.find(kAnyDepth, index + 1)) {
    if (index == 0 || pattern[index - 1] != '\\') pattern.erase(index, 1);
  }
  return pattern;
}

std::vector<std::string> ExpandPatternDirectory(const std::string& pattern) {
  if (IsS3Url(pattern)) return {};
  const fs::path directory = CompletePattern(pattern).parent_path();
  if (std::error_code ignored;
      directory.empty() || std::filesystem::is_directory(directory, ignored)) {
    return {directory};
  }
  return MatchPaths(directory);
}

}  // namespace farpipe
