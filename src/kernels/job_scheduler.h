#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "kernels/function_ref.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// Shares a fixed number of threads among concurrent jobs. A job runs on one thread, and the other
// threads take tasks from its parallel loops whenever they have nothing more urgent. So a lone job
// gets all threads, jobs of equal priority get one each, and a less urgent job runs in the serial
// sections of a more urgent one. Thread-safe.
class JobScheduler {
 public:
  // Starts `thread_count - 1` threads; the caller of ServeUntil or RunJobs is the last one.
  explicit JobScheduler(int thread_count);
  // Waits for the running jobs, and drops the others.
  ~JobScheduler();

  int thread_count() const { return thread_count_; }

  // Jobs start in order. A lower `priority` is more urgent. `job` must not throw.
  void Submit(int64_t priority, std::function<void(ThreadPool&)> job);
  // Runs jobs and tasks on the calling thread. Only a job may make `is_done` true.
  void ServeUntil(FunctionRef<bool()> is_done);
  // Like ThreadPool::ParallelFor, for jobs of equal priority, at most `max_concurrency` at once.
  void RunJobs(size_t job_count, size_t max_concurrency,
               FunctionRef<void(size_t, ThreadPool&)> job);

 private:
  friend class ThreadPool;
  struct Loop;
  struct QueuedJob {
    int64_t priority;
    std::function<void(ThreadPool&)> run;
  };

  // Returns the exception of the lowest index that threw, if any.
  std::exception_ptr RunLoop(ThreadPool& owner, size_t task_count, FunctionRef<void(size_t)> task);
  // These return false if there is nothing to run. `own_pool` is null outside a job, and `own_loop`
  // outside RunLoop.
  bool RunNextJob();
  bool RunNextTask(ThreadPool* own_pool, Loop* own_loop);
  std::unique_lock<std::mutex> Lock();
  void NotifyThreads();
  void StopThreads();

  const int thread_count_;
  alignas(64) std::atomic<int> generation_ = 0;  // Changes whenever a waiting thread may proceed.
  std::atomic<bool> is_stopping_ = false;
  alignas(64) std::mutex mutex_;
  std::vector<Loop*> open_loops_;  // Those with unclaimed tasks, the most urgent first.
  std::deque<QueuedJob> queued_jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace farpipe
