#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace farpipe {

// A thread that runs jobs in order. Jobs must not throw. Thread-safe.
class JobThread {
 public:
  // `name` appears in top and perf; at most 15 characters.
  explicit JobThread(const char* name);
  // Waits for the running job, and drops the others.
  ~JobThread();

  void Submit(std::function<void()> job);
  // For output that may be lost: drops the job and returns false if many are waiting, so a hung
  // disk or pipe costs bounded memory.
  bool SubmitUnlessBacklogged(std::function<void()> job);
  // Returns when no job is left, or at `deadline`.
  void WaitUntilIdle(std::chrono::steady_clock::time_point deadline);
  // The CPU time of all its jobs, without that of other threads which they use.
  double GetCpuSeconds();

 private:
  void RunJobs();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  bool is_running_job_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace farpipe
