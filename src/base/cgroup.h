#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace farpipe {

// Returns the directories whose limits apply to this process: its control group's and those of the
// ancestors, in version 2 and in `controller`'s hierarchy of version 1. Some may not exist. `root`
// is the directory that contains proc/ and sys/.
std::vector<std::filesystem::path> ListCgroupDirectories(const std::string& controller,
                                                         const std::filesystem::path& root);

// Returns the CPUs of the affinity mask, or the least CPU quota, rounded up, if that is less.
int CountUsableCpus(const std::filesystem::path& root = "/");

}  // namespace farpipe
