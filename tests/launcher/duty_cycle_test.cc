#include "launcher/duty_cycle.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace farpipe {
namespace {

using Seconds = DutyCycle::Seconds;

// Returns the fraction of simulated time for which a busy process runs. It acts on SIGSTOP after
// `stop_latency`, and the limiter's thread wakes `wake_up_latency` late.
double SimulateSpeed(double running_fraction, Seconds stop_latency, Seconds wake_up_latency) {
  DutyCycle cycle(running_fraction);
  Seconds elapsed{0};
  Seconds cpu_time{0};
  Seconds running_duration{0};
  while (elapsed < Seconds{100}) {
    const Seconds stopped_duration = cycle.BeginStoppedPhase(running_duration) + wake_up_latency;
    const Seconds busy_duration = running_duration + std::min(stop_latency, stopped_duration);
    elapsed += running_duration + stopped_duration;
    cpu_time += busy_duration;
    running_duration = cycle.BeginRunningPhase(stopped_duration, busy_duration) + wake_up_latency;
  }
  return cpu_time / elapsed;
}

TEST(DutyCycleTest, GivesItsFractionDespiteLateStopsAndLateWakeUps) {
  for (const double fraction : {0.1, 0.3, 0.5, 0.9}) {
    for (const double stop_latency : {0.0, 0.001, 0.003}) {
      for (const double wake_up_latency : {0.0, 0.002}) {
        EXPECT_NEAR(SimulateSpeed(fraction, Seconds{stop_latency}, Seconds{wake_up_latency}),
                    fraction, 0.002)
            << "stop latency " << stop_latency << " s, wake-up latency " << wake_up_latency << " s";
      }
    }
  }
}

TEST(DutyCycleTest, AnIdleProcessEarnsNoCredit) {
  DutyCycle cycle(0.5);
  Seconds running_duration{0};
  for (int index = 0; index < 1000; ++index) {
    running_duration =
        cycle.BeginRunningPhase(cycle.BeginStoppedPhase(running_duration), Seconds{0});
  }
  EXPECT_NEAR(running_duration.count(), 0.005, 1e-6);
}

}  // namespace
}  // namespace farpipe
