#include "config/compression_defaults.h"

#include <gtest/gtest.h>

#include "config/config.h"

namespace farpipe {
namespace {

RunDefinition CreateDefinition(const std::vector<std::string>& overrides,
                               const StartingPoint& starting_point = {}) {
  Config config = ParseConfig("model.layers_per_stage = [3, 3, 3, 3, 3, 3, 3, 3]", ".", overrides);
  config.definition.starting_point = starting_point;
  ResolveDefinition(config, nullptr);
  return config.definition;
}

bool IsStandard(const std::vector<std::string>& overrides,
                const StartingPoint& starting_point = {}) {
  return CreateDefinition(overrides, starting_point).compression.standard_model;
}

TEST(CompressionDefaultsTest, OnlyMuonFromScratchAndItsModelsUseTheSubspaceMethod) {
  EXPECT_FALSE(IsStandard({}));
  EXPECT_FALSE(IsStandard({}, {.is_trained = true, .has_projectors = true}));
  EXPECT_TRUE(IsStandard({"optimizer.name=adamw"}));
  EXPECT_TRUE(IsStandard({}, {.is_trained = true}));
  EXPECT_TRUE(IsStandard({"compression.ratio=1"}));
}

TEST(CompressionDefaultsTest, AdamWUsesTheSubspaceMethodAtWidth128) {
  EXPECT_FALSE(IsStandard({"optimizer.name=adamw", "model.hidden_size=128"}));
  EXPECT_TRUE(IsStandard({"optimizer.name=adamw", "model.hidden_size=256"}));
  EXPECT_TRUE(IsStandard({"optimizer.name=adamw", "model.hidden_size=128"}, {.is_trained = true}));
}

TEST(CompressionDefaultsTest, AVocabularyTooLargeForAnchorsGetsAStandardModel) {
  EXPECT_FALSE(IsStandard({"model.hidden_size=2048", "model.vocab_size=32000"}));
  EXPECT_TRUE(IsStandard({"model.hidden_size=2048", "model.vocab_size=128256"}));
  EXPECT_TRUE(IsStandard({"model.hidden_size=2048", "model.vocab_size=50257"}));
  EXPECT_TRUE(IsStandard({"model.hidden_size=128", "model.vocab_size=32768"}));
}

TEST(CompressionDefaultsTest, AdamWStartsItsSubspaceOnCoordinateAxes) {
  const RunDefinition adamw =
      CreateDefinition({"optimizer.name=adamw", "compression.standard_model=false"});
  EXPECT_TRUE(adamw.compression.axis_aligned);
  EXPECT_EQ(adamw.compression.anchor_rate_scale, 5);
  EXPECT_EQ(adamw.optimizer.learning_rate, 0.002);
  const RunDefinition muon = CreateDefinition({});
  EXPECT_FALSE(muon.compression.axis_aligned);
  EXPECT_EQ(muon.compression.anchor_rate_scale, 1);
  EXPECT_EQ(muon.optimizer.learning_rate, 0.02);
}

TEST(CompressionDefaultsTest, TrainedAnchorsKeepTheirBasis) {
  StartingPoint point{.is_trained = true, .has_projectors = true};
  EXPECT_FALSE(CreateDefinition({"optimizer.name=adamw"}, point).compression.axis_aligned);
  point.has_axis_aligned_anchors = true;
  EXPECT_TRUE(CreateDefinition({}, point).compression.axis_aligned);
}

TEST(CompressionDefaultsTest, OnlyAStandardModelDiffusesErrors) {
  EXPECT_FALSE(CreateDefinition({}).compression.error_diffusion);
  EXPECT_TRUE(CreateDefinition({"compression.standard_model=true"}).compression.error_diffusion);
}

BoundaryLayout ResolveFirstBoundary(const std::vector<std::string>& overrides) {
  const RunDefinition definition = CreateDefinition(overrides);
  return ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries[0];
}

TEST(CompressionDefaultsTest, ANarrowSubspaceHasHalfTheWidthAt8x) {
  EXPECT_EQ(ResolveFirstBoundary({"model.hidden_size=64"}).rank, 32);
  EXPECT_EQ(ResolveFirstBoundary({"model.hidden_size=128"}).rank, 64);
  EXPECT_EQ(ResolveFirstBoundary({"model.hidden_size=128", "compression.ratio=32"}).rank, 16);
  EXPECT_EQ(ResolveFirstBoundary({"model.hidden_size=512"}).rank, 192);
}

TEST(CompressionDefaultsTest, AStandardModelKeepsItsBitsInASmallStep) {
  const BoundaryLayout layout =
      ResolveFirstBoundary({"compression.standard_model=true", "training.microbatches=2"});
  EXPECT_GT(layout.forward.bits, 1.7);
  EXPECT_GT(layout.backward.bits, 1.9);
}

TEST(CompressionDefaultsTest, OnlyLargeStepsSampleTheProjectorsRows) {
  const auto get_interval = [](int microbatch_count) {
    return CreateDefinition({"training.sequence_length=2048",
                             "training.microbatches=" + std::to_string(microbatch_count)})
        .compression.projector_row_interval;
  };
  EXPECT_EQ(get_interval(8), 1);
  EXPECT_EQ(get_interval(63), 7);
  EXPECT_EQ(get_interval(64), 16);
  EXPECT_EQ(get_interval(512), 16);
  EXPECT_EQ(CreateDefinition(
                {"training={sequence_length=2048,microbatches=512}", "model.hidden_size=256"})
                .compression.projector_row_interval,
            8);
}

TEST(CompressionDefaultsTest, GivenSettingsChooseTheMethod) {
  EXPECT_TRUE(IsStandard({"compression.standard_model=true"}));
  EXPECT_FALSE(IsStandard({"optimizer.name=adamw", "compression.standard_model=false"}));
  EXPECT_FALSE(IsStandard({"optimizer.name=adamw", "compression.boundary.2.rank=64"}));
}

TEST(CompressionDefaultsTest, OnlyASubspaceOverPlainTrainedWeightsIsCalibrated) {
  const auto get_steps = [](const StartingPoint& point) {
    return CreateDefinition({"compression.standard_model=false"}, point)
        .compression.calibration_steps;
  };
  EXPECT_GT(get_steps({.is_trained = true}), 0);
  EXPECT_EQ(get_steps({}), 0);
  EXPECT_EQ(get_steps({.is_trained = true, .has_projectors = true}), 0);
}

TEST(CompressionDefaultsTest, AnchorsAddAtMostATenthToTheLargeModel) {
  for (const int vocab_size : {32000, 128256}) {
    const RunDefinition definition = CreateDefinition(
        {"model.hidden_size=2048", "model.intermediate_size=5504",
         "compression.standard_model=false", "model.vocab_size=" + std::to_string(vocab_size)});
    const CompressionLayout layout =
        ResolveCompression(definition.compression, definition.GetPipelineShape());
    size_t model_count = 0;
    size_t anchor_count = 0;
    for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
      for (const TensorSpec& tensor : ListTensors(definition.GetStageShape(Stage(stage)))) {
        model_count += tensor.row_count * tensor.column_count;
      }
      if (stage > 0) anchor_count += static_cast<size_t>(layout.anchor_ranks[stage]) * vocab_size;
    }
    EXPECT_LE(anchor_count, model_count / 10) << vocab_size;
    EXPECT_GE(anchor_count, model_count / 20) << vocab_size;
  }
}

TEST(CompressionDefaultsTest, TrainedAnchorsKeepTheirRank) {
  const StartingPoint point{.is_trained = true, .has_projectors = true, .anchor_rank = 200};
  EXPECT_EQ(CreateDefinition({}, point).compression.anchor_rank, 200);
}

}  // namespace
}  // namespace farpipe
