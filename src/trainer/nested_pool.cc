#include "trainer/nested_pool.h"

#include <algorithm>

#include "kernels/matrix.h"

namespace farpipe {

NestedPool::NestedPool(int thread_count, size_t max_concurrency)
    : thread_count_(thread_count), max_concurrency_(std::max<size_t>(max_concurrency, 1)) {}

void NestedPool::ParallelFor(size_t job_count, FunctionRef<void(size_t, ThreadPool&)> job) {
  for (size_t first_job = 0; first_job < job_count;) {
    const size_t remaining_count = job_count - first_job;
    const size_t group_size =
        DivideRoundingUp(thread_count_, std::min(remaining_count, max_concurrency_));
    const size_t group_count = thread_count_ / group_size;
    const size_t count = remaining_count - remaining_count % group_count;
    partitions_.try_emplace(group_count, thread_count_, group_count)
        .first->second.RunJobs(first_job, count, job);
    first_job += count;
  }
}

NestedPool::Partition::Partition(int thread_count, int group_count) : outer_pool_(group_count) {
  for (int group = 0; group < group_count; ++group) {
    idle_pools_.push_back(std::make_unique<ThreadPool>((thread_count + group) / group_count));
  }
}

void NestedPool::Partition::RunJobs(size_t first_job, size_t job_count,
                                    FunctionRef<void(size_t, ThreadPool&)> job) {
  const auto release_pool = [this](ThreadPool* pool) {
    const std::lock_guard lock(mutex_);
    idle_pools_.emplace_back(pool);
  };
  outer_pool_.ParallelFor(job_count, [&](size_t index) {
    std::unique_lock lock(mutex_);
    const std::unique_ptr<ThreadPool, decltype(release_pool)> pool(idle_pools_.back().release(),
                                                                   release_pool);
    idle_pools_.pop_back();
    lock.unlock();
    job(first_job + index, *pool);
  });
}

}  // namespace farpipe
