#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace farpipe {

// Returns the number of CPUs in this process's affinity mask.
inline int CountAvailableCpus() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return CPU_COUNT(&cpus);
}

// Calls function(i) for each i in [0, count) on temporary threads, and rethrows an exception.
template <typename Function>
void RunInParallel(size_t count, int thread_count, const Function& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads(std::min<size_t>(count, thread_count));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (size_t i = next_index++; i < count; i = next_index++) function(i);
    });
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace farpipe
