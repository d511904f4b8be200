#include "codec/compact_axes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "codec/test_boundary.h"

namespace farpipe {
namespace {

constexpr PipelineShape kSmallStep{.stage_count = 2,
                                   .hidden_size = 128,
                                   .vocab_size = 100,
                                   .microbatch_count = 2,
                                   .microbatch_size = 1,
                                   .sequence_length = 1024};
const CompressionSettings kCompact{.standard_model = true, .compact_axes = true};

Matrix<float> DecodeAxes(const Bytes& bytes, size_t size, size_t axis_count) {
  ThreadPool pool;
  ByteReader reader(bytes);
  Matrix<float> axes = ReadCompactAxes(reader, size, axis_count, pool);
  reader.RequireEnd();
  return axes;
}

TEST(CompactAxesTest, KeepsTheFirstAxesOfAnOrthogonalMatrix) {
  constexpr size_t kSize = 70;
  ThreadPool pool;
  for (const Matrix<float>& axes :
       {CreateRandomOrthonormal(kSize, kSize, {1}, pool), CreateIdentityMatrix(kSize)}) {
    for (const size_t axis_count : {1, 20, 69}) {
      const Bytes bytes = EncodeCompactAxes(axes, axis_count, pool);
      EXPECT_EQ(bytes.size(), ComputeCompactAxesSizeBytes(kSize, axis_count));
      const Matrix<float> decoded = DecodeAxes(bytes, kSize, axis_count);
      EXPECT_LT(MeasureOrthogonalityError(decoded.view(), pool), 1e-5);
      const Matrix<float> cosines = ComputeProduct(Transpose(axes), decoded, pool);
      for (size_t i = 0; i < axis_count; ++i) EXPECT_GT(std::abs(cosines(i, i)), 0.99) << i;
    }
  }
}

TEST(CompactAxesTest, RefusesAnInvalidPivotAndTruncatedBytes) {
  ThreadPool pool;
  Bytes bytes = EncodeCompactAxes(CreateIdentityMatrix(8), 2, pool);
  EXPECT_THROW(DecodeAxes({bytes.begin(), bytes.end() - 1}, 8, 2), RefusalError);
  bytes[0] = Bytes::value_type{8};
  EXPECT_THROW(DecodeAxes(bytes, 8, 2), RefusalError);
}

TEST(CompactAxesTest, SynchronizationTakesASmallShareAtAnyBatch) {
  for (const int hidden_size : {128, 576, 2048}) {
    for (const int microbatch_count : {1, 4, 16, 256}) {
      const PipelineShape shape{2, hidden_size, 49152, microbatch_count, 1, 512};
      const BoundaryLayout layout = ResolveCompression(kCompact, shape).boundaries[0];
      const double step_bytes = 512.0 * microbatch_count * hidden_size * 2 / 8;
      EXPECT_EQ(layout.rank, hidden_size);
      EXPECT_LT(layout.forward.sync_size_bytes, 0.12 * step_bytes);
      EXPECT_LT(layout.backward.sync_size_bytes, 0.01 * step_bytes);
      EXPECT_GE(std::min(layout.forward.ratio, layout.backward.ratio), 8);
    }
  }
}

TEST(CompactAxesTest, LowersBothErrorsOfASmallStep) {
  const auto measure_errors = [](const CompressionSettings& settings) {
    TestBoundary boundary(kSmallStep, settings);
    boundary.RunSteps(12, 0);
    EXPECT_EQ(GetCodecBytes(*boundary.GetVersion()).size(),
              boundary.codec.layout().forward.sync_size_bytes);
    const Matrix<float> hidden = boundary.DrawActivations();
    const Matrix<float> gradient = boundary.DrawGradient();
    const Exchange exchange = boundary.RunMicrobatch(hidden, gradient);
    return std::pair(ComputeRelativeError(exchange.decoded.hidden, hidden),
                     ComputeRelativeError(exchange.gradient, gradient));
  };
  const auto compact_errors = measure_errors(kCompact);
  const auto full_errors = measure_errors({.standard_model = true});
  EXPECT_LT(compact_errors.first, 0.6 * full_errors.first);
  EXPECT_LT(compact_errors.second, 0.8 * full_errors.second);
}

TEST(CompactAxesTest, ADecodedStateContinuesWithTheSameBytesOnAnyThreadCount) {
  TestBoundary unbroken(kSmallStep, kCompact);
  TestBoundary resumed(kSmallStep, kCompact, 3);
  unbroken.RunSteps(6, 0);
  resumed.RunSteps(3, 0);
  resumed.state = resumed.codec.DecodeState(GetCodecStateBytes(*resumed.state), resumed.pool);
  resumed.RunSteps(3, 0);
  EXPECT_TRUE(
      std::ranges::equal(GetCodecStateBytes(*resumed.state), GetCodecStateBytes(*unbroken.state)));
  EXPECT_LE(GetCodecStateBytes(*resumed.state).size(), resumed.codec.GetStateSizeBytes());
}

TEST(CompactAxesTest, CodesMessagesOfZeros) {
  TestBoundary boundary(kSmallStep, kCompact);
  const Matrix<float> zeros = CreateZeroMatrix(kSmallStep.GetRowCount(), kSmallStep.hidden_size);
  for (int step = 0; step < 4; ++step) {
    const Exchange exchange = boundary.RunMicrobatch(zeros, zeros);
    EXPECT_LT(ComputeInnerProduct(exchange.decoded.hidden, exchange.decoded.hidden), 1e-20);
    boundary.FinishStep(exchange, 0);
  }
}

}  // namespace
}  // namespace farpipe
