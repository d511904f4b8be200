#pragma once

#include <sched.h>

namespace farpipe {

// Returns the number of CPUs in the affinity mask of `process`; 0 is the caller.
inline int CountAvailableCpus(pid_t process = 0) {
  cpu_set_t cpus;
  return sched_getaffinity(process, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

}  // namespace farpipe
