#pragma once

#include <cstddef>
#include <filesystem>

namespace farpipe {

// Returns the least memory limit of this process's control group (version 1 or 2) and its
// ancestors, or SIZE_MAX if there is none. `root` is the directory that contains proc/ and sys/.
size_t ReadCgroupMemoryLimitBytes(const std::filesystem::path& root = "/");

// Returns the memory that this process may use: the machine's, or its control group's if less.
size_t GetMemorySizeBytes();

}  // namespace farpipe
