#include "base/cgroup.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

#include "base/cpu_count.h"

namespace farpipe {

namespace fs = std::filesystem;

std::vector<fs::path> ListCgroupDirectories(const std::string& controller, const fs::path& root) {
  std::vector<fs::path> directories;
  std::ifstream file(root / "proc/self/cgroup");
  // A line is "ID:CONTROLLERS:GROUP". Version 2 names no controllers.
  for (std::string id, controllers, group; std::getline(file, id, ':') &&
                                           std::getline(file, controllers, ':') &&
                                           std::getline(file, group);) {
    if (!controllers.empty() &&
        fmt::format(",{},", controllers).find("," + controller + ",") == std::string::npos) {
      continue;
    }
    fs::path directory = root / "sys/fs/cgroup" / (controllers.empty() ? "" : controller);
    for (const fs::path& component : fs::path(group)) {
      directories.push_back(directory /= component.relative_path());
    }
  }
  return directories;
}

int CountUsableCpus(const fs::path& root) {
  int64_t count = CountAvailableCpus();
  for (const fs::path& directory : ListCgroupDirectories("cpu", root)) {
    // Without a limit, the quota is "max" or -1.
    int64_t quota_us = 0;
    int64_t period_us = 0;
    std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
    if (quota_us > 0 && period_us > 0) count = std::min(count, (quota_us - 1) / period_us + 1);
  }
  return static_cast<int>(count);
}

}  // namespace farpipe
