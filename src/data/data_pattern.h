#pragma once

#include <string>
#include <vector>

namespace farpipe {

// Returns the sorted paths that the glob `pattern` matches. Throws Error if there is none, or if a
// directory that might hold a match cannot be read. The pattern may be an s3:// URL.
//
// The component `**` matches any number of directories, and as the last one every file below them.
// Like `*`, it skips hidden names. It follows symbolic links, and visits each directory once.
std::vector<std::string> ExpandPattern(const std::string& pattern);
// Concatenates the results for each pattern.
std::vector<std::string> ExpandPatterns(const std::vector<std::string>& patterns);

// Returns `pattern` with the meaning that it had up to release 0.3.1, where `**` was `*`.
std::string GetLegacyPattern(std::string pattern);

// Returns the local paths that the directory part of `pattern` matches, with or without a match.
std::vector<std::string> ExpandPatternDirectory(const std::string& pattern);

}  // namespace farpipe
