#pragma once

#include <sched.h>

namespace farpipe {

// Returns the number of CPUs in this process's affinity mask.
inline int CountAvailableCpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

}  // namespace farpipe
