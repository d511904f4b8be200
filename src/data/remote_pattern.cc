#include "data/remote_pattern.h"

#include <fnmatch.h>

#include <set>

#include "data/remote_buckets.h"

namespace farpipe {
namespace {

bool HasWildcard(const std::string& text) {
  return text.find_first_of("*?[\\") != std::string::npos;
}

// Returns the last part of a key, or of a directory's prefix.
std::string GetName(std::string key) {
  if (key.ends_with('/')) key.pop_back();
  return key.substr(key.rfind('/') + 1);
}

// `directory_url` ends with '/'.
void AddMatches(const std::string& directory_url, const std::string& pattern,
                std::set<std::string>& urls) {
  const size_t slash_index = pattern.find('/');
  const bool is_last = slash_index == std::string::npos;
  const std::string component = pattern.substr(0, slash_index);
  const std::string rest = is_last ? "*" : pattern.substr(slash_index + 1);
  if (!is_last && !HasWildcard(component)) {
    return AddMatches(directory_url + component + "/", rest, urls);
  }
  const auto matches = [&](const std::string& name) {
    return !name.empty() && name != "." && name != ".." &&
           fnmatch(component.c_str(), name.c_str(), FNM_PERIOD) == 0;
  };
  const auto listing = ListRemoteDirectory(directory_url, /*needs_refresh=*/true);
  const bool is_any_depth = component == "**";
  if (is_last && !is_any_depth) {
    for (const ObjectInfo& object : listing->objects) {
      if (matches(GetName(object.key))) urls.insert(directory_url + GetName(object.key));
    }
    return;
  }
  if (is_any_depth) AddMatches(directory_url, rest, urls);
  for (const std::string& prefix : listing->subdirectories) {
    if (!matches(GetName(prefix))) continue;
    AddMatches(directory_url + GetName(prefix) + "/", is_any_depth ? pattern : rest, urls);
  }
}

}  // namespace

std::vector<std::string> ExpandRemotePattern(const std::string& pattern) {
  const S3Url url = ParseS3Url(pattern, pattern);
  // As in a directory, a file's own name takes precedence over its meaning as a pattern.
  const std::string directory_url = pattern.substr(0, pattern.rfind('/'));
  if (!url.key.empty() && directory_url.find('*') == std::string::npos) {
    ListRemoteDirectory(directory_url, /*needs_refresh=*/true);
    if (FindRemoteObject(pattern)) return {pattern};
  }
  std::set<std::string> urls;
  AddMatches(fmt::format("{}{}/", kS3Scheme, url.bucket), url.key, urls);
  if (urls.empty()) throw Error("no object matches the data pattern {}", pattern);
  return {urls.begin(), urls.end()};
}

}  // namespace farpipe
