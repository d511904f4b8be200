#include "launcher/step_limit.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

Config CreateConfig() {
  Config config;
  config.definition.model.layers_per_stage = {1, 1};
  config.definition.training.microbatches = 6;
  config.cluster.workers = {{"a", 0, "east", 1}, {"b", 0, "east", 0.5}, {"c", 1, "west", 1}};
  config.cluster.links = {{{"east", "west"}, 8, 1000}};
  return config;
}

const std::vector<StageCost> kCosts = {{1, 1, 1, 3}, {1, 2, 0.5, 1}};

TEST(StepLimitTest, IsTheSlowestStageOrTheBusiestLink) {
  const StepLimit limit = ComputeStepLimit(CreateConfig(), kCosts, {{{"east", "west"}, 5e6}});
  EXPECT_EQ(limit.stage_seconds, (std::vector<double>{14, 22}));
  EXPECT_EQ(limit.seconds, 22);
  EXPECT_EQ(limit.bottleneck, "stage 1");

  const StepLimit link_limit = ComputeStepLimit(CreateConfig(), kCosts, {{{"west", "east"}, 30e6}});
  EXPECT_EQ(link_limit.seconds, 30);
  EXPECT_EQ(link_limit.bottleneck, "link west->east");
}

TEST(StepLimitTest, TheWorkersOfASiteShareItsStages) {
  Config config = CreateConfig();
  config.cluster.workers[2] = {"c", 1, "east", 0.5};
  const StepLimit limit = ComputeStepLimit(config, kCosts, {});
  EXPECT_EQ(limit.seconds, (21 + 22) / 2.0);
  EXPECT_EQ(limit.bottleneck, "site east");
  config.runtime.rebalance_delay_ms = 0;
  EXPECT_EQ(ComputeStepLimit(config, kCosts, {}).seconds, 44);
}

TEST(StepLimitTest, FillAndDrainCountOnlyForSynchronousUpdates) {
  Config config = CreateConfig();
  // Stage 0's passes, the round trip, all of stage 1's passes, and stage 0's update.
  EXPECT_EQ(ComputeStepLimit(config, kCosts, {}).seconds_with_fill_and_drain, 2 + 1 + 18 + 3);
  config.definition.training.update_delay = 1;
  EXPECT_EQ(ComputeStepLimit(config, kCosts, {}).seconds_with_fill_and_drain, 22);
}

}  // namespace
}  // namespace farpipe
