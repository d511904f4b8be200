#include "base/memory_size.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

#include "base/cgroup.h"

namespace farpipe {

size_t ReadCgroupMemoryLimitBytes(const std::filesystem::path& root) {
  size_t least_bytes = SIZE_MAX;
  for (const std::filesystem::path& directory : ListCgroupDirectories("memory", root)) {
    // Above memory.high the kernel throttles the process until it stalls. A missing file, or one
    // that says "max", sets no limit.
    for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      size_t limit_bytes = 0;
      if (std::ifstream(directory / file_name) >> limit_bytes) {
        least_bytes = std::min(least_bytes, limit_bytes);
      }
    }
  }
  return least_bytes;
}

size_t GetMemorySizeBytes() {
  const size_t physical_bytes =
      static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * static_cast<size_t>(sysconf(_SC_PAGESIZE));
  rlimit data_limit{};
  getrlimit(RLIMIT_DATA, &data_limit);
  return std::min({physical_bytes, ReadCgroupMemoryLimitBytes(), size_t{data_limit.rlim_cur}});
}

}  // namespace farpipe
