#pragma once

#include <string>
#include <vector>

namespace farpipe {

// Returns the sorted paths that the glob `pattern` matches. Throws Error if there is none, or if a
// directory that might hold a match cannot be read.
std::vector<std::string> ExpandPattern(const std::string& pattern);

// Returns the paths that the directory part of `pattern` matches, whether or not they hold a match.
std::vector<std::string> ExpandPatternDirectory(const std::string& pattern);

}  // namespace farpipe
