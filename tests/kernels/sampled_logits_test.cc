#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/random.h"
#include "kernels/convert.h"
#include "kernels/cross_entropy.h"
#include "kernels/sparse_rows.h"
#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

using Entries = std::array<SparseEntry, kMaxSampledLogitCount>;

struct LogitCase {
  size_t size;
  float deviation;
  float target_offset;  // Added to the target's logit.
  double z_loss;
};

class SampledLogitsTest : public testing::TestWithParam<LogitCase> {
 protected:
  SampledLogitsTest() {
    const Matrix<float> values = CreateRandomMatrix(1, GetParam().size, 1, GetParam().deviation);
    logits_.assign(values.span().begin(), values.span().end());
    logits_[target_] += GetParam().target_offset;
  }

  std::vector<double> ComputeExactGradient() const {
    std::vector<double> gradient;
    double total = 0;
    for (const double logit : logits_) total += gradient.emplace_back(std::exp(logit));
    for (double& value : gradient) value *= (1 + 2 * GetParam().z_loss * std::log(total)) / total;
    gradient[target_] -= 1;
    return gradient;
  }

  std::vector<SparseEntry> DrawGradient(uint64_t draw, double* loss = nullptr) const {
    std::vector<float> logits = logits_;
    Entries entries;
    const SampledCrossEntropy result = ComputeSampledCrossEntropy(
        logits, target_, GetParam().z_loss, RandomStream{7}.GetBits(draw), entries);
    if (loss != nullptr) *loss = result.loss;
    return {entries.begin(), entries.begin() + result.entry_count};
  }

  const ScopedFlushToZero flush_to_zero_;
  const size_t target_ = GetParam().size - 1;
  std::vector<float> logits_;
};

// The mean of unbiased draws has 1 / kDrawCount of their variance, and a bias would add to that.
TEST_P(SampledLogitsTest, DrawsAreUnbiasedAndHaveBoundedVariance) {
  constexpr int kDrawCount = 2000;
  const std::vector<double> expected = ComputeExactGradient();
  const double square_norm =
      std::inner_product(expected.begin(), expected.end(), expected.begin(), 0.0);
  std::vector<double> mean(expected.size());
  double variance = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    variance += square_norm / kDrawCount;
    for (const auto [index, value] : DrawGradient(draw)) {
      mean.at(index) += static_cast<double>(value) / kDrawCount;
      variance += value * (value - 2 * expected[index]) / kDrawCount;
    }
  }
  EXPECT_LT(variance, 1.1 * square_norm / kLogitSampleCount);
  double square_error = 0;
  for (size_t i = 0; i < mean.size(); ++i) square_error += std::pow(mean[i] - expected[i], 2);
  EXPECT_LT(square_error, 2 * std::max(variance, 0.0) / kDrawCount + 1e-7 * square_norm + 1e-13);
  // Errors of one sign add up here.
  EXPECT_NEAR(std::accumulate(mean.begin(), mean.end(), 0.0),
              std::accumulate(expected.begin(), expected.end(), 0.0),
              0.005 * std::sqrt(square_norm));
}

TEST_P(SampledLogitsTest, LossEqualsThatOfTheExactGradient) {
  double loss = 0;
  DrawGradient(0, &loss);
  std::vector<Bf16> gradient(logits_.size());
  EXPECT_EQ(loss, ComputeCrossEntropy(logits_, target_, gradient, GetParam().z_loss));
}

TEST_P(SampledLogitsTest, GivesSameBitsEverywhere) {
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    Digest digest;
    for (int draw = 0; draw < 8; ++draw) {
      const std::vector<SparseEntry> entries = DrawGradient(draw);
      digest = digest + ComputeDigest(AsBytes(std::span(entries)));
    }
    return digest;
  });
}

INSTANTIATE_TEST_SUITE_P(Rows, SampledLogitsTest,
                         testing::Values(LogitCase{1, 1, 0, 0.1}, LogitCase{7, 1, 0, 0},
                                         LogitCase{1024, 0, 0, 0}, LogitCase{1003, 3, 0, 0},
                                         LogitCase{1067, 2, 0, 0.01}, LogitCase{1100, 1, 14, 0},
                                         LogitCase{1100, 150, 0, 0}, LogitCase{32000, 3, 0, 1e-4},
                                         LogitCase{131072, 0.01F, 0, 0}));

// The sum of the weights loses each of these small ones, which the threshold must allow for.
TEST(SampledCrossEntropyTest, EntriesFitWhenTheTargetHasNearlyAllProbability) {
  const ScopedFlushToZero flush_to_zero;
  for (const float other_logit : {-16.0F, -16.7F, -18.0F, -25.0F, -200.0F}) {
    std::vector<float> logits(131072, -200);
    for (size_t i = 0; i < logits.size(); i += kLogitStratumCount) logits[i] = other_logit;
    logits[0] = 0;
    Entries entries;
    EXPECT_LE(ComputeSampledCrossEntropy(logits, 0, 0, 1, entries).entry_count,
              kLogitSampleCount + 2);
  }
}

TEST(SampledCrossEntropyTest, NonFiniteLogitReachesLossAndGradient) {
  const ScopedFlushToZero flush_to_zero;
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (const float value :
         {std::numeric_limits<float>::quiet_NaN(), std::numeric_limits<float>::infinity()}) {
      std::vector<float> logits(2000);
      logits[1500] = value;
      Entries entries;
      EXPECT_FALSE(std::isfinite(ComputeSampledCrossEntropy(logits, 3, 0, 1, entries).loss));
      EXPECT_TRUE(std::isnan(entries[0].value));
    }
  }
}

TEST(SparseRowsTest, TransposedRowsMultiplyAsTheDenseMatrixDoes) {
  constexpr size_t kRowCount = 11;
  constexpr size_t kColumnCount = 13;
  const ScopedFlushToZero flush_to_zero;
  const Matrix<float> dense = CreateRandomMatrix(kRowCount, kColumnCount, 1);
  // Column c of the triangle has c entries, up to kRowCount.
  SparseRows triangle(kRowCount, kColumnCount);
  for (uint32_t row = 0; row < kRowCount; ++row) {
    SparseEntry* entry = triangle.GetRowStorage(row);
    for (uint32_t column = kColumnCount - 1; column > row; --column) {
      *entry++ = {column, dense(row, column)};
    }
    triangle.SetRowSize(row, kColumnCount - 1 - row);
  }
  const SparseRows transpose = triangle.ComputeTranspose(kColumnCount, 0.5F);
  for (const size_t width : {1, 32, 75}) {
    const Matrix<Bf16> right = RoundToBf16(CreateRandomMatrix(kRowCount, width, 2).view());
    ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
      Matrix<float> product(kColumnCount, width);
      std::vector<double> expected(product.span().size());
      for (size_t column = 0; column < kColumnCount; ++column) {
        CombineRows(transpose.GetRow(column), right.view(), product.view().GetRowSpan(column), {});
        for (size_t row = 0; row < std::min(column, kRowCount); ++row) {
          for (size_t i = 0; i < width; ++i) {
            expected[column * width + i] +=
                0.5 * dense(row, column) * ConvertToFloat(right(row, i));
          }
        }
      }
      EXPECT_LT(ComputeRelativeError(product.span(), expected), 1e-6);
      return ComputeMatrixDigest(product);
    });
  }
}

}  // namespace
}  // namespace farpipe
