#include "kernels/attention.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "kernels/attention_decode.h"
#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

struct Case {
  size_t length;
  size_t head_size;
  // Added to every score of every third query, which leaves the softmax unchanged.
  float score_offset = 0;
  NumberFormat format = NumberFormat::kBf16;
};

struct Expected {
  std::vector<double> output, log_sums, query_gradient, key_gradient, value_gradient;
};

class AttentionTest : public testing::TestWithParam<Case> {
 protected:
  AttentionTest() {
    for (size_t row = 0; GetParam().score_offset != 0 && row < length_; ++row) {
      key_(row, 0) = RoundToBf16(1);
      query_(row, 0) = RoundToBf16(row % 3 == 0 ? GetParam().score_offset : 0);
    }
  }

  static double ComputeDot(const Matrix<Bf16>& left, size_t left_row, const Matrix<Bf16>& right,
                           size_t right_row) {
    double sum = 0;
    for (size_t i = 0; i < left.column_count(); ++i) {
      sum += static_cast<double>(ConvertToFloat(left(left_row, i))) *
             ConvertToFloat(right(right_row, i));
    }
    return sum;
  }

  void AddScaledRow(double scale, const Matrix<Bf16>& source, size_t source_row,
                    std::vector<double>& sums, size_t sum_row) const {
    for (size_t i = 0; i < head_size_; ++i)
      sums[sum_row * head_size_ + i] += scale * ConvertToFloat(source(source_row, i));
  }

  Expected ComputeExpected() const {
    const std::vector<double> zeros(length_ * head_size_);
    Expected expected{zeros, {}, zeros, zeros, zeros};
    for (size_t query = 0; query < length_; ++query) {
      std::vector<double> weights;
      std::vector<double> weight_gradients;
      double sum = 0;
      double mean_gradient = 0;
      for (size_t key = 0; key <= query; ++key) {
        weights.push_back(std::exp2(ComputeDot(query_, query, key_, key)));
        weight_gradients.push_back(ComputeDot(output_gradient_, query, value_, key));
        sum += weights[key];
        mean_gradient += weights[key] * weight_gradients[key];
      }
      expected.log_sums.push_back(std::log2(sum));
      for (size_t key = 0; key <= query; ++key) {
        const double weight = weights[key] / sum;
        const double score_gradient = weight * (weight_gradients[key] - mean_gradient / sum);
        AddScaledRow(weight, value_, key, expected.output, query);
        AddScaledRow(weight, output_gradient_, query, expected.value_gradient, key);
        AddScaledRow(score_gradient, key_, key, expected.query_gradient, query);
        AddScaledRow(score_gradient, query_, query, expected.key_gradient, key);
      }
    }
    return expected;
  }

  const size_t length_ = GetParam().length;
  const size_t head_size_ = GetParam().head_size;
  Matrix<Bf16> query_ = CreateRandomMatrix<Bf16>(length_, head_size_, 1, 0.3F);
  Matrix<Bf16> key_ = CreateRandomMatrix<Bf16>(length_, head_size_, 2);
  Matrix<Bf16> value_ = CreateRandomMatrix<Bf16>(length_, head_size_, 3);
  Matrix<Bf16> output_gradient_ = CreateRandomMatrix<Bf16>(length_, head_size_, 4);
};

TEST_P(AttentionTest, MatchesFp64ReferenceWithSameBitsEverywhere) {
  const Expected expected = ComputeExpected();
  const NumberFormat format = GetParam().format;
  const bool is_int8 = format == NumberFormat::kInt8;
  // The error of an int8 score is about 1% of |query| |key| / sqrt(head size).
  const double score_error = is_int8 ? 0.003 * std::sqrt(head_size_) : 0;
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    const ScopedFlushToZero flush_to_zero;
    const AttentionInputs inputs{query_.view(), key_.view(), value_.view()};
    Matrix<Bf16> output(length_, head_size_);
    Matrix<float> log_sums(1, length_);
    RunAttentionForward(format, inputs, output.view(), log_sums.span());
    const AttentionGradients gradients = RunAttentionBackward(
        format, inputs, {output.view(), log_sums.span()}, output_gradient_.view());
    for (size_t i = 0; i < length_; ++i)
      EXPECT_NEAR(log_sums(0, i), expected.log_sums[i], is_int8 ? 0.01 + 3 * score_error : 3e-4);
    EXPECT_LT(ComputeRelativeError(output.span(), expected.output),
              is_int8 ? 0.012 + score_error / 2 : 0.004);
    EXPECT_LT(ComputeRelativeError(gradients.value.span(), expected.value_gradient),
              is_int8 ? 0.016 + score_error / 2 : 0.004);
    EXPECT_LT(ComputeRelativeError(gradients.query.span(), expected.query_gradient),
              is_int8 ? 0.036 + score_error / 2 : 0.015);
    EXPECT_LT(ComputeRelativeError(gradients.key.span(), expected.key_gradient),
              is_int8 ? 0.036 + score_error / 2 : 0.015);
    return ComputeMatrixDigest(output) + ComputeMatrixDigest(log_sums) +
           ComputeMatrixDigest(gradients.query) + ComputeMatrixDigest(gradients.key) +
           ComputeMatrixDigest(gradients.value);
  });
}

TEST_P(AttentionTest, DecodeMatchesFp64ReferenceWithSameBitsEverywhere) {
  const Expected expected = ComputeExpected();
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    const ScopedFlushToZero flush_to_zero;
    Matrix<Bf16> output(length_, head_size_);
    for (size_t query = 0; query < length_; ++query) {
      RunAttentionDecode(query_.view().GetRowSpan(query), key_.view().SliceRows(0, query + 1),
                         value_.view().SliceRows(0, query + 1), output.view().GetRowSpan(query));
    }
    EXPECT_LT(ComputeRelativeError(output.span(), expected.output), 0.002);
    return ComputeMatrixDigest(output);
  });
}

INSTANTIATE_TEST_SUITE_P(Shapes, AttentionTest,
                         testing::Values(Case{5, 2}, Case{64, 64}, Case{65, 128}, Case{83, 70},
                                         Case{579, 16}));
INSTANTIATE_TEST_SUITE_P(Int8Shapes, AttentionTest,
                         testing::Values(Case{5, 2, 0, NumberFormat::kInt8},
                                         Case{64, 64, 0, NumberFormat::kInt8},
                                         Case{65, 128, 0, NumberFormat::kInt8},
                                         Case{83, 70, 0, NumberFormat::kInt8},
                                         Case{579, 16, 0, NumberFormat::kInt8}));
// Either side of the limits beyond which the maximum must be subtracted, and of fp32's range.
INSTANTIATE_TEST_SUITE_P(ExtremeScores, AttentionTest,
                         testing::Values(Case{150, 8, 94}, Case{150, 8, 126}, Case{150, 8, 800},
                                         Case{150, 8, -86}, Case{150, 8, -126},
                                         Case{150, 8, -800}));

}  // namespace
}  // namespace farpipe
