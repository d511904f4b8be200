#include "kernels/thread_pool.h"

#include <immintrin.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <mutex>
#include <thread>
#include <vector>

#include "base/error.h"

namespace farpipe {
namespace {

constexpr unsigned kFlushToZeroBits = _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON;

// About 50 microseconds: longer than the gap between consecutive kernels, and short enough not to
// waste an oversubscribed machine.
constexpr int kSpinCount = 2048;

// Returns the first observed value that differs from `previous`.
int WaitForChange(const std::atomic<int>& value, int previous) {
  for (int spin = 0; spin < kSpinCount && value.load() == previous; ++spin) _mm_pause();
  value.wait(previous);
  return value.load();
}

}  // namespace

ScopedFlushToZero::ScopedFlushToZero() : previous_mode_(_mm_getcsr()) {
  if ((~previous_mode_ & kFlushToZeroBits) != 0) _mm_setcsr(previous_mode_ | kFlushToZeroBits);
}

ScopedFlushToZero::~ScopedFlushToZero() {
  if ((~previous_mode_ & kFlushToZeroBits) != 0) _mm_setcsr(previous_mode_);
}

// The caller waits only for workers that have joined the job, so a descheduled worker that has not
// taken a task delays nothing.
class ThreadPool::Workers {
 public:
  explicit Workers(int count) {
    for (int i = 0; i < count; ++i) threads_.emplace_back([this] { ServeJobs(); });
  }

  ~Workers() {
    stopping_ = true;
    ++generation_;
    generation_.notify_all();
  }

  bool is_busy() const { return busy_; }

  // Returns false, without running anything, if another job is in progress.
  bool TryRun(size_t task_count, FunctionRef<void(size_t)> task) {
    if (busy_.exchange(true)) return false;
    Job job{task_count, task};
    job_ = &job;
    ++generation_;
    generation_.notify_all();
    RunTasks(job);
    job_ = nullptr;
    for (int count = joined_count_; count != 0;) count = WaitForChange(joined_count_, count);
    busy_ = false;
    if (job.error) std::rethrow_exception(job.error);
    return true;
  }

 private:
  struct Job {
    size_t task_count;
    FunctionRef<void(size_t)> task;
    std::atomic<size_t> next_index = 0;
    std::mutex error_mutex;
    std::exception_ptr error;
    size_t error_index = task_count;
  };

  static void RunTasks(Job& job) {
    for (size_t index = job.next_index++; index < job.task_count; index = job.next_index++) {
      try {
        job.task(index);
      } catch (...) {
        const std::lock_guard lock(job.error_mutex);
        if (index < job.error_index) job.error = std::current_exception();
        job.error_index = std::min(job.error_index, index);
        job.next_index = job.task_count;
      }
    }
  }

  void ServeJobs() {
    const ScopedFlushToZero flush_to_zero;
    for (int generation = 0;;) {
      generation = WaitForChange(generation_, generation);
      if (stopping_) return;
      ++joined_count_;
      if (Job* job = job_) RunTasks(*job);
      if (--joined_count_ == 0) joined_count_.notify_one();
    }
  }

  alignas(64) std::atomic<int> generation_ = 0;
  std::atomic<Job*> job_ = nullptr;
  std::atomic<bool> stopping_ = false;
  alignas(64) std::atomic<int> joined_count_ = 0;
  alignas(64) std::atomic<bool> busy_ = false;
  std::vector<std::jthread> threads_;
};

ThreadPool::ThreadPool(int thread_count) : thread_count_(thread_count) {
  if (thread_count < 1) throw Error("thread count must be at least 1, got {}", thread_count);
  if (thread_count > 1) workers_ = std::make_unique<Workers>(thread_count - 1);
}

ThreadPool::~ThreadPool() = default;

int ThreadPool::GetAvailableThreadCount() const {
  return workers_ && workers_->is_busy() ? 1 : thread_count_;
}

void ThreadPool::ParallelFor(size_t task_count, FunctionRef<void(size_t)> task) {
  const ScopedFlushToZero flush_to_zero;
  if (task_count > 1 && workers_ && workers_->TryRun(task_count, task)) return;
  for (size_t index = 0; index < task_count; ++index) task(index);
}

void ThreadPool::ParallelForRanges(size_t count, size_t range_size,
                                   FunctionRef<void(size_t, size_t)> task) {
  ParallelFor((count + range_size - 1) / range_size, [&](size_t index) {
    task(index * range_size, std::min(count, (index + 1) * range_size));
  });
}

}  // namespace farpipe
