// SIGINT in the first step of `train`, whose duration is unknown (A507).

#include "trainer/interrupt_handler.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace farpipe {
namespace {

constexpr int kSavedExitStatus = 7;
constexpr std::chrono::seconds kLongStepDuration{12};  // Above the stall margin.

void InterruptFirstStep(const std::function<void()>& run_step) {
  InterruptHandler handler([] { std::_Exit(kSavedExitStatus); });
  std::raise(SIGINT);
  run_step();
  std::_Exit(handler.FinishStep() ? EXIT_SUCCESS : EXIT_FAILURE);
}

void RunLongStep() {
  const auto end_time = std::chrono::steady_clock::now() + kLongStepDuration;
  while (std::chrono::steady_clock::now() < end_time) {
  }
}

void RunStalledStep() {
  while (true) pause();
}

class InterruptHandlerDeathTest : public testing::Test {
 protected:
  InterruptHandlerDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST_F(InterruptHandlerDeathTest, WaitsForALongFirstStep) {
  EXPECT_EXIT(InterruptFirstStep(RunLongStep), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

TEST_F(InterruptHandlerDeathTest, DoesNotWaitForAStalledFirstStep) {
  EXPECT_EXIT(InterruptFirstStep(RunStalledStep), testing::ExitedWithCode(kSavedExitStatus), "");
}

TEST_F(InterruptHandlerDeathTest, ASecondSignalEndsTheProcess) {
  EXPECT_EXIT(InterruptFirstStep([] { std::raise(SIGINT); }), testing::KilledBySignal(SIGINT), "");
}

}  // namespace
}  // namespace farpipe
