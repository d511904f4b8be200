#include "launcher/speed_limiter.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/cpu_count.h"
#include "base/cpu_time.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Short against one task (tens of milliseconds), long against the cost of a stop.
constexpr Seconds kPeriod{0.01};
// Bounds the compensation for a late wake-up of the limiter's thread.
constexpr Seconds kMaxCredit{0.05};

// Returns the CPU time of all threads of `process`, or 0 if it has exited.
Seconds ReadCpuTime(pid_t process) {
  clockid_t clock{};
  return Seconds(clock_getcpuclockid(process, &clock) == 0 ? ReadClockSeconds(clock) : 0);
}

}  // namespace

SpeedLimiter::SpeedLimiter(pid_t process_group, double running_fraction)
    : process_group_(process_group),
      running_fraction_(running_fraction),
      thread_([this] { RunUntilDestroyed(); }) {}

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
    killpg(process_group_, running_fraction <= 0 ? SIGSTOP : SIGCONT);
    changed_.wait(lock, has_changed);
    return;
  }
  // The running time that the group is owed. A running phase lasts until it is used up.
  Seconds credit{0};
  const Seconds stopped_duration = kPeriod * (1 - running_fraction);
  Seconds cpu_time = ReadCpuTime(process_group_);
  Seconds running_duration{0};
  for (Clock::time_point stop_time = Clock::now(); !has_changed();) {
    killpg(process_group_, SIGSTOP);
    const Seconds debt = -std::min(credit, Seconds{0});
    changed_.wait_until(lock, stop_time + stopped_duration + debt / running_fraction, has_changed);
    if (running_fraction_ <= 0) return;
    const Clock::time_point continue_time = Clock::now();
    // A process stops only once its main thread gets a core, which a busy thread can delay by
    // milliseconds. The CPU time shows for how long it ran on.
    const Seconds previous_cpu_time = std::exchange(cpu_time, ReadCpuTime(process_group_));
    const Seconds busy_duration =
        (cpu_time - previous_cpu_time) / CountAvailableCpus(process_group_);
    credit -= std::max(busy_duration - running_duration, Seconds{0});
    killpg(process_group_, SIGCONT);
    credit = std::min<Seconds>(credit + (continue_time - stop_time) * running_fraction, kMaxCredit);
    changed_.wait_until(lock, continue_time + credit / (1 - running_fraction), has_changed);
    stop_time = Clock::now();
    running_duration = stop_time - continue_time;
    credit = std::max<Seconds>(credit - running_duration * (1 - running_fraction), -kMaxCredit);
  }
}

}  // namespace farpipe
