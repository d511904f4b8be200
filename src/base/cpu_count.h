#pragma once

#include <sched.h>

#include <vector>

namespace farpipe {

// Returns the number of CPUs in the affinity mask of `process`; 0 is the caller.
inline int CountAvailableCpus(pid_t process = 0) {
  cpu_set_t cpus;
  return sched_getaffinity(process, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

// Returns the CPUs in the calling thread's affinity mask, in ascending order.
inline std::vector<int> ListAvailableCpus() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof(mask), &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace farpipe
