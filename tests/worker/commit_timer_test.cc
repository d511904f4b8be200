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

// Steps take 10 s, and every 25th commits. Returns the time of `last_step`.
double AddSteps(CommitTimer& timer, int64_t first_step, int64_t last_step, double time,
                bool has_error = false) {
  for (int64_t step = first_step; step <= last_step; ++step) {
    time += 10;
    EXPECT_FALSE(step > first_step + 2 && timer.IsOverdue(time, has_error)) << step;
    if (step % 25 == 0) {
      timer.AddCommit(step, time, /*is_backlog=*/false);
    } else {
      timer.AddUncommittedStep(step, time);
    }
  }
  return time;
}

TEST(CommitTimerTest, AStallInTheFirstIntervalsBecomesOverdue) {
  for (const int64_t origin_step : {0, 20, 1000}) {
    for (int64_t step_count = 4; step_count <= 125; ++step_count) {
      CommitTimer timer(/*tokens_per_commit=*/25);
      if (origin_step > 0) timer.AddCommit(origin_step, 0, /*is_backlog=*/true);
      const double time = AddSteps(timer, origin_step + 1, origin_step + step_count, 0);
      EXPECT_TRUE(timer.IsOverdue(time + 3 * 250 + 6, /*has_error=*/false))
          << origin_step << " + " << step_count;
    }
  }
}

TEST(CommitTimerTest, AnAdvancingRunIsNotOverdueAfterALateStartOrWithAnError) {
  CommitTimer timer(/*tokens_per_commit=*/25);
  const double time = AddSteps(timer, 1, 25, /*time=*/3600, /*has_error=*/true);
  EXPECT_FALSE(timer.IsOverdue(time + 754, /*has_error=*/false));
  EXPECT_TRUE(timer.IsOverdue(time + 756, /*has_error=*/false));
}

TEST(CommitTimerTest, CatchingUpShortlyBeforeAStepDoesNotSetTheInterval) {
  CommitTimer timer(/*tokens_per_commit=*/25);
  timer.AddCommit(100, 0, /*is_backlog=*/true);
  timer.AddUncommittedStep(110, 0.1);
  timer.AddUncommittedStep(111, 1.1);
  EXPECT_FALSE(timer.IsOverdue(200, /*has_error=*/false));
  timer.AddUncommittedStep(112, 201);
  EXPECT_FALSE(timer.IsOverdue(401, /*has_error=*/false));
}

TEST(CommitTimerTest, StepsAfterALateRestartDoNotLengthenAStoredInterval) {
  CommitTimer timer(/*tokens_per_commit=*/25);
  timer.RestoreTiming({.step = 25, .interval_seconds = 250, .tokens_per_commit = 25}, 0);
  timer.AddCommit(25, 0, /*is_backlog=*/true);
  for (int step = 26; step < 30; ++step) timer.AddUncommittedStep(step, 3600 + 10 * step);
  EXPECT_EQ(timer.EstimateIntervalSeconds(), 250);
}

TEST(CommitTimerTest, AStoredIntervalGrowsWithTheTokensPerCommit) {
  CommitTimer timer(/*tokens_per_commit=*/20);
  timer.RestoreTiming({.step = 5, .interval_seconds = 30, .tokens_per_commit = 10}, -1000);
  timer.AddCommit(5, 0, /*is_backlog=*/true);
  EXPECT_EQ(timer.GetSecondsSinceCommit(10), 1010);
  EXPECT_FALSE(timer.IsOverdue(184, /*has_error=*/false));
  EXPECT_TRUE(timer.IsOverdue(186, /*has_error=*/false));
}

TEST(CommitTimerTest, ARunMayHaveEndedAfterAQuarterOfItsRemainingTime) {
  // A step takes 2 s, so the 9,000 remaining ones take 18,000 s.
  const CommitTiming timing{
      .step = 1000, .unix_seconds = 1e6, .interval_seconds = 20, .tokens_per_commit = 640};
  const auto may_have_ended = [&](int64_t final_step, double elapsed_seconds) {
    return MayHaveReachedStep(timing, final_step, /*tokens_per_step=*/64, 1e6 + elapsed_seconds);
  };
  EXPECT_FALSE(may_have_ended(10'000, 0));
  EXPECT_FALSE(may_have_ended(10'000, 4300));
  EXPECT_TRUE(may_have_ended(10'000, 4500));
  EXPECT_TRUE(may_have_ended(10'000, -1000));
  EXPECT_TRUE(may_have_ended(1100, 0));
}

}  // namespace
}  // namespace farpipe
