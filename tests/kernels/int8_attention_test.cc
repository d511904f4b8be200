// The reference is the bf16 kernel, which attention_test.cc compares with fp64.

#include "kernels/int8_attention.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

constexpr size_t kHeadSize = 64;

struct Head {
  Head(size_t length, uint64_t seed, float deviation)
      : query(CreateRandomMatrix<Bf16>(length, kHeadSize, 4 * seed, deviation)),
        key(CreateRandomMatrix<Bf16>(length, kHeadSize, 4 * seed + 1, deviation)),
        value(CreateRandomMatrix<Bf16>(length, kHeadSize, 4 * seed + 2, deviation)),
        output_gradient(CreateRandomMatrix<Bf16>(length, kHeadSize, 4 * seed + 3, deviation)) {}

  AttentionInputs SliceInputs(size_t length) const {
    return {query.view().SliceRows(0, length), key.view().SliceRows(0, length),
            value.view().SliceRows(0, length)};
  }

  Matrix<Bf16> query;
  Matrix<Bf16> key;
  Matrix<Bf16> value;
  Matrix<Bf16> output_gradient;
};

struct Passes {
  Matrix<Bf16> output;
  AttentionGradients gradients;
};

Passes RunPasses(NumberFormat format, const Head& head, size_t length) {
  const ScopedFlushToZero flush_to_zero;
  Matrix<Bf16> output(length, kHeadSize);
  std::vector<float> log_sums(length);
  RunAttentionForward(format, head.SliceInputs(length), output.view(), log_sums);
  AttentionGradients gradients =
      RunAttentionBackward(format, head.SliceInputs(length), {output.view(), log_sums},
                           head.output_gradient.view().SliceRows(0, length));
  return {std::move(output), std::move(gradients)};
}

void SetFirstChannels(Matrix<Bf16>& matrix, size_t token, std::array<float, 3> values) {
  for (size_t i = 0; i < values.size(); ++i) matrix(token, i) = RoundToBf16(values[i]);
}

constexpr size_t kSharpLength = 64;

// Keys 0 and 1 have 1,000 times the weight of any other, and only the others have channel 1 in
// their keys and values. The last query's output gradient is `last_gradient` times that of any
// other, and only the others have channel 2.
Head CreateSharpHead(uint64_t seed, float last_gradient) {
  Head head(kSharpLength, seed, 0.05F);
  for (size_t token = 0; token < kSharpLength; ++token) {
    const bool is_heavy = token < 2;
    const bool is_last = token + 1 == kSharpLength;
    SetFirstChannels(head.key, token, {is_heavy ? 10.0F : 0, is_heavy ? 0 : 10.0F, 0});
    SetFirstChannels(head.value, token, {token == 1 ? -1.0F : 1, is_heavy ? 0 : 1.0F, 0});
    SetFirstChannels(head.query, token, {1, 0, is_last ? 0 : 1.0F});
    SetFirstChannels(head.output_gradient, token,
                     {is_last ? last_gradient : 1, 0, is_last ? 0 : 1.0F});
  }
  return head;
}

// Returns the sum of `measure` over several sharp heads in int8, relative to that in bf16.
template <typename Measure>
double ComputeRetainedShare(float last_gradient, const Measure& measure) {
  double int8_sum = 0;
  double bf16_sum = 0;
  for (uint64_t seed = 0; seed < 32; ++seed) {
    const Head head = CreateSharpHead(seed, last_gradient);
    int8_sum += measure(RunPasses(NumberFormat::kInt8, head, kSharpLength));
    bf16_sum += measure(RunPasses(NumberFormat::kBf16, head, kSharpLength));
  }
  return int8_sum / bf16_sum;
}

// Rounding to nearest retains almost nothing in these four tests.
TEST(Int8AttentionTest, SmallWeightsReachOutput) {
  const auto measure = [](const Passes& passes) {
    double sum = 0;
    for (size_t query = 0; query < kSharpLength; ++query) {
      sum += ConvertToFloat(passes.output(query, 1));
    }
    return sum;
  };
  EXPECT_NEAR(ComputeRetainedShare(1, measure), 1, 0.05);
}

TEST(Int8AttentionTest, SmallScoreGradientsReachQueryGradient) {
  const auto measure = [](const Passes& passes) {
    double sum = 0;
    for (size_t query = 0; query < kSharpLength; ++query) sum += passes.gradients.query(query, 1);
    return sum;
  };
  EXPECT_NEAR(ComputeRetainedShare(1, measure), 1, 0.05);
}

TEST(Int8AttentionTest, SmallScoreGradientsReachKeyGradient) {
  const auto measure = [](const Passes& passes) { return passes.gradients.key(0, 2); };
  EXPECT_NEAR(ComputeRetainedShare(1000, measure), 1, 0.1);
}

