#include <gtest/gtest.h>

#include <algorithm>

#include "codec/test_boundary.h"
#include "kernels/bf16.h"

namespace farpipe {
namespace {

constexpr PipelineShape kShape{.stage_count = 2,
                               .hidden_size = 32,
                               .vocab_size = 100,
                               .microbatch_count = 16,
                               .microbatch_size = 1,
                               .sequence_length = 1024};
const CompressionSettings kStandard{.standard_model = true, .error_diffusion = true};

Bytes CopyBytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

// Returns the mean of <gradient row, error row>^2 over all pairs of rows: the second-order estimate
// of what the error adds to the loss.
double ComputeLossSensitiveError(TestBoundary& boundary) {
  const Matrix<float> hidden = boundary.DrawActivations();
  const Matrix<float> gradient = boundary.DrawGradient();
  Matrix<float> error = boundary.RunMicrobatch(hidden, gradient).decoded.hidden;
  AddScaledRow(hidden.span().data(), -1, error.span());
  const Matrix<float> products = ComputeProduct(gradient, Transpose(error), boundary.pool);
  return ComputeInnerProduct(products, products);
}

TEST(StandardModelTest, KeepsEveryAxisAndMeetsTheRatioWithoutAnchors) {
  const CompressionLayout layout = ResolveCompression(kStandard, kShape);
  const BoundaryLayout& boundary = layout.boundaries[0];
  EXPECT_EQ(boundary.rank, kShape.hidden_size);
  EXPECT_FALSE(boundary.IsSubspace());
  EXPECT_EQ(boundary.mean_count, kShape.vocab_size + 1);
  EXPECT_EQ(layout.anchor_ranks, std::vector<int>(2, 0));
  EXPECT_GE(std::min(boundary.forward.ratio, boundary.backward.ratio), 8);

  TestBoundary test(kShape, kStandard);
  test.RunSteps(4, 0);
  EXPECT_EQ(GetCodecBytes(*test.GetVersion()).size(), boundary.forward.sync_size_bytes);
  EXPECT_LE(GetCodecStateBytes(*test.state).size(), test.codec.GetStateSizeBytes());
}

TEST(StandardModelTest, ValidationBypassesTheCode) {
  TestBoundary boundary(kShape, kStandard);
  boundary.RunSteps(3, 0);
  const Matrix<float> hidden = boundary.DrawActivations();
  const EncodedActivations encoded = boundary.codec.EncodeActivations(
      boundary.GetVersion(), MessageKind::kValidation, Step(3), Microbatch(0), boundary.tokens,
      hidden.span(), boundary.pool);
  const DecodedActivations decoded =
      boundary.codec.DecodeActivations(boundary.GetVersion(), MessageKind::kValidation, Step(3),
                                       Microbatch(0), encoded.message.span(), boundary.pool);
  EXPECT_EQ(decoded.tokens, boundary.tokens);
  for (size_t i = 0; i < hidden.span().size(); ++i) {
    ASSERT_EQ(decoded.hidden.span()[i], ConvertToFloat(RoundToBf16(hidden.span()[i]))) << i;
  }
}

TEST(StandardModelTest, AxisWeightsLowerTheErrorThatTheLossSees) {
  TestBoundary weighted(kShape, kStandard);
  TestBoundary unweighted(kShape, {.standard_model = true, .weighted_axes = false});
  weighted.RunSteps(20, 0);
  unweighted.RunSteps(20, 0);
  EXPECT_LT(ComputeLossSensitiveError(weighted), 0.8 * ComputeLossSensitiveError(unweighted));
}

TEST(StandardModelTest, UnitSlopeUndoesTheShrinkageOfActivations) {
  const auto measure_slope = [](bool unit_slope) {
    TestBoundary boundary(kShape, {.standard_model = true, .unit_slope = unit_slope});
    boundary.RunSteps(10, 0);
    const Matrix<float> hidden = boundary.DrawActivations();
    const Exchange exchange = boundary.RunMicrobatch(hidden, boundary.DrawGradient());
    return ComputeInnerProduct(exchange.decoded.hidden, hidden) /
           ComputeInnerProduct(hidden, hidden);
  };
  // The gains are limited, so the axes with the least variance still shrink.
  EXPECT_NEAR(measure_slope(true), 1, 0.75 * (1 - measure_slope(false)));
}

// The first row has no prediction, so only its own codes keep it from zero.
TEST(StandardModelTest, ASmallRowIsNotDecodedToZero) {
  const auto measure_energy_share = [](bool fill_zero_rows) {
    TestBoundary boundary(kShape, {.standard_model = true, .fill_zero_rows = fill_zero_rows});
    Matrix<float> hidden = boundary.DrawActivations();
    const std::span<float> row = hidden.view().GetRowSpan(0);
    for (float& value : row) value /= 16;
    Exchange exchange = boundary.RunMicrobatch(hidden, boundary.DrawGradient());
    const std::span<const float> decoded_row = exchange.decoded.hidden.view().GetRowSpan(0);
    return ComputeDot(decoded_row, decoded_row) / ComputeDot(row, row);
  };
  EXPECT_EQ(measure_energy_share(false), 0);
  EXPECT_NEAR(measure_energy_share(true), 1.0 / 16, 0.05);
}

TEST(StandardModelTest, GradientsAreNotShrunk) {
  TestBoundary boundary(kShape, kStandard);
  boundary.RunSteps(10, 0);
  const Matrix<float> gradient = boundary.DrawGradient();
  const Exchange exchange = boundary.RunMicrobatch(boundary.DrawActivations(), gradient);
  EXPECT_NEAR(
      ComputeInnerProduct(exchange.gradient, gradient) / ComputeInnerProduct(gradient, gradient), 1,
      0.02);
  EXPECT_LT(ComputeRelativeError(exchange.gradient, gradient), 0.2);
}

// The embedding's gradient is the sum of the rows of each token, and other weights' are similar.
TEST(StandardModelTest, ErrorDiffusionLowersTheErrorOfEachTokensSum) {
  const auto measure_sum_error = [](bool error_diffusion) {
    TestBoundary boundary(kShape, {.standard_model = true, .error_diffusion = error_diffusion});
    boundary.RunSteps(10, 0);
    const Matrix<float> gradient = boundary.DrawGradient();
    const auto sum_token_rows = [&](const Matrix<float>& rows) {
      Matrix<float> sums = CreateZeroMatrix(kShape.vocab_size, kShape.hidden_size);
      for (size_t row = 0; row < rows.row_count(); ++row) {
        AddScaledRow(&rows(row, 0), 1, sums.view().GetRowSpan(boundary.tokens[row]));
      }
      return sums;
    };
    const Exchange exchange = boundary.RunMicrobatch(boundary.DrawActivations(), gradient);
    return ComputeRelativeError(sum_token_rows(exchange.gradient), sum_token_rows(gradient));
  };
  EXPECT_LT(measure_sum_error(true), 0.5 * measure_sum_error(false));
}

// Each step dithers differently, so the error of the mean falls as 1 / step_count if it has no
// bias.
TEST(StandardModelTest, DiffusedErrorsHaveZeroMean) {
  constexpr int kStepCount = 40;
  TestBoundary boundary(kShape, kStandard);
  boundary.RunSteps(10, 0);
  const Matrix<float> gradient = boundary.DrawGradient();
  Matrix<float> mean = CreateZeroMatrix(gradient.row_count(), gradient.column_count());
  double mean_error = 0;
  for (int step = 0; step < kStepCount; ++step) {
    const Exchange exchange = boundary.RunMicrobatch(boundary.DrawActivations(), gradient);
    AddScaledRow(exchange.gradient.span().data(), 1.0F / kStepCount, mean.span());
    mean_error += ComputeRelativeError(exchange.gradient, gradient) / kStepCount;
    boundary.FinishStep(exchange, 0);
  }
  EXPECT_LT(ComputeRelativeError(mean, gradient), 1.1 * mean_error / kStepCount);
}

TEST(StandardModelTest, TokenMeansRemoveWhatDependsOnTheFrequentTokens) {
  // The table has fewer rows than the vocabulary, and the tokens in use have the highest IDs.
  PipelineShape shape = kShape;
  shape.vocab_size = 3000;
  shape.microbatch_count = 64;
  TestBoundary boundary(shape, kStandard);
  ASSERT_LT(boundary.codec.layout().mean_count, 2700);
  for (size_t i = 0; i < boundary.tokens.size(); ++i) {
    boundary.tokens[i] = 2999 - static_cast<int32_t>(i % 800);
  }
  const Matrix<float> embeddings = CorrelatedSource(32, 9, 30, 0).DrawRows(800, 0);
  std::vector<double> errors;
  for (int step = 0; step < 10; ++step) {
    Matrix<float> hidden = boundary.DrawActivations();
    for (size_t row = 0; row < hidden.row_count(); ++row) {
      AddScaledRow(embeddings.view().GetRow(row % 800), 1, hidden.view().GetRowSpan(row));
    }
    const Exchange exchange = boundary.RunMicrobatch(hidden, boundary.DrawGradient());
    errors.push_back(ComputeRelativeError(exchange.decoded.hidden, hidden));
    boundary.FinishStep(exchange, 0);
  }
  EXPECT_LT(errors.back(), errors.front() / 20);
}

TEST(StandardModelTest, ADecodedStateContinuesWithTheSameBytesOnAnyThreadCount) {
  TestBoundary unbroken(kShape, kStandard);
  TestBoundary resumed(kShape, kStandard, 3);
  unbroken.RunSteps(6, 0);
  resumed.RunSteps(3, 0);
  resumed.state = resumed.codec.DecodeState(GetCodecStateBytes(*resumed.state), resumed.pool);
  resumed.RunSteps(3, 0);
  EXPECT_EQ(CopyBytes(GetCodecStateBytes(*resumed.state)),
            CopyBytes(GetCodecStateBytes(*unbroken.state)));
}

TEST(StandardModelTest, CodesMessagesOfZeros) {
  TestBoundary boundary(kShape, {.defaults = {.ratio = 8, .rank = 16}, .standard_model = true});
  const Matrix<float> zeros = CreateZeroMatrix(kShape.GetRowCount(), kShape.hidden_size);
  for (int step = 0; step < 4; ++step) {
    const Exchange exchange = boundary.RunMicrobatch(zeros, zeros);
    EXPECT_LT(ComputeInnerProduct(exchange.decoded.hidden, exchange.decoded.hidden), 1e-20);
    boundary.FinishStep(exchange, 0);
  }
}

// The source's variance falls as 1 / k, so the best 8 of 32 axes hold 69% and others about 25%.
TEST(CalibrationTest, TheProjectorFindsThePrincipalAxes) {
  const auto measure_retained_energy = [](CompressionSettings settings) {
    settings.defaults = {.ratio = 8, .rank = 8, .bits = 4};
    TestBoundary boundary(kShape, settings);
    boundary.RunSteps(20, 0);
    const Matrix<float> hidden = boundary.DrawActivations();
    const ConstMatrixView<float> projector{GetProjector(*boundary.GetVersion()).data(), 32, 8};
    const Matrix<float> projected = ComputeProduct(hidden, projector, boundary.pool);
    return ComputeInnerProduct(projected, projected) / ComputeInnerProduct(hidden, hidden);
  };
  EXPECT_LT(measure_retained_energy({}), 0.4);
  EXPECT_GT(measure_retained_energy({.calibration_steps = 12}), 0.62);
  EXPECT_GT(measure_retained_energy(kStandard), 0.62);
}

}  // namespace
}  // namespace farpipe
