#include <gtest/gtest.h>

#include "optimizer/optimizer_settings.h"

namespace farpipe {
namespace {

TEST(ScheduleTest, WarmsUpHoldsAndDecaysLinearly) {
  const OptimizerSettings settings{.warmup_steps = 20, .decay_fraction = 0.5};
  EXPECT_DOUBLE_EQ(ComputeScheduleFactor(settings, Step(1), 400), 0.05);
  EXPECT_DOUBLE_EQ(ComputeScheduleFactor(settings, Step(20), 400), 1);
  EXPECT_DOUBLE_EQ(ComputeScheduleFactor(settings, Step(201), 400), 1);
  EXPECT_DOUBLE_EQ(ComputeScheduleFactor(settings, Step(301), 400), 0.5);
  EXPECT_DOUBLE_EQ(ComputeScheduleFactor(settings, Step(400), 400), 0.005);
}

TEST(ScheduleTest, CosineDecayApproachesTheFinalScale) {
  const OptimizerSettings settings{
      .warmup_steps = 0, .decay = "cosine", .decay_fraction = 1, .final_rate_scale = 0.1};
  EXPECT_DOUBLE_EQ(ComputeScheduleFactor(settings, Step(1), 300), 1);
  EXPECT_NEAR(ComputeScheduleFactor(settings, Step(101), 300), 0.1 + 0.9 * 0.75, 1e-12);
  EXPECT_NEAR(ComputeScheduleFactor(settings, Step(300), 300), 0.1, 1e-4);
}

TEST(ScheduleTest, IsConstantWithoutWarmUpAndDecay) {
  const OptimizerSettings settings{.warmup_steps = 0, .decay_fraction = 0};
  EXPECT_EQ(ComputeScheduleFactor(settings, Step(1), 1), 1);
  EXPECT_EQ(ComputeScheduleFactor(settings, Step(7), 7), 1);
}

}  // namespace
}  // namespace farpipe