TEST(Int8AttentionTest, SmallOutputGradientsReachValueGradient) {
  const auto measure = [](const Passes& passes) { return passes.gradients.value(0, 2); };
  EXPECT_NEAR(ComputeRetainedShare(1000, measure), 1, 0.1);
}

// AVX2 adds runs of products in 16 bits while their weights are small enough. Here every value has
// the largest integer, and the queries range from flat to sharp, so a run too many overflows.
TEST(Int8AttentionTest, EqualValuesHaveSameBitsEverywhere) {
  constexpr size_t kLength = 512;
  Head head(kLength, 1, 1);
  for (size_t token = 0; token < kLength; ++token) {
    for (size_t i = 0; i < kHeadSize; ++i) {
      head.value(token, i) = RoundToBf16(i == 0 ? 1 : 0);  // Its rotation is constant.
      head.query(token, i) =
          RoundToBf16(ConvertToFloat(head.query(token, i)) * static_cast<float>(token % 61) / 100);
    }
  }
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    const Passes passes = RunPasses(NumberFormat::kInt8, head, kLength);
    for (size_t query = 0; query < kLength; ++query) {
      EXPECT_NEAR(ConvertToFloat(passes.output(query, 0)), 1, 0.05);
    }
    return ComputeMatrixDigest(passes.output);
  });
}

constexpr size_t kBiasedLength = 200;

// Neither bias changes the softmax. The queries have theirs from `first_biased_query` on.
Head CreateBiasedHead(float key_bias, float query_bias, size_t first_biased_query) {
  Head head(kBiasedLength, 1, 0.5F);
  for (size_t token = 0; token < kBiasedLength; ++token) {
    SetFirstChannels(head.key, token, {key_bias, 0, 0});
    SetFirstChannels(head.query, token, {0, token < first_biased_query ? 0 : query_bias, 0});
  }
  return head;
}

std::vector<double> WidenValues(const Matrix<Bf16>& matrix) {
  std::vector<double> values;
  for (const Bf16 value : matrix.span()) values.push_back(ConvertToFloat(value));
  return values;
}

TEST(Int8AttentionTest, BiasesOfAnySizeLeaveBoundedError) {
  for (float key_bias = 1; key_bias < 1000; key_bias *= 2) {
    for (const float query_bias : {0.0F, 3.0F, 15.0F, 100.0F}) {
      const Head head = CreateBiasedHead(key_bias, query_bias, 0);
      EXPECT_LT(ComputeRelativeError(
                    RunPasses(NumberFormat::kInt8, head, kBiasedLength).output.span(),
                    WidenValues(RunPasses(NumberFormat::kBf16, head, kBiasedLength).output)),
                0.12)
          << "key_bias " << key_bias << ", query_bias " << query_bias;
    }
  }
}

TEST(Int8AttentionTest, ChangesToBf16FromFirstInaccurateQuery) {
  constexpr size_t kInt8Count = 90;
  const Head head = CreateBiasedHead(20, 100, kInt8Count);
  const Passes mixed = RunPasses(NumberFormat::kInt8, head, kBiasedLength);
  const Passes prefix = RunPasses(NumberFormat::kInt8, head, kInt8Count);
  const Passes bf16 = RunPasses(NumberFormat::kBf16, head, kBiasedLength);
  const std::vector<double> output = WidenValues(mixed.output);
  std::vector<double> expected = WidenValues(bf16.output);
  EXPECT_NE(output, expected);
  std::ranges::copy(WidenValues(prefix.output), expected.begin());
  EXPECT_EQ(output, expected);
  EXPECT_EQ(ComputeMatrixDigest(mixed.gradients.query), ComputeMatrixDigest(bf16.gradients.query));
  EXPECT_EQ(ComputeMatrixDigest(mixed.gradients.key), ComputeMatrixDigest(bf16.gradients.key));
  EXPECT_EQ(ComputeMatrixDigest(mixed.gradients.value), ComputeMatrixDigest(bf16.gradients.value));
}

TEST(Int8AttentionTest, NonFiniteOperandReachesQueryGradient) {
  constexpr size_t kLength = 100;
  for (const auto operand : {&Head::query, &Head::key, &Head::value, &Head::output_gradient}) {
    for (const float value :
         {std::numeric_limits<float>::quiet_NaN(), std::numeric_limits<float>::infinity()}) {
      Head head(kLength, 1, 0.5F);
      (head.*operand)(70, 3) = RoundToBf16(value);
      const Passes passes = RunPasses(NumberFormat::kInt8, head, kLength);
      EXPECT_FALSE(std::ranges::all_of(passes.gradients.query.span(),
                                       [](float element) { return std::isfinite(element); }));
    }
  }
}

}  // namespace
}  // namespace farpipe
