#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "kernels/thread_pool.h"

namespace farpipe {

// Runs up to `max_concurrency` jobs at once, and divides the remaining threads among them.
class NestedPool {
 public:
  NestedPool(int thread_count, size_t max_concurrency);

  // Like ThreadPool::ParallelFor; each job also receives a pool that no other job is using.
  void ParallelFor(size_t job_count, FunctionRef<void(size_t, ThreadPool&)> job);

 private:
  ThreadPool outer_pool_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<ThreadPool>> idle_pools_;
};

}  // namespace farpipe
