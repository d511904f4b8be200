#include "kernels/job_scheduler.h"

#include <immintrin.h>

#include <algorithm>
#include <exception>

#include "base/cpu_time.h"
#include "base/error.h"

namespace farpipe {
namespace {

// About 50 microseconds: longer than the gap between consecutive kernels, and short enough not to
// waste an oversubscribed machine.
constexpr int kSpinCount = 2048;

void WaitForChange(const std::atomic<int>& value, int previous) {
  for (int spin = 0; spin < kSpinCount && value.load() == previous; ++spin) _mm_pause();
  value.wait(previous);
}

// Keeps the exception of the lowest index. Thread-safe.
class FirstError {
 public:
  // Calls task(index), unless a lower index has thrown.
  void RunGuarded(size_t index, FunctionRef<void(size_t)> task) {
    if (index > index_) return;
    try {
      task(index);
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (index > index_) return;
      index_ = index;
      exception_ = std::current_exception();
    }
  }

  // Requires that no task is running.
  const std::exception_ptr& exception() const { return exception_; }

 private:
  std::mutex mutex_;
  std::atomic<size_t> index_ = SIZE_MAX;
  std::exception_ptr exception_;
};

}  // namespace

// One call of ThreadPool::ParallelFor. It waits only for claimed tasks, so a descheduled thread
// that has not claimed one delays nothing.
struct JobScheduler::Loop {
  ThreadPool& owner;
  size_t task_count;
  FunctionRef<void(size_t)> task;
  size_t claimed_count = 0;  // Guarded by `mutex_`.
  std::atomic<size_t> unfinished_count = task_count;
  FirstError error;
};

JobScheduler::JobScheduler(int thread_count) : thread_count_(thread_count) {
  if (thread_count < 1) throw Error("thread count must be at least 1, got {}", thread_count);
  try {
    for (int index = 1; index < thread_count; ++index) {
      threads_.emplace_back([this] { ServeUntil([this] { return is_stopping_.load(); }); });
    }
  } catch (const std::exception& error) {
    StopThreads();  // The destructor does not run.
    throw Error("cannot create {} threads: {}; check `ulimit -u` and `ulimit -v`", thread_count,
                error.what());
  }
}

JobScheduler::~JobScheduler() { StopThreads(); }

void JobScheduler::StopThreads() {
  is_stopping_ = true;
  NotifyThreads();
  threads_.clear();
}

void JobScheduler::Submit(int64_t priority, std::function<void(ThreadPool&)> job) {
  {
    const auto lock = Lock();
    queued_jobs_.push_back({priority, std::move(job)});
  }
  NotifyThreads();
}

void JobScheduler::ServeUntil(FunctionRef<bool()> is_done) {
  const ScopedFlushToZero flush_to_zero;
  for (int generation = generation_; !is_done(); generation = generation_) {
    if (!RunNextJob() && !RunNextTask(nullptr, nullptr)) WaitForChange(generation_, generation);
  }
}

void JobScheduler::RunJobs(size_t job_count, size_t max_concurrency,
                           FunctionRef<void(size_t, ThreadPool&)> job) {
  const size_t concurrency = std::clamp<size_t>(max_concurrency, 1, thread_count());
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> running_count = concurrency;
  FirstError error;
  const auto run_jobs = [&](ThreadPool& pool) {
    for (size_t index = next_index++; index < job_count; index = next_index++) {
      error.RunGuarded(index, [&](size_t) { job(index, pool); });
    }
    --running_count;
  };
  for (size_t count = 0; count < concurrency; ++count) Submit(0, run_jobs);
  ServeUntil([&] { return running_count == 0; });
  if (error.exception()) std::rethrow_exception(error.exception());
}

std::exception_ptr JobScheduler::RunLoop(ThreadPool& owner, size_t task_count,
                                         FunctionRef<void(size_t)> task) {
  Loop loop{owner, task_count, task};
  {
    const auto lock = Lock();
    const auto is_less_urgent = [&](Loop* other) {
      return other->owner.priority_ > owner.priority_;
    };
    open_loops_.insert(std::ranges::find_if(open_loops_, is_less_urgent), &loop);
  }
  NotifyThreads();
  for (int generation = generation_; loop.unfinished_count > 0; generation = generation_) {
    if (!RunNextTask(&owner, &loop)) WaitForChange(generation_, generation);
  }
  return loop.error.exception();
}

bool JobScheduler::RunNextJob() {
  auto lock = Lock();
  if (queued_jobs_.empty()) return false;
  const QueuedJob job = std::move(queued_jobs_.front());
  queued_jobs_.pop_front();
  lock.unlock();
  ThreadPool pool(*this, job.priority);
  job.run(pool);
  NotifyThreads();
  return true;
}

bool JobScheduler::RunNextTask(ThreadPool* own_pool, Loop* own_loop) {
  auto lock = Lock();
  if (open_loops_.empty()) return false;
  Loop* loop = open_loops_.front();
  if (own_loop != nullptr && own_loop->claimed_count < own_loop->task_count &&
      own_loop->owner.priority_ <= loop->owner.priority_) {
    loop = own_loop;
  }
  const size_t index = loop->claimed_count++;
  if (loop->claimed_count == loop->task_count) std::erase(open_loops_, loop);
  lock.unlock();

  if (loop == own_loop) {
    loop->error.RunGuarded(index, loop->task);
    --loop->unfinished_count;
    return true;
  }
  const double start_cpu_seconds = GetThreadCpuSeconds();
  loop->error.RunGuarded(index, loop->task);
  const double cpu_seconds = GetThreadCpuSeconds() - start_cpu_seconds;
  loop->owner.borrowed_cpu_seconds_ += cpu_seconds;
  if (own_pool != nullptr) own_pool->borrowed_cpu_seconds_ -= cpu_seconds;
  if (--loop->unfinished_count == 0) NotifyThreads();
  return true;
}

// Spins first, because the lock is held for far less time than a futex wait takes.
std::unique_lock<std::mutex> JobScheduler::Lock() {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (int spin = 0; spin < kSpinCount / 8 && !lock.try_lock(); ++spin) _mm_pause();
  if (!lock.owns_lock()) lock.lock();
  return lock;
}

void JobScheduler::NotifyThreads() {
  ++generation_;
  generation_.notify_all();
}

}  // namespace farpipe
