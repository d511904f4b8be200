#include "config/loss_estimate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/config.h"

namespace farpipe {
namespace {

std::optional<double> EstimateGap(const std::vector<std::string>& overrides) {
  return EstimateLossGapPercent(
      ParseConfig("model.layers_per_stage = [1, 1, 1, 1]", ".", overrides).definition);
}

TEST(LossEstimateTest, GrowsWithTheRatioOfEachBoundary) {
  EXPECT_EQ(EstimateGap({"compression.ratio=1", "training.backward=exact"}), 0);
  EXPECT_GT(EstimateGap({}), 0);
  EXPECT_GT(EstimateGap({"compression.boundary.1.ratio=32"}), EstimateGap({}));
  EXPECT_GT(EstimateGap({"compression.ratio=32"}),
            EstimateGap({"compression.boundary.1.ratio=32"}));
  EXPECT_GT(EstimateGap({"compression.standard_model=true"}), EstimateGap({}));
}

TEST(LossEstimateTest, CoversTheRunsOfEarlierReleases) {
  EXPECT_EQ(EstimateGap({"compression.reserve_validation=false", "compression.unit_slope=false",
                         "compression.fill_zero_rows=false"}),
            EstimateGap({}));
  EXPECT_TRUE(EstimateGap({"compression.standard_model=true", "compression.unit_slope=false",
                           "compression.reserve_validation=false"}));
}

TEST(LossEstimateTest, DoesNotExtrapolate) {
  EXPECT_FALSE(EstimateGap({"compression.ratio=128"}));
  EXPECT_FALSE(EstimateGap({"compression.ratio=16", "compression.standard_model=true"}));
  EXPECT_FALSE(EstimateGap({"compression.quantizer=rvq"}));
  for (const char* setting :
       {"compression.anchors=false", "compression.learn_projector=false",
        "compression.backward_bits=1", "compression.rank=64", "compression.anchor_rank=512",
        "compression.projector_step=0", "model.hidden_size=2048"}) {
    EXPECT_FALSE(EstimateGap({setting})) << setting;
  }
  EXPECT_EQ(EstimateGap({"compression.quantizer=transform"}), EstimateGap({}));
  EXPECT_FALSE(EstimateGap({"optimizer.name=adamw", "compression.standard_model=false"}));
  EXPECT_FALSE(EstimateGap({"model.vocab_size=128256", "compression.standard_model=false"}));
}

TEST(LossEstimateTest, DoesNotCoverAStepWhoseCodecVersionTakesMostOfTheBytes) {
  const auto estimate_gap = [](const std::string& microbatches) {
    return EstimateGap({"compression.standard_model=true", microbatches});
  };
  EXPECT_TRUE(estimate_gap("training.microbatches=8"));
  EXPECT_FALSE(estimate_gap("training.microbatches=1"));
}

std::string DescribeRisk(const std::vector<std::string>& overrides) {
  return DescribeLossRisk(
      ParseConfig("model.layers_per_stage = [1, 1, 1, 1, 1, 1, 1, 1]", ".", overrides).definition);
}

TEST(LossEstimateTest, RunsThatWereMeasuredWithinTheLimitHaveNoNotice) {
  EXPECT_EQ(DescribeRisk({}), "");
  EXPECT_EQ(DescribeRisk({"compression.ratio=1"}), "");
  EXPECT_EQ(DescribeRisk({"optimizer.name=adamw", "training.steps=800"}), "");
  EXPECT_EQ(DescribeRisk({"model.hidden_size=256", "model.vocab_size=131072"}), "");
  EXPECT_EQ(DescribeRisk({"compression.ratio=1", "compression.boundary.2.ratio=32",
                          "compression.boundary.5.ratio=32"}),
            "");
}

TEST(LossEstimateTest, RunsThatWereMeasuredAboveTheLimitHaveANoticeWithTheFigure) {
  const auto has_figure = testing::ContainsRegex("end [345]\\.[0-9]% above");
  EXPECT_THAT(DescribeRisk({"model.hidden_size=128", "model.vocab_size=32768"}), has_figure);
  EXPECT_THAT(DescribeRisk({"compression.standard_model=true", "model.hidden_size=128",
                            "training.microbatches=2"}),
              has_figure);
  EXPECT_NE(DescribeRisk({"compression.standard_model=true", "training.microbatches=8",
                          "compression.compact_axes=false"}),
            "");
  EXPECT_THAT(DescribeRisk({"optimizer.name=adamw", "training.steps=400"}), has_figure);
  EXPECT_THAT(DescribeRisk({"compression.ratio=32"}), has_figure);
  EXPECT_THAT(DescribeRisk({"compression.ratio=1", "compression.boundary.2.ratio=64",
                            "compression.boundary.5.ratio=64"}),
              has_figure);
  EXPECT_THAT(DescribeRisk({"compression.quantizer=rvq"}), testing::HasSubstr("do not cover"));
}

TEST(LossEstimateTest, CoversTheWidestMeasuredModel) {
  const auto estimate_gap = [](const std::string& width) {
    return EstimateGap({"model={vocab_size=32000,layers_per_stage=[1,1,1,1,1,1,1,1]}", width});
  };
  EXPECT_GE(estimate_gap("model.hidden_size=1024"), 0.19);
  EXPECT_FALSE(estimate_gap("model.hidden_size=1280"));
}

TEST(LossEstimateTest, IncludesSamplingWhereItWasMeasured) {
  EXPECT_GT(EstimateGap({}), EstimateGap({"training.backward=exact"}));
  EXPECT_GT(EstimateGap({"compression.ratio=1"}), 0);
  for (const char* setting : {"optimizer.name=adamw", "training.precision=bf16"}) {
    EXPECT_FALSE(EstimateGap({"training.backward=sampled", setting})) << setting;
    EXPECT_THAT(DescribeRisk({"training.backward=sampled", setting}),
                testing::HasSubstr("training.backward"));
  }
}

TEST(LossEstimateTest, IncludesDelayedMicrobatchesWhereTheyWereMeasured) {
  EXPECT_GT(EstimateGap({"training.delayed_microbatches=32"}),
            EstimateGap({"training.delayed_microbatches=0"}));
  for (const char* setting :
       {"optimizer.name=adamw", "optimizer.learning_rate=0.05", "training.microbatches=63"}) {
    EXPECT_FALSE(EstimateGap({"training.delayed_microbatches=32", setting})) << setting;
    EXPECT_THAT(DescribeRisk({"training.delayed_microbatches=32", setting}),
                testing::HasSubstr("training.delayed_microbatches"));
  }
}

TEST(LossEstimateTest, DoesNotCoverADelayWithTrainedWeightsOrAnotherMomentum) {
  RunDefinition definition =
      ParseConfig("model.layers_per_stage = [1, 1, 1, 1]", ".",
                  {"compression.ratio=1", "training.delayed_microbatches=32"})
          .definition;
  EXPECT_EQ(DescribeLossRisk(definition), "");
  definition.starting_point.is_trained = true;
  EXPECT_FALSE(EstimateLossGapPercent(definition));
  EXPECT_THAT(DescribeLossRisk(definition), testing::HasSubstr("from random weights"));
  EXPECT_THAT(DescribeRisk({"training.delayed_microbatches=32", "optimizer.momentum=0.99"}),
              testing::HasSubstr("optimizer.momentum = 0.95"));
}

TEST(LossEstimateTest, IsTheSameAfterARunFromTrainedWeightsHasResumed) {
  RunDefinition definition = ParseConfig("model.layers_per_stage = [1, 1, 1, 1, 1, 1, 1, 1]", ".",
                                         {"optimizer.name=adamw"})
                                 .definition;
  definition.starting_point.is_trained = true;
  definition.origin.initial_weights_digest = Digest().ToHex();
  ASSERT_EQ(DescribeLossRisk(definition), "");
  const RunDefinition stored = ParseDefinition(ListDefinition(definition));
  EXPECT_EQ(EstimateLossGapPercent(stored), EstimateLossGapPercent(definition));
  EXPECT_EQ(DescribeLossRisk(stored), "");
}

std::string GetBackward(const std::vector<std::string>& overrides) {
  return ParseConfig("model.layers_per_stage = [1, 1, 1, 1, 1, 1, 1, 1]", ".", overrides)
      .definition.training.backward;
}

TEST(DefaultBackwardTest, IsSampledWithMuonInInt8IfCompressionLeavesAMargin) {
  EXPECT_EQ(GetBackward({}), "sampled");
  EXPECT_EQ(GetBackward({"compression.ratio=1"}), "sampled");
  EXPECT_EQ(GetBackward({"model.hidden_size=256"}), "sampled");
  EXPECT_EQ(GetBackward({"model={hidden_size=2048,vocab_size=32000}"}), "sampled");
  for (const char* setting :
       {"optimizer.name=adamw", "training.precision=bf16", "model.hidden_size=128",
        "training.microbatches=2", "compression.ratio=32", "compression.quantizer=rvq",
        "training.backward=exact"}) {
    EXPECT_EQ(GetBackward({setting}), "exact") << setting;
  }
  EXPECT_EQ(GetBackward({"optimizer.name=adamw", "training.backward=sampled"}), "sampled");
}

int GetProductBits(const std::vector<std::string>& overrides) {
  return ParseConfig("model.layers_per_stage = [1, 1, 1, 1, 1, 1, 1, 1]", ".", overrides)
      .definition.training.product_bits;
}

TEST(DefaultProductBitsTest, Is7OnlyWhereItsLossWasMeasured) {
  EXPECT_EQ(GetProductBits({}), 7);
  for (const char* setting :
       {"optimizer.name=adamw", "training.precision=bf16", "model.hidden_size=128",
        "training.microbatches=2", "training.backward=exact", "training.product_bits=8"}) {
    EXPECT_EQ(GetProductBits({setting}), 8) << setting;
    EXPECT_EQ(GetProductBits({"training.backward=sampled", setting}), 8) << setting;
  }
  EXPECT_EQ(GetProductBits({"training.backward=exact", "training.product_bits=7"}), 7);
  RunDefinition trained = ParseConfig("", ".", {}).definition;
  ASSERT_EQ(trained.training.product_bits, 7);
  trained.starting_point.is_trained = true;
  SetDefaultProductBits(trained);
  EXPECT_EQ(trained.training.product_bits, 8);
}

TEST(DefaultProductBitsTest, StoredRunKeepsItsBitsAndOmits8) {
  for (const int bits : {7, 8}) {
    const std::vector<std::string> lines = ListDefinition(
        ParseConfig("", ".", {"training.product_bits=" + std::to_string(bits)}).definition);
    EXPECT_THAT(lines,
                testing::Contains(testing::HasSubstr("product_bits")).Times(bits == 7 ? 1 : 0));
    const RunDefinition stored = ParseDefinition(lines);
    Config config;
    ResolveDefinition(config, &stored);
    EXPECT_EQ(config.definition.training.product_bits, bits);
  }
}

int GetDelayedCount(const std::vector<std::string>& overrides) {
  return ParseConfig("model.layers_per_stage = [1, 1, 1, 1, 1, 1, 1, 1]", ".", overrides)
      .definition.training.delayed_microbatches;
}

TEST(DefaultDelayTest, IsHalfOfAStepWhereItWasMeasuredAndCanPay) {
  EXPECT_EQ(GetDelayedCount({}), 32);
  EXPECT_EQ(GetDelayedCount({"training.steps=9"}), 32);
  EXPECT_EQ(GetDelayedCount({"model.hidden_size=256", "training.microbatches=16"}), 8);
  EXPECT_EQ(GetDelayedCount({"training.delayed_microbatches=5"}), 5);
  for (const char* setting :
       {"optimizer.name=adamw", "optimizer.learning_rate=0.08", "training.precision=bf16",
        "training.backward=exact", "training.microbatches=8", "training.microbatches=256",
        "training.update_delay=0", "training.update_delay=1", "training.delayed_microbatches=0",
        "model.hidden_size=1024", "model.layers_per_stage=[2,2,2,2]",
        "model.layers_per_stage=[1,1,1,1,1,1,1,1,1,1]", "compression.ratio=1",
        "compression.ratio=32", "compression.standard_model=true", "optimizer.momentum=0.99"}) {
    EXPECT_EQ(GetDelayedCount({setting}), 0) << setting;
  }
}

TEST(DefaultDelayTest, StoredRunKeepsItsDelay) {
  for (const int count : {0, 24}) {
    const RunDefinition stored = ParseDefinition(
        ListDefinition(ParseConfig("model.layers_per_stage = [1, 1, 1, 1, 1, 1, 1, 1]", ".",
                                   {"training.delayed_microbatches=" + std::to_string(count)})
                           .definition));
    Config config;
    ResolveDefinition(config, &stored);
    EXPECT_EQ(config.definition.training.delayed_microbatches, count);
  }
}

TEST(DefaultBackwardTest, StoredRunKeepsItsBackwardPass) {
  for (const char* backward : {"exact", "sampled"}) {
    const RunDefinition stored = ParseDefinition(ListDefinition(
        ParseConfig("", ".", {std::string("training.backward=") + backward}).definition));
    Config config;
    ResolveDefinition(config, &stored);
    EXPECT_EQ(config.definition.training.backward, backward);
  }
}

}  // namespace
}  // namespace farpipe
