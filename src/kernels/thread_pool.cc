#include "kernels/thread_pool.h"

#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "kernels/job_scheduler.h"

namespace farpipe {
namespace {

constexpr unsigned kFlushToZeroBits = _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON;

}  // namespace

ScopedFlushToZero::ScopedFlushToZero() : previous_mode_(_mm_getcsr()) {
  if ((~previous_mode_ & kFlushToZeroBits) != 0) _mm_setcsr(previous_mode_ | kFlushToZeroBits);
}

ScopedFlushToZero::~ScopedFlushToZero() {
  if ((~previous_mode_ & kFlushToZeroBits) != 0) _mm_setcsr(previous_mode_);
}

ThreadPool::ThreadPool(int thread_count)
    : own_scheduler_(thread_count == 1 ? nullptr : std::make_unique<JobScheduler>(thread_count)),
      scheduler_(own_scheduler_.get()) {}

ThreadPool::ThreadPool(JobScheduler& scheduler, int64_t priority)
    : scheduler_(scheduler.thread_count() == 1 ? nullptr : &scheduler), priority_(priority) {}

ThreadPool::~ThreadPool() = default;

int ThreadPool::thread_count() const {
  return scheduler_ == nullptr ? 1 : scheduler_->thread_count();
}

void ThreadPool::ParallelFor(size_t task_count, FunctionRef<void(size_t)> task) {
  const ScopedFlushToZero flush_to_zero;
  if (task_count > 1 && scheduler_ != nullptr && !is_busy_.exchange(true)) {
    const std::exception_ptr error = scheduler_->RunLoop(*this, task_count, task);
    is_busy_ = false;
    if (error) std::rethrow_exception(error);
  } else {
    for (size_t index = 0; index < task_count; ++index) task(index);
  }
}

void ThreadPool::ParallelForNested(size_t task_count, FunctionRef<void(size_t, ThreadPool&)> task) {
  ParallelFor(task_count, [&](size_t index) {
    if (scheduler_ == nullptr) return task(index, *this);
    ThreadPool nested(*scheduler_, priority_);
    task(index, nested);
    borrowed_cpu_seconds_ += nested.borrowed_cpu_seconds_;
  });
}

std::unique_lock<std::mutex> ThreadPool::RunTasksUntilLocked(std::mutex& mutex) {
  if (scheduler_ == nullptr) return std::unique_lock(mutex);
  // The holder may belong to another scheduler, so nothing notifies this thread of the release.
  constexpr std::chrono::microseconds kPollInterval(50);
  const ScopedFlushToZero flush_to_zero;
  std::unique_lock lock(mutex, std::defer_lock);
  while (!lock.try_lock()) {
    if (!scheduler_->RunNextTask(this, nullptr)) std::this_thread::sleep_for(kPollInterval);
  }
  return lock;
}

void ThreadPool::ParallelForRanges(size_t count, size_t range_size,
                                   FunctionRef<void(size_t, size_t)> task) {
  ParallelFor((count + range_size - 1) / range_size, [&](size_t index) {
    task(index * range_size, std::min(count, (index + 1) * range_size));
  });
}

}  // namespace farpipe
