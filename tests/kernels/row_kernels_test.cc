// Element-wise kernels at the limits of their range. tests/model checks their gradients.

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <vector>

#include "kernels/convert.h"
#include "kernels/cross_entropy.h"
#include "kernels/rms_norm.h"
#include "kernels/rotary.h"
#include "kernels/swiglu.h"
#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

// Half a unit in the last place of bf16, with a margin for the fp32 arithmetic before it.
constexpr double kBf16Tolerance = 0.00391;

class RowKernelTest : public testing::Test {
  ScopedFlushToZero flush_to_zero_;
};

TEST_F(RowKernelTest, RoundingMatchesScalarForEveryExponentAndTie) {
  std::vector<float> values;
  std::vector<Bf16> expected;
  for (uint32_t upper = 0; upper <= 0xffff; ++upper) {
    for (const uint32_t lower : {0x0000, 0x0001, 0x7fff, 0x8000, 0x8001, 0xffff}) {
      values.push_back(std::bit_cast<float>(upper << 16 | lower));
      expected.push_back(RoundToBf16(values.back()));
    }
  }
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    Matrix<Bf16> rounded(1, values.size());
    RoundToBf16(values, rounded.span());
    EXPECT_TRUE(std::ranges::equal(rounded.span(), expected));
    return ComputeMatrixDigest(rounded);
  });
  EXPECT_EQ(ConvertToFloat(RoundToBf16(1 + 0x1p-8F)), 1);
  EXPECT_EQ(ConvertToFloat(RoundToBf16(1 + 0x3p-8F)), 1 + 0x1p-6F);
}

TEST_F(RowKernelTest, SwigluIsAccurateForEveryGateUpTo2To30) {
  Matrix<Bf16> gate(2, RoundToBf16(0x1p30F).bits);
  Matrix<Bf16> up(2, gate.column_count());
  std::ranges::fill(up.span(), RoundToBf16(1));
  for (size_t i = 0; i < gate.column_count(); ++i) {
    gate(0, i) = {static_cast<uint16_t>(i)};
    gate(1, i) = {static_cast<uint16_t>(i | 0x8000)};
  }
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    Matrix<Bf16> output(gate.row_count(), gate.column_count());
    ApplySwiglu(gate.view(), up.view(), output.view());
    for (size_t i = 0; i < gate.span().size(); ++i) {
      const double x = ConvertToFloat(gate.span()[i]);
      const double expected = x / (1 + std::exp(-x));
      EXPECT_NEAR(ConvertToFloat(output.span()[i]), expected,
                  std::abs(expected) * kBf16Tolerance + 1e-35)
          << x;
    }
    return ComputeMatrixDigest(output);
  });
}

TEST_F(RowKernelTest, CrossEntropyIsAccurateForSmallAndLargeLogits) {
  constexpr size_t kSize = 1003;
  constexpr size_t kTarget = 1001;
  for (const float deviation : {0.01F, 3.0F, 150.0F}) {
    ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
      Matrix<float> logits = CreateRandomMatrix(1, kSize, 1, deviation);
      std::vector<double> expected;
      double sum = 0;
      for (const double logit : logits.span()) sum += expected.emplace_back(std::exp(logit));
      for (double& probability : expected) probability /= sum;
      const double expected_loss = std::log(sum) - logits(0, kTarget);
      expected[kTarget] -= 1;
      Matrix<Bf16> gradient(1, kSize);
      const double loss = ComputeCrossEntropy(logits.span(), kTarget, gradient.span());
      EXPECT_NEAR(loss, expected_loss, 1e-6);
      EXPECT_LT(ComputeRelativeError(gradient.span(), expected), kBf16Tolerance);
      return ComputeMatrixDigest(gradient) + ComputeDigest(AsBytes(std::span(&loss, 1)));
    });
  }
}

TEST_F(RowKernelTest, RotaryAnglesAreAccurateAtLatePositions) {
  constexpr size_t kPositionCount = 32768;
  const std::vector<float> input = {1, 1, 0, 0};
  Matrix<Bf16> output(1, 4);
  RotaryTable(kPositionCount, 4, 10000)
      .Rotate({input.data(), 1, 4}, {kPositionCount, kPositionCount - 1}, output.view());
  const double angle = kPositionCount - 1;
  const std::vector<double> expected = {std::cos(angle), std::cos(angle / 100), std::sin(angle),
                                        std::sin(angle / 100)};
  EXPECT_LT(ComputeRelativeError(output.span(), expected), kBf16Tolerance);
}

TEST_F(RowKernelTest, RmsNormKeepsZeroRowAndExposesOverflow) {
  const std::vector<float> input = {0, 0, 1e30F, 1};
  Matrix<Bf16> normalized(2, 2);
  std::vector<float> inverse_rms(2);
  NormalizeRows({input.data(), 2, 2}, 1e-5F, normalized.view(), inverse_rms);
  EXPECT_EQ(ConvertToFloat(normalized(0, 0)), 0);
  EXPECT_TRUE(std::isnan(ConvertToFloat(normalized(1, 1))));
}

}  // namespace
}  // namespace farpipe
