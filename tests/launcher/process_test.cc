#include <gmock/gmock.h>
#include <sched.h>

#include <csignal>
#include <ctime>

#include "base/child_process.h"
#include "launcher/core_reservation.h"
#include "launcher/speed_limiter.h"

namespace farpipe {
namespace {

TEST(ChildProcessTest, ReportsExitCodesAndSignals) {
  const ChildProcess shell(
      ProcessOptions{.arguments = {"sh", "-c", "exit $CODE"}, .environment = {"CODE=7"}});
  EXPECT_EQ(shell.WaitForExit().exit_code, 7);
  EXPECT_EQ(ChildProcess(ProcessOptions{.arguments = {"/dev/null"}}).WaitForExit().exit_code, 127);

  const ChildProcess sleeper(ProcessOptions{.arguments = {"sleep", "100"}});
  EXPECT_FALSE(sleeper.PollExitStatus());
  sleeper.Kill();
  EXPECT_EQ(sleeper.WaitForExit().signal_number, SIGKILL);
}

// The child and the limiter share one core, so load cannot delay the limiter while the child runs
// on: it can only lengthen the run, and the lower bound always holds.
TEST(SpeedLimiterTest, StretchesComputation) {
  cpu_set_t original_cores;
  ASSERT_EQ(sched_getaffinity(0, sizeof original_cores, &original_cores), 0);
  cpu_set_t current_core{};
  CPU_SET(sched_getcpu(), &current_core);
  ASSERT_EQ(sched_setaffinity(0, sizeof current_core, &current_core), 0);
  constexpr double kCpuSeconds = 0.2;
  const auto start = std::chrono::steady_clock::now();
  const ChildProcess child(std::function<int()>([] {
    raise(SIGSTOP);
    while (static_cast<double>(std::clock()) < kCpuSeconds * CLOCKS_PER_SEC) {
    }
    return 0;
  }));
  child.WaitUntilStopped();
  const SpeedLimiter limiter(child.pid(), 0.25);
  EXPECT_EQ(child.WaitForExit().signal_number, 0);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  EXPECT_GE(elapsed.count(), 2.5 * kCpuSeconds);
  sched_setaffinity(0, sizeof original_cores, &original_cores);
}

TEST(CoreReservationTest, NeverReservesACoreTwice) {
  const CoreReservation first(1);
  const CoreReservation second(1);
  EXPECT_TRUE(first.cores().empty() || first.cores() != second.cores());
  EXPECT_THAT(CoreReservation(CPU_SETSIZE + 1).cores(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace farpipe
