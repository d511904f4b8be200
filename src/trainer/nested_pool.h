#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "kernels/thread_pool.h"

namespace farpipe {

// Runs jobs of equal length on all threads. Each job gets one thread while there are enough jobs,
// which is the most efficient; the jobs that would leave threads idle get several threads each.
class NestedPool {
 public:
  // At most `max_concurrency` jobs run at once.
  NestedPool(int thread_count, size_t max_concurrency);

  // Like ThreadPool::ParallelFor; each job also receives a pool that no other job is using.
  void ParallelFor(size_t job_count, FunctionRef<void(size_t, ThreadPool&)> job);

 private:
  // The threads, divided into `group_count` pools.
  class Partition {
   public:
    Partition(int thread_count, int group_count);
    void RunJobs(size_t first_job, size_t job_count, FunctionRef<void(size_t, ThreadPool&)> job);

   private:
    ThreadPool outer_pool_;
    std::mutex mutex_;
    std::vector<std::unique_ptr<ThreadPool>> idle_pools_;
  };

  size_t thread_count_;
  size_t max_concurrency_;
  std::map<size_t, Partition> partitions_;  // By group count.
};

}  // namespace farpipe
