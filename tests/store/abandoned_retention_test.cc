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

// Every fork has listed the step.
bool HasExpired(RunHistory history, int run_index, int64_t step, int64_t safe_step) {
  const StepId id{run_index, Step(step)};
  for (RunRecord& run : history) run.listed_steps = {id};
  return HasAbandonedStepExpired(history, {}, id,
                                 FindSafeSnapshot(history, kPolicy, Step(safe_step)));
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
  EXPECT_THAT(ListExpiringSteps(inventory, CreateHistory({{0, 200}}), false).text,
              testing::EndsWith(":\n  --run 0 --step 400,401\n"));
  EXPECT_EQ(ListExpiringSteps(inventory, CreateHistory({{0, 401}}), false).text, "");
}

TEST(AbandonedRetentionTest, ListingNamesPartialStepsApartFromThePinnableOnes) {
  PinInventory inventory{.commit_steps = {{0, Step(401)}}, .stage_count = 2};
  inventory.stages = {{{0, Step(400)}, {Stage(0)}},
                      {{0, Step(401)}, {Stage(0), Stage(1)}},
                      {{0, Step(402)}, {Stage(0), Stage(1)}}};
  const RunHistory history = CreateHistory({{0, 200}});
  const ExpiringSteps stopped =
      ListExpiringSteps(inventory, history, /*includes_uncommitted=*/true);
  EXPECT_THAT(stopped.text, testing::HasSubstr(":\n  step 400,402 of run 0\n"));
  EXPECT_THAT(stopped.text, testing::EndsWith(":\n  --run 0 --step 401\n"));
  EXPECT_EQ(stopped.steps.size(), 3);
  EXPECT_EQ(ListExpiringSteps(inventory, history, /*includes_uncommitted=*/false).steps,
            (std::set<StepId>{{0, Step(400)}, {0, Step(401)}}));
}

constexpr StepId kUnlistedStep{0, Step(750)};

bool HasUnlistedStepExpired(const RunHistory& history, const PinSet& pins, int64_t safe_step) {
  return HasAbandonedStepExpired(history, pins, kUnlistedStep,
                                 FindSafeSnapshot(history, kPolicy, Step(safe_step)));
}

TEST(UnlistedStepTest, StaysUntilASafeSnapshotHasPassedIt) {
  RunHistory history = CreateHistory({{0, 200}});
  history[1].listed_steps = {{0, Step(749)}, {0, Step(751)}};
  EXPECT_TRUE(IsUnlistedStep(history, {}, kUnlistedStep));
  EXPECT_FALSE(HasUnlistedStepExpired(history, {}, 799));
  EXPECT_TRUE(HasUnlistedStepExpired(history, {}, 800));
}

TEST(UnlistedStepTest, ExpiresWithTheSnapshotOfALaterForkThatListsIt) {
  RunHistory history = CreateHistory({{0, 200}, {1, 350}});
  history[2].listed_steps = {kUnlistedStep};
  EXPECT_FALSE(IsUnlistedStep(history, {}, kUnlistedStep));
  EXPECT_FALSE(HasUnlistedStepExpired(history, {}, 399));
  EXPECT_TRUE(HasUnlistedStepExpired(history, {}, 400));
}

TEST(UnlistedStepTest, ReleaseCountsAsAListing) {
  const RunHistory history = CreateHistory({{0, 200}});
  const PinSet pins = {CreateRelease(history, kUnlistedStep)};
  EXPECT_TRUE(ListKeptSteps(pins, history).empty());
  EXPECT_FALSE(HasUnlistedStepExpired(history, pins, 299));
  EXPECT_TRUE(HasUnlistedStepExpired(history, pins, 300));
}

TEST(UnlistedStepTest, ListingAndReleaseEndWhenTheRollbackIsUndone) {
  RunHistory history = CreateHistory({{0, 200}, {0, 750}, {0, 100}});
  history[1].listed_steps = {kUnlistedStep};
  const PinSet pins = {CreateRelease({history[0], history[1]}, kUnlistedStep)};
  EXPECT_TRUE(IsUnlistedStep(history, pins, kUnlistedStep));
  EXPECT_FALSE(HasUnlistedStepExpired(history, pins, 700));
}

}  // namespace
}  // namespace farpipe
