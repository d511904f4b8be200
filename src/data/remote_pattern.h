#pragma once

#include <string>
#include <vector>

namespace farpipe {

// ExpandPattern for s3://BUCKET/PATTERN. It lists only the directories that can hold a match.
std::vector<std::string> ExpandRemotePattern(const std::string& pattern);

}  // namespace farpipe
