#pragma once

#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

namespace farpipe {

// Lets a process group run for a fraction of the time, with SIGSTOP and SIGCONT. Unlike a CPU
// quota, idle time earns no credit, so every computation takes 1 / fraction times as long, as on a
// slower machine. Thread-safe.
class SpeedLimiter {
 public:
  // The group's leader must not be reaped while the limiter exists, or its ID could be reused.
  // Its CPU affinity must be set already.
  SpeedLimiter(pid_t process_group, double running_fraction);
  // Leaves the group running.
  ~SpeedLimiter();

  // 0 pauses the group and 1 lifts the limit.
  void SetRunningFraction(double running_fraction);

 private:
  void RunDutyCycle(double running_fraction, std::unique_lock<std::mutex>& lock);
  void RunUntilDestroyed();

  const pid_t process_group_;
  const int cpu_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  double running_fraction_ = 1;
  bool is_destroyed_ = false;
  std::thread thread_;
};

}  // namespace farpipe
