#pragma once

#include <sched.h>

#include <algorithm>
#include <vector>

namespace farpipe {

// Returns the CPUs in the affinity mask of `process`, in ascending order; 0 is the calling thread.
inline std::vector<int> ListAvailableCpus(pid_t process = 0) {
  cpu_set_t mask{};
  sched_getaffinity(process, sizeof(mask), &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

// Returns 1 if the mask cannot be read.
inline int CountAvailableCpus(pid_t process = 0) {
  return std::max(static_cast<int>(ListAvailableCpus(process).size()), 1);
}

}  // namespace farpipe
