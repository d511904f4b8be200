#include "planner/loss_estimate.h"

#include <gtest/gtest.h>

#include "config/config.h"

namespace farpipe {
namespace {

std::optional<double> EstimateGap(const std::vector<std::string>& overrides) {
  return EstimateLossGapPercent(
      ParseConfig("model.layers_per_stage = [1, 1, 1, 1]", ".", overrides).definition);
}

TEST(LossEstimateTest, GrowsWithTheRatioOfEachBoundary) {
  EXPECT_EQ(EstimateGap({"compression.ratio=1"}), 0);
  EXPECT_GT(EstimateGap({}), 0);
  EXPECT_GT(EstimateGap({"compression.boundary.1.ratio=32"}), EstimateGap({}));
  EXPECT_GT(EstimateGap({"compression.ratio=32"}),
            EstimateGap({"compression.boundary.1.ratio=32"}));
  EXPECT_GT(EstimateGap({"compression.standard_model=true"}), EstimateGap({}));
}

TEST(LossEstimateTest, DoesNotExtrapolate) {
  EXPECT_FALSE(EstimateGap({"compression.ratio=128"}));
  EXPECT_FALSE(EstimateGap({"compression.ratio=16", "compression.standard_model=true"}));
  EXPECT_FALSE(EstimateGap({"compression.quantizer=rvq"}));
  EXPECT_FALSE(EstimateGap({"model.vocab_size=128256", "compression.standard_model=false"}));
}

}  // namespace
}  // namespace farpipe
