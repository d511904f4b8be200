#include "base/job_thread.h"

#include <pthread.h>

#include "base/cpu_time.h"

namespace farpipe {

JobThread::JobThread(const char* name) : thread_([this] { RunJobs(); }) {
  pthread_setname_np(thread_.native_handle(), name);
}

JobThread::~JobThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void JobThread::Submit(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  changed_.notify_all();
}

bool JobThread::SubmitUnlessBacklogged(std::function<void()> job) {
  constexpr size_t kMaxBacklog = 256;
  if (const std::lock_guard lock(mutex_); jobs_.size() >= kMaxBacklog) return false;
  Submit(std::move(job));
  return true;
}

void JobThread::WaitUntilIdle(std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [this] { return jobs_.empty() && !is_running_job_; });
}

double JobThread::GetCpuSeconds() {
  clockid_t clock{};
  pthread_getcpuclockid(thread_.native_handle(), &clock);
  return ReadClockSeconds(clock);
}

void JobThread::RunJobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    is_running_job_ = true;
    lock.unlock();
    job();
    job = nullptr;  // Frees what the job captured, outside the lock.
    lock.lock();
    is_running_job_ = false;
    changed_.notify_all();
  }
}

}  // namespace farpipe
