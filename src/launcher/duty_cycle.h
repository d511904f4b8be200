#pragma once

#include <chrono>

namespace farpipe {

// The lengths of the alternating stopped and running phases that give a process a fraction of the
// time. The error of each phase is carried into the next. Uses no clock.
class DutyCycle {
 public:
  using Seconds = std::chrono::duration<double>;

  // `running_fraction` is above 0 and below 1.
  explicit DutyCycle(double running_fraction) : running_fraction_(running_fraction) {}

  // Returns the length of the next stopped phase. `running_duration` is that of the phase that
  // ends.
  Seconds BeginStoppedPhase(Seconds running_duration);
  // Returns the length of the next running phase. `stopped_duration` is that of the phase that
  // ends, and `busy_duration` the CPU time per core that the process has used since the previous
  // call.
  Seconds BeginRunningPhase(Seconds stopped_duration, Seconds busy_duration);

 private:
  double running_fraction_;
  Seconds credit_{0};  // The process's target running time, less its actual one.
  Seconds running_duration_{0};
};

}  // namespace farpipe
