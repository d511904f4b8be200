#include "launcher/speed_limiter.h"

#include <algorithm>
#include <csignal>

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Short against one task (tens of milliseconds), long against the cost of a stop.
constexpr Seconds kPeriod{0.01};
// Bounds the compensation for a late wake-up of the limiter's thread.
constexpr Seconds kMaxCredit{0.05};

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
  for (Clock::time_point stop_time = Clock::now(); !has_changed();) {
    killpg(process_group_, SIGSTOP);
    const Seconds debt = -std::min(credit, Seconds{0});
    changed_.wait_until(lock, stop_time + stopped_duration + debt / running_fraction, has_changed);
    const Clock::time_point continue_time = Clock::now();
    killpg(process_group_, SIGCONT);
    credit = std::min<Seconds>(credit + (continue_time - stop_time) * running_fraction, kMaxCredit);
    changed_.wait_until(lock, continue_time + credit / (1 - running_fraction), has_changed);
    stop_time = Clock::now();
    credit = std::max<Seconds>(credit - (stop_time - continue_time) * (1 - running_fraction),
                               -kMaxCredit);
  }
}

}  // namespace farpipe
