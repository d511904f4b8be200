#include "store/abandoned_retention.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

const RetentionPolicy kPolicy{.snapshot_every = 100, .final_step = Step(1050)};

// Each fork is the index of its parent and its step.
RunHistory CreateHistory(const std::vector<std::pair<int, int64_t>>& forks) {
  RunHistory history(1);
  for (const auto& [parent_index, step] : forks) {
    history.push_back({.run_id = ComputeDigest(AsBytes(std::to_string(history.size()))),
                       .parent_index = parent_index,
                       .fork_step = Step(step)});
  }
  return history;
}

bool HasExpired(const RunHistory& history, int run_index, int64_t step, int64_t safe_step) {
  return HasAbandonedStepExpired(history, {run_index, Step(step)},
                                 FindSnapshotRun(history, kPolicy, Step(safe_step)));
}

TEST(AbandonedRetentionTest, StepsAfterARollbackExpireWithItsFirstSnapshot) {
  const RunHistory history = CreateHistory({{0, 200}});
  EXPECT_FALSE(HasExpired(history, 0, 300, 200));
  EXPECT_FALSE(HasExpired(history, 0, 300, 299));
  EXPECT_TRUE(HasExpired(history, 0, 300, 300));
  EXPECT_FALSE(HasExpired(history, 0, 200, 300));
  EXPECT_FALSE(HasExpired(history, 1, 300, 400));
}

TEST(AbandonedRetentionTest, FinalStepIsASnapshot) {
  EXPECT_TRUE(HasExpired(CreateHistory({{0, 1000}}), 0, 1020, 1050));
}

TEST(AbandonedRetentionTest, OriginOfAQuickSecondForkExpiresNothing) {
  EXPECT_FALSE(HasExpired(CreateHistory({{0, 200}, {1, 205}}), 0, 300, 205));
}

TEST(AbandonedRetentionTest, SnapshotOfAnEarlierForkExpiresOnlyWhatThatForkAbandoned) {
  const RunHistory history = CreateHistory({{0, 200}, {1, 305}});
  EXPECT_TRUE(HasExpired(history, 0, 400, 305));
  EXPECT_FALSE(HasExpired(history, 1, 310, 305));
  EXPECT_TRUE(HasExpired(history, 1, 310, 400));
}

TEST(AbandonedRetentionTest, UndoneRollbackKeepsItsLineage) {
  const RunHistory history = CreateHistory({{0, 200}, {0, 500}});
  EXPECT_FALSE(HasExpired(history, 0, 500, 600));
  EXPECT_FALSE(HasExpired(history, 1, 210, 500));
  EXPECT_TRUE(HasExpired(history, 1, 210, 600));
}

TEST(AbandonedRetentionTest, OriginOfAnAbandonedForkExpires) {
  EXPECT_TRUE(HasExpired(CreateHistory({{0, 250}, {0, 200}}), 0, 250, 300));
}

TEST(AbandonedRetentionTest, OriginThatARepeatedForkComputedStays) {
  RunHistory history = CreateHistory({{0, 200}, {0, 200}, {2, 250}});
  history[2].run_id = history[1].run_id;
  EXPECT_FALSE(HasExpired(history, 1, 250, 300));
  EXPECT_TRUE(HasExpired(history, 1, 240, 300));
}

TEST(AbandonedRetentionTest, DescriptionOmitsPinnedAndUncommittedSteps) {
  PinInventory inventory{.pins = {{300, 0, 1}}, .commit_steps = {{0, Step(401)}}};
  for (const int64_t step : {200, 300, 400, 401, 402})
    inventory.stages[{0, Step(step)}] = {Stage(0)};
  EXPECT_THAT(DescribeExpiringSteps(inventory, CreateHistory({{0, 200}})),
              testing::EndsWith(":\n  --run 0 --step 400,401\n"));
  EXPECT_EQ(DescribeExpiringSteps(inventory, CreateHistory({{0, 401}})), "");
}

}  // namespace
}  // namespace farpipe
