#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>

#include "kernels/function_ref.h"

namespace farpipe {

// Sets flush-to-zero and denormals-are-zero on this thread until destroyed. Every ParallelFor task
// runs under one; floating-point code outside tasks that reaches the state needs its own.
class ScopedFlushToZero {
 public:
  ScopedFlushToZero();
  ~ScopedFlushToZero();
  ScopedFlushToZero(const ScopedFlushToZero&) = delete;
  ScopedFlushToZero& operator=(const ScopedFlushToZero&) = delete;

 private:
  unsigned previous_mode_;
};

class JobScheduler;

// Fork-join parallelism, on threads of its own or on those of a JobScheduler. The caller is one of
// the `thread_count` threads, so a pool of 1 starts no thread, allocates nothing and may be shared
// freely.
class ThreadPool {
 public:
  explicit ThreadPool(int thread_count = 1);
  ~ThreadPool();

  int thread_count() const;
  // The most threads that ParallelFor would use now: 1 while the pool is busy.
  int GetAvailableThreadCount() const { return is_busy_ ? 1 : thread_count(); }
  // The CPU time of this pool's tasks on other threads, minus that of other pools' tasks on the
  // calling thread. Adding the calling thread's CPU time gives the job's.
  double GetBorrowedCpuSeconds() const { return borrowed_cpu_seconds_; }

  // Calls task(index) once for each index in [0, task_count), starting them in ascending order, and
  // returns when all have finished. Rethrows the exception of the lowest index that threw; later
  // tasks may then be skipped. A call made while the pool is busy (from a task, or from another
  // thread) runs inline.
  void ParallelFor(size_t task_count, FunctionRef<void(size_t)> task);

  // Calls task(begin, end) for consecutive ranges of `range_size` that cover [0, count). The ranges
  // do not depend on the thread count.
  void ParallelForRanges(size_t count, size_t range_size, FunctionRef<void(size_t, size_t)> task);

  // ParallelFor for a few large tasks. Each gets a pool of the same threads for its own loops.
  void ParallelForNested(size_t task_count, FunctionRef<void(size_t, ThreadPool&)> task);

  // Locks `mutex`, and runs the tasks of other jobs' loops while another job holds it.
  std::unique_lock<std::mutex> RunTasksUntilLocked(std::mutex& mutex);

 private:
  friend class JobScheduler;
  ThreadPool(JobScheduler& scheduler, int64_t priority);

  std::unique_ptr<JobScheduler> own_scheduler_;
  JobScheduler* scheduler_;  // Null for a pool of 1.
  int64_t priority_ = 0;
  std::atomic<bool> is_busy_ = false;
  std::atomic<double> borrowed_cpu_seconds_ = 0;
};

}  // namespace farpipe
