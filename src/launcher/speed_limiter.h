#pragma once

#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

namespace farpipe {

// `farpipe limit-speed GROUP FRACTION` runs a SpeedLimiter until it is killed.
inline constexpr const char* kLimitSpeedCommand = "limit-speed";

// Lets a process group run for a fraction of the time, with SIGSTOP and SIGCONT. Unlike a CPU
// quota, idle time earns no credit, so every computation takes 1 / fraction times as long, as on a
// slower machine.
class SpeedLimiter {
 public:
  // The group's leader must not be reaped while the limiter exists, or its ID could be reused.
  // Its CPU affinity must be set already. `running_fraction` is above 0; 1 is no limit.
  SpeedLimiter(pid_t process_group, double running_fraction);
  // Leaves the group running.
  ~SpeedLimiter();

 private:
  void RunDutyCycle(double running_fraction);

  const pid_t process_group_;
  const int cpu_count_;
  std::mutex mutex_;
  std::condition_variable destroyed_;
  bool is_destroyed_ = false;
  std::thread thread_;
};

}  // namespace farpipe
