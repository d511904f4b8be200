#include "base/memory_size.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// A missing file, or one that says "max", sets no limit.
size_t ReadLeastLimitBytes(fs::path directory, const fs::path& group, const char* file_name) {
  size_t least_bytes = SIZE_MAX;
  for (const fs::path& component : group) {
    directory /= component.relative_path();
    size_t limit_bytes = 0;
    if (std::ifstream(directory / file_name) >> limit_bytes) {
      least_bytes = std::min(least_bytes, limit_bytes);
    }
  }
  return least_bytes;
}

}  // namespace

size_t ReadCgroupMemoryLimitBytes(const fs::path& root) {
  const fs::path mount = root / "sys/fs/cgroup";
  size_t limit_bytes = SIZE_MAX;
  std::ifstream file(root / "proc/self/cgroup");
  // A line is "ID:CONTROLLERS:GROUP". Version 2 names no controllers.
  for (std::string id, controllers, group; std::getline(file, id, ':') &&
                                           std::getline(file, controllers, ':') &&
                                           std::getline(file, group);) {
    if (controllers.empty()) {
      limit_bytes = std::min(limit_bytes, ReadLeastLimitBytes(mount, group, "memory.max"));
    } else if (controllers == "memory") {
      limit_bytes = std::min(limit_bytes,
                             ReadLeastLimitBytes(mount / "memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit_bytes;
}

size_t GetMemorySizeBytes() {
  const size_t physical_bytes =
      static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * static_cast<size_t>(sysconf(_SC_PAGESIZE));
  return std::min(physical_bytes, ReadCgroupMemoryLimitBytes());
}

}  // namespace farpipe
