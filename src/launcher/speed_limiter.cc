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
      thread_([this] { RunUntilDestroyed(); }) {
  SetRunningFraction(running_fraction);
}

SpeedLimiter::~SpeedLimiter() {
  {
    const std::lock_guard lock(mutex_);
    is_destroyed_ = true;
  }
  changed_.notify_one();
  thread_.join();
  killpg(process_group_, SIGCONT);
}

void SpeedLimiter::SetRunningFraction(double running_fraction) {
  const std::lock_guard lock(mutex_);
  // A pause starts and ends here: the limiter's thread may wake late, or only after both.
  const bool is_paused = running_fraction <= 0;
  if (is_paused != (running_fraction_ <= 0)) killpg(process_group_, is_paused ? SIGSTOP : SIGCONT);
  running_fraction_ = running_fraction;
  changed_.notify_one();
}

void SpeedLimiter::RunUntilDestroyed() {
  std::unique_lock lock(mutex_);
  while (!is_destroyed_) RunDutyCycle(running_fraction_, lock);
}

// Returns when the fraction changes or the limiter is destroyed.
void SpeedLimiter::RunDutyCycle(double running_fraction, std::unique_lock<std::mutex>& lock) {
  const auto has_changed = [&] { return is_destroyed_ || running_fraction_ != running_fraction; };
  if (running_fraction <= 0 || running_fraction >= 1) {
    changed_.wait(lock, has_changed);
    return;
  }
  DutyCycle cycle(running_fraction);
  Seconds cpu_time = ReadCpuTime(process_group_);
  Clock::time_point continue_time = Clock::now();
  while (!has_changed()) {
    const Clock::time_point stop_time = Clock::now();
    killpg(process_group_, SIGSTOP);
    changed_.wait_until(lock, stop_time + cycle.BeginStoppedPhase(stop_time - continue_time),
                        has_changed);
    if (running_fraction_ <= 0) return;
    continue_time = Clock::now();
    const Seconds previous_cpu_time = std::exchange(cpu_time, ReadCpuTime(process_group_));
    killpg(process_group_, SIGCONT);
    const Seconds running_duration = cycle.BeginRunningPhase(
        continue_time - stop_time, (cpu_time - previous_cpu_time) / cpu_count_);
    changed_.wait_until(lock, continue_time + running_duration, has_changed);
  }
}

}  // namespace farpipe
