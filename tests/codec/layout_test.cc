#include "codec/layout.h"

#include <gtest/gtest.h>

#include "codec/quantizer.h"
#include "codec/test_boundary.h"
#include "support/expect_error.h"

namespace farpipe {
namespace {

constexpr PipelineShape kShape{.stage_count = 4,
                               .hidden_size = 512,
                               .vocab_size = 4096,
                               .microbatch_count = 64,
                               .microbatch_size = 1,
                               .sequence_length = 2048};

TEST(LayoutTest, BytesSentMeetTheRatioInEachDirection) {
  constexpr PipelineShape kSmallShape{2, 160, 50000, 16, 2, 300};
  for (const QuantizerType& type : ListQuantizerTypes()) {
    for (const double ratio : {3.0, 8.0, 32.0}) {
      SCOPED_TRACE(fmt::format("{} at {}x", type.name, ratio));
      TestBoundary boundary(kSmallShape, {.defaults = {ratio, std::string(type.name)}});
      boundary.RunSteps(2, 0.01);
      const Exchange exchange =
          boundary.RunMicrobatch(boundary.DrawActivations(), boundary.DrawGradient());
      const auto compute_ratio = [&](size_t message_size_bytes, size_t sync_size_bytes) {
        const size_t count = kSmallShape.microbatch_count;
        const size_t sent = count * (message_size_bytes + 250) + sync_size_bytes + 250;
        return 2.0 * kSmallShape.hidden_size * kSmallShape.GetRowCount() *
               kSmallShape.microbatch_count / static_cast<double>(sent);
      };
      EXPECT_GE(compute_ratio(exchange.encoded.message.size(),
                              GetCodecBytes(*boundary.GetVersion()).size()),
                ratio);
      EXPECT_GE(compute_ratio(exchange.gradient_message.size(), boundary.feedback.size()), ratio);
    }
  }
}

TEST(LayoutTest, TheForwardBudgetIncludesValidation) {
  const BoundaryLayout unreserved =
      ResolveCompression({.standard_model = true}, kShape).boundaries.at(0);
  for (const auto& [stage_count, share, auditing] : {std::tuple{8, 0.01, Auditing::kOn},
                                                     {8, 0.02, Auditing::kOff},
                                                     {2, 0.025, Auditing::kOn},
                                                     {2, 0.08, Auditing::kOff}}) {
    SCOPED_TRACE(share);
    PipelineShape shape = kShape;
    shape.stage_count = stage_count;
    shape.validation_share = share;
    const BoundaryLayout layout =
        ResolveCompression({.standard_model = true}, shape).boundaries.at(0);
    EXPECT_NEAR(ComputeForwardRatio(shape, layout, auditing), 8.01, 0.01);
    EXPECT_EQ(layout.backward, unreserved.backward);
    EXPECT_EQ(ResolveCompression({.standard_model = true, .reserve_validation = false}, shape)
                  .boundaries.at(0),
              unreserved);
  }
}

TEST(LayoutTest, ValidationTakesNoBitsThatTheLossPromiseNeeds) {
  PipelineShape shape = kShape;
  shape.stage_count = 8;
  const BoundaryLayout unreserved =
      ResolveCompression({.standard_model = true}, shape).boundaries.at(0);
  shape.validation_share = 0.08;
  EXPECT_EQ(ResolveCompression({.standard_model = true}, shape).boundaries.at(0), unreserved);
}

TEST(LayoutTest, TheDefaultValidationTakesNoBitsFromASubspace) {
  PipelineShape shape = kShape;
  shape.validation_share = 0.01;
  EXPECT_EQ(ResolveCompression({}, shape).boundaries, ResolveCompression({}, kShape).boundaries);
}

// Backward codebooks are sent forward. The backward messages have no token IDs, so at these shapes
// they can afford at least the forward bits.
TEST(LayoutTest, ForwardBitsLeaveRoomForBackwardCodebooks) {
  constexpr PipelineShape kHalfWidthShape{4, 256, 4096, 32, 1, 1024};
  for (const char* quantizer : {"rvq", "transform_rvq"}) {
    for (const PipelineShape& shape : {kShape, kHalfWidthShape}) {
      for (const double ratio : {8.0, 32.0}) {
        const BoundaryLayout layout =
            ResolveCompression({.defaults = {ratio, quantizer}}, shape).boundaries.at(0);
        SCOPED_TRACE(fmt::format("{} at {}x, hidden size {}", quantizer, ratio, shape.hidden_size));
        EXPECT_GE(layout.backward.bits, layout.forward.bits);
        EXPECT_GE(std::min(layout.forward.ratio, layout.backward.ratio), ratio);
      }
    }
  }
}

TEST(LayoutTest, DefaultRecipeUsesTheWholeBudgetAtAnyWidth) {
  for (const int hidden_size : {200, 512, 2048}) {
    for (const double ratio : {4.0, 8.0, 16.0, 32.0, 64.0}) {
      PipelineShape shape = kShape;
      shape.hidden_size = hidden_size;
      const BoundaryLayout layout =
          ResolveCompression({.defaults = {.ratio = ratio}}, shape).boundaries.at(0);
      for (const DirectionLayout& direction : {layout.forward, layout.backward}) {
        EXPECT_GE(direction.ratio, ratio);
        EXPECT_LT(direction.ratio, 1.01 * ratio) << hidden_size;
      }
    }
  }
}

TEST(LayoutTest, EachBoundaryAndDirectionCanBeSetOnItsOwn) {
  const CompressionLayout layout = ResolveCompression(
      {.defaults = {.ratio = 8, .quantizer = "scalar", .rank = 64, .bits = 4},
       .boundaries = {{0, {.ratio = 1}},
                      {2, {.ratio = 32, .backward_quantizer = "rvq", .backward_bits = 1.5}}}},
      kShape);
  EXPECT_FALSE(layout.boundaries[0].IsCompressed());
  EXPECT_EQ(layout.boundaries[1].rank, 64);
  EXPECT_EQ(layout.boundaries[1].backward.bits, 4);
  EXPECT_EQ(layout.boundaries[2].forward.quantizer, "scalar");
  EXPECT_GE(layout.boundaries[2].forward.ratio, 32);
  EXPECT_EQ(layout.boundaries[2].backward.quantizer, "rvq");
  EXPECT_EQ(layout.boundaries[2].backward.bits, 1.5);
  EXPECT_EQ(layout.anchor_ranks[0], 0);
  EXPECT_GT(layout.anchor_ranks[1], 0);
}

TEST(LayoutTest, ErrorsNameTheSetting) {
  const auto resolve = [](const BoundarySettings& settings) {
    ResolveCompression({.defaults = settings}, kShape);
  };
  EXPECT_ERROR(Error, resolve({.ratio = 0.5}), "compression.ratio (0.5) must be at least 1");
  EXPECT_ERROR(Error, resolve({.ratio = 1000}), "compression.ratio (1000) cannot be met");
  EXPECT_ERROR(Error, resolve({.ratio = 8, .quantizer = "bf16", .rank = 128}),
               "rank 128 at 16 bits");
  EXPECT_ERROR(Error, resolve({.ratio = 8, .quantizer = "zip"}), "must be one of: bf16, scalar");
  EXPECT_ERROR(Error, resolve({.ratio = 8, .rank = 513}), "compression.rank (513)");
  EXPECT_ERROR(Error, resolve({.ratio = 8, .quantizer = "scalar", .bits = 9}), "between 1 and 8");
  EXPECT_ERROR(Error, resolve({.ratio = 8, .quantizer = "scalar", .bits = 2.5}),
               "must be an integer");
  EXPECT_ERROR(Error, ResolveCompression({.boundaries = {{3, {.ratio = 4}}}}, kShape),
               "compression.boundary.3 does not exist");
  EXPECT_ERROR(Error, ResolveCompression({.boundaries = {{1, {.rank = -1}}}}, kShape),
               "compression.boundary.1.rank (-1)");
}

}  // namespace
}  // namespace farpipe
