#include "worker/commit_timer.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

TEST(CommitTimerTest, CatchingUpShortlyBeforeACommitDoesNotSetTheInterval) {
  CommitTimer timer(/*tokens_per_commit=*/1);
  timer.AddCommit(100, 0, /*is_backlog=*/true);
  timer.AddCommit(200, 1, /*is_backlog=*/false);
  timer.AddCommit(300, 4, /*is_backlog=*/false);
  EXPECT_FALSE(timer.IsOverdue(63, /*has_error=*/false));
  timer.AddCommit(400, 64, /*is_backlog=*/false);
  EXPECT_FALSE(timer.IsOverdue(64 + 184, /*has_error=*/false));
  EXPECT_TRUE(timer.IsOverdue(64 + 186, /*has_error=*/false));
}

TEST(CommitTimerTest, EstimatesTheStepTimeFromTheSecondUncommittedStep) {
  CommitTimer timer(/*tokens_per_commit=*/1);
  timer.AddUncommittedStep(1, 100);
  EXPECT_EQ(timer.EstimateStepSeconds(), std::nullopt);
  timer.AddUncommittedStep(2, 170);
  EXPECT_EQ(timer.EstimateStepSeconds(), 70);
  timer.AddUncommittedStep(7, 171);
  EXPECT_EQ(timer.EstimateStepSeconds(), std::nullopt);
}

TEST(CommitTimerTest, AStoredIntervalGrowsWithTheTokensPerCommit) {
  CommitTimer timer(/*tokens_per_commit=*/20);
  timer.RestoreTiming({.step = 5, .interval_seconds = 30, .tokens_per_commit = 10}, -1000);
  timer.AddCommit(5, 0, /*is_backlog=*/true);
  EXPECT_EQ(timer.GetSecondsSinceCommit(10), 1010);
  EXPECT_FALSE(timer.IsOverdue(184, /*has_error=*/false));
  EXPECT_TRUE(timer.IsOverdue(186, /*has_error=*/false));
}

}  // namespace
}  // namespace farpipe
