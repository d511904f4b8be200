#include "worker/replay_guard.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

using namespace std::chrono_literals;

TEST(ReplayGuardTest, RefusesAReplayOnlyWhileTheForkAdvances) {
  ReplayGuard guard(Step(5), /*replay_delay=*/10s);
  guard.OnCommittedStep(Step(5), 0s);
  EXPECT_FALSE(guard.RefusesReplay(0s));
  guard.OnCommittedStep(Step(6), 1s);
  EXPECT_TRUE(guard.RefusesReplay(14s));
  guard.OnCommittedStep(Step(6), 14s);
  EXPECT_FALSE(guard.RefusesReplay(15s));
}

TEST(ReplayGuardTest, AbandonsAReplayOnlyWithoutDataAndWithoutStageZero) {
  ReplayGuard guard(Step(5), /*replay_delay=*/10s);
  EXPECT_FALSE(guard.ShouldAbandonReplay(0s));
  EXPECT_FALSE(guard.ShouldAbandonReplay(100s));
  guard.OnDataMissing();
  guard.OnFirstStageAvailable();
  EXPECT_FALSE(guard.ShouldAbandonReplay(101s));
  EXPECT_TRUE(guard.ShouldAbandonReplay(111s));
}

}  // namespace
}  // namespace farpipe
