#include "trainer/nested_pool.h"

#include <algorithm>

namespace farpipe {

NestedPool::NestedPool(int thread_count, size_t max_concurrency)
    : outer_pool_(static_cast<int>(std::clamp<size_t>(max_concurrency, 1, thread_count))) {
  const int concurrency = outer_pool_.thread_count();
  for (int index = 0; index < concurrency; ++index) {
    idle_pools_.push_back(std::make_unique<ThreadPool>((thread_count + index) / concurrency));
  }
}

void NestedPool::ParallelFor(size_t job_count, FunctionRef<void(size_t, ThreadPool&)> job) {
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
    job(index, *pool);
  });
}

}  // namespace farpipe
