#include "protocol/scheduling/contributor_selection.h"

#include <gmock/gmock.h>

#include <numeric>

namespace farpipe {
namespace {

using ::testing::Each;

// A microbatch takes 0.1 s at speed 1. Stage 0 is in site "a" and the others are in "b".
class ContributorSelectionTest : public testing::Test {
 protected:
  static constexpr int kStageCount = 8;

  void AddWorkers(int stage, int count, double speed) {
    for (int index = 0; index < count; ++index) {
      cluster_.workers.push_back({stage == 0 ? "a" : "b", speed, stage});
      hosting_.push_back({stage});
    }
  }

  // By stage: the workers with a share and a speed of at most `max_speed`.
  std::vector<int> CountContributors(double max_speed = 1) const {
    std::vector<int> contributor_counts;
    for (const std::vector<int>& counts : ComputeShares(cluster_, hosting_)) {
      EXPECT_EQ(std::reduce(counts.begin(), counts.end()), cluster_.microbatch_count);
      int& contributor_count = contributor_counts.emplace_back();
      for (size_t worker = 0; worker < counts.size(); ++worker) {
        if (counts[worker] > 0 && cluster_.workers[worker].speed <= max_speed) ++contributor_count;
      }
    }
    return contributor_counts;
  }

  ClusterModel cluster_{.microbatch_count = 64,
                        .max_small_stage_host_count = 8,
                        .stages = std::vector<StageWork>(kStageCount, {0.1, 0.1})};
  Hosting hosting_;
};

TEST_F(ContributorSelectionTest, FewFastWorkersKeepUpWithALink) {
  cluster_.stages[0].output_link_seconds[{"a", "b"}] = 0.7;
  for (int stage = 0; stage < kStageCount; ++stage) {
    AddWorkers(stage, 80, 1);
    AddWorkers(stage, 40, 0.5);
  }
  EXPECT_THAT(CountContributors(), Each(testing::AllOf(testing::Ge(10), testing::Le(16))));
  EXPECT_THAT(CountContributors(/*max_speed=*/0.5), Each(0));
}

TEST_F(ContributorSelectionTest, SlowWorkersComputeWhereThroughputLimitsTheStep) {
  cluster_.microbatch_count = 384;
  for (int stage = 0; stage < kStageCount; ++stage) {
    AddWorkers(stage, 16, 1);
    AddWorkers(stage, 8, 0.5);
  }
  EXPECT_THAT(CountContributors(), Each(24));
}

TEST_F(ContributorSelectionTest, AStageUsesItsFastWorkersAlthoughAnotherIsTheBottleneck) {
  for (int stage = 0; stage + 1 < kStageCount; ++stage) AddWorkers(stage, 16, 1);
  AddWorkers(kStageCount - 1, 4, 1);
  EXPECT_GE(CountContributors().front(), 13);
  EXPECT_EQ(CountContributors().back(), 4);
}

TEST_F(ContributorSelectionTest, AWorkerWithARoleIsChosenLast) {
  for (int stage = 0; stage < kStageCount; ++stage) AddWorkers(stage, 100, 1);
  cluster_.workers.front().preference = 0.6;
  EXPECT_EQ(ComputeShares(cluster_, hosting_).front().front(), 0);
}

}  // namespace
}  // namespace farpipe
