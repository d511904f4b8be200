#include "launcher/speed_limiter.h"

#include <csignal>
#include <utility>

#include "base/cpu_count.h"
#include "base/cpu_time.h"
#include "launcher/duty_cycle.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = DutyCycle::Seconds;

// Returns the CPU time of all threads of `process`, or 0 if it has exited.
Seconds ReadCpuTime(pid_t process) {
  clockid_t clock{};
  return Seconds(clock_getcpuclockid(process, &clock) == 0 ? ReadClockSeconds(clock) : 0);
}

}  // namespace

SpeedLimiter::SpeedLimiter(pid_t process_group, double running_fraction)
    : process_group_(process_group),
      cpu_count_(CountAvailableCpus(process_group)),
      thread_([this, running_fraction] { RunDutyCycle(running_fraction); }) {}

SpeedLimiter::~SpeedLimiter() {
  {
    const std::lock_guard lock(mutex_);
    is_destroyed_ = true;
  }
  destroyed_.notify_one();
  thread_.join();
  killpg(process_group_, SIGCONT);
}

void SpeedLimiter::RunDutyCycle(double running_fraction) {
  if (running_fraction >= 1) return;
  std::unique_lock lock(mutex_);
  const auto is_destroyed = [this] { return is_destroyed_; };
  DutyCycle cycle(running_fraction);
  Seconds cpu_time = ReadCpuTime(process_group_);
  Clock::time_point continue_time = Clock::now();
  while (!is_destroyed_) {
    const Clock::time_point stop_time = Clock::now();
    killpg(process_group_, SIGSTOP);
    destroyed_.wait_until(lock, stop_time + cycle.BeginStoppedPhase(stop_time - continue_time),
                          is_destroyed);
    continue_time = Clock::now();
    const Seconds previous_cpu_time = std::exchange(cpu_time, ReadCpuTime(process_group_));
    killpg(process_group_, SIGCONT);
    const Seconds running_duration = cycle.BeginRunningPhase(
        continue_time - stop_time, (cpu_time - previous_cpu_time) / cpu_count_);
    destroyed_.wait_until(lock, continue_time + running_duration, is_destroyed);
  }
}

}  // namespace farpipe
