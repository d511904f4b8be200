// The reference is the exact bf16 pass, which attention_test.cc compares with fp64.

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <vector>

#include "kernels/attention.h"
#include "kernels/int8_attention.h"
#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

struct Case {
  NumberFormat format;
  size_t length;
  size_t head_size;
  float key_bias = 0;  // Leaves the softmax unchanged, as does the bias of the queries.
  // The queries from this one on have a bias, with which int8 changes to bf16.
  size_t first_biased_query = std::numeric_limits<size_t>::max();
};

void PrintTo(const Case& value, std::ostream* stream) {
  *stream << (value.format == NumberFormat::kInt8 ? "int8_" : "bf16_") << value.length << "x"
          << value.head_size << "_key_bias_" << value.key_bias << "_unbiased_queries_"
          << std::min(value.first_biased_query, value.length);
}

std::array<std::span<const float>, 3> ListGradients(const AttentionGradients& gradients) {
  return {gradients.query.span(), gradients.key.span(), gradients.value.span()};
}

std::vector<double> WidenValues(std::span<const float> values) {
  return {values.begin(), values.end()};
}

// Output gradients have norms of different sizes, and some are zero, as with a loss mask.
struct Head {
  explicit Head(const Case& parameters) : parameters(parameters) {
    for (size_t token = 0; token < parameters.length; ++token) {
      key(token, 0) = RoundToBf16(parameters.key_bias);
      key(token, 1) = query(token, 0) = RoundToBf16(0);
      query(token, 1) = RoundToBf16(token < parameters.first_biased_query ? 0 : 100);
      for (Bf16& element : output_gradient.view().GetRowSpan(token)) {
        element = RoundToBf16(ConvertToFloat(element) * static_cast<float>((token + 1) % 5));
      }
    }
  }

  Matrix<Bf16> CreateRows(uint64_t seed, float deviation) const {
    return CreateRandomMatrix<Bf16>(parameters.length, parameters.head_size, seed, deviation);
  }

  AttentionInputs GetInputs() const { return {query.view(), key.view(), value.view()}; }

  // Exact without `seed`.
  AttentionGradients RunPasses(NumberFormat format, std::optional<uint64_t> seed) {
    const ScopedFlushToZero flush_to_zero;
    AttentionSampler sampler(parameters.length, {seed.value_or(0)});
    AttentionSampler* const used_sampler = seed ? &sampler : nullptr;
    std::vector<float> log_sums(parameters.length);
    RunAttentionForward(format, GetInputs(), output.view(), log_sums, 0, used_sampler);
    return RunAttentionBackward(format, GetInputs(), {output.view(), log_sums, used_sampler},
                                output_gradient.view());
  }

  Case parameters;
  Matrix<Bf16> query = CreateRows(1, 2 / std::sqrt(static_cast<float>(parameters.head_size)));
  Matrix<Bf16> key = CreateRows(2, 1);
  Matrix<Bf16> value = CreateRows(3, 1);
  Matrix<Bf16> output_gradient = CreateRows(4, 1);
  Matrix<Bf16> output{parameters.length, parameters.head_size};
};

Digest HashGradients(const AttentionGradients& gradients) {
  return ComputeMatrixDigest(gradients.query) + ComputeMatrixDigest(gradients.key) +
         ComputeMatrixDigest(gradients.value);
}

class SampledAttentionTest : public testing::TestWithParam<Case> {
 protected:
  const NumberFormat format_ = GetParam().format;
  Head head_{GetParam()};
};

// The mean may be no farther from the reference than the exact pass of its format is, plus what
// remains of the variance.
TEST_P(SampledAttentionTest, MeanOfDrawsIsExactGradient) {
  constexpr int kDrawCount = 128;
  Case without_key_bias = GetParam();  // The bias would amplify the reference's own rounding.
  without_key_bias.key_bias = 0;
  const AttentionGradients reference =
      Head(without_key_bias).RunPasses(NumberFormat::kBf16, std::nullopt);
  const AttentionGradients exact = head_.RunPasses(format_, std::nullopt);
  std::array<std::vector<double>, 3> expected;
  std::array<std::vector<float>, 3> means;
  std::array<double, 3> variances{};
  for (size_t i = 0; i < 3; ++i) {
    expected[i] = WidenValues(ListGradients(reference)[i]);
    means[i].resize(expected[i].size());
  }
  for (int seed = 0; seed < kDrawCount; ++seed) {
    const AttentionGradients draw = head_.RunPasses(format_, seed);
    for (size_t i = 0; i < 3; ++i) {
      const std::span<const float> values = ListGradients(draw)[i];
      for (size_t j = 0; j < values.size(); ++j) means[i][j] += values[j] / kDrawCount;
      variances[i] += std::pow(ComputeRelativeError(values, expected[i]), 2) / kDrawCount;
    }
  }
  for (size_t i = 0; i < 3; ++i) {
    SCOPED_TRACE(testing::Message() << "operand " << i << ", variance " << variances[i]);
    const double rounding_error = ComputeRelativeError(ListGradients(exact)[i], expected[i]);
    EXPECT_LT(ComputeRelativeError(std::span<const float>(means[i]), expected[i]),
              std::hypot(rounding_error + 0.01, 1.5 * std::sqrt(variances[i] / kDrawCount)));
    // Without centered keys, a bias would multiply the variance of the queries' gradients.
    EXPECT_LT(variances[i], 0.1);
    if (GetParam().length > 500) {
      EXPECT_GT(variances[i], 0.004);
    }
  }
}

TEST_P(SampledAttentionTest, HasSameBitsEverywhereAndKeepsForwardPass) {
  head_.RunPasses(format_, std::nullopt);
  const Digest output_digest = ComputeMatrixDigest(head_.output);
  ExpectSameBitsEverywhere([&](ThreadPool& /*pool*/) {
    const Digest digest = HashGradients(head_.RunPasses(format_, 1));
    EXPECT_EQ(ComputeMatrixDigest(head_.output), output_digest);
    return digest;
  });
}

TEST_P(SampledAttentionTest, ZeroOutputGradientGivesZeros) {
  std::ranges::fill(head_.output_gradient.span(), Bf16{});
  const AttentionGradients gradients = head_.RunPasses(format_, 1);
  for (const std::span<const float> values : ListGradients(gradients)) {
    EXPECT_EQ(std::ranges::count(values, 0.0F), std::ssize(values));
  }
}

TEST_P(SampledAttentionTest, NonFiniteValueReachesGradientOfItsToken) {
  const size_t token = GetParam().length / 2;
  for (Matrix<Bf16>* const rows :
       {&head_.query, &head_.key, &head_.value, &head_.output_gradient}) {
    for (const float value :
         {std::numeric_limits<float>::quiet_NaN(), std::numeric_limits<float>::infinity()}) {
      const Bf16 original = std::exchange((*rows)(token, 1), RoundToBf16(value));
      EXPECT_FALSE(std::isfinite(head_.RunPasses(format_, 1).query(token, 1)));
      (*rows)(token, 1) = original;
    }
  }
}

constexpr NumberFormat kInt8 = NumberFormat::kInt8;
constexpr NumberFormat kBf16 = NumberFormat::kBf16;

INSTANTIATE_TEST_SUITE_P(Heads, SampledAttentionTest,
                         testing::Values(Case{kInt8, 3, 8}, Case{kInt8, 65, 64},
                                         Case{kInt8, 640, 64}, Case{kInt8, 523, 18},
                                         Case{kInt8, 515, 128}, Case{kInt8, 200, 200},
                                         Case{kInt8, 520, 64, 40}, Case{kInt8, 520, 64, 40, 0},
                                         Case{kInt8, 600, 64, 0, 301}, Case{kInt8, 513, 32, 0, 512},
                                         Case{kBf16, 3, 8}, Case{kBf16, 523, 18},
                                         Case{kBf16, 515, 128, 300}));

TEST(SampledAttentionFormatTest, BiasedCasesTakeIntendedFormats) {
  const ScopedFlushToZero flush_to_zero;
  const auto count_int8_queries = [](const Case& parameters) {
    return Int8AttentionInputs(Head(parameters).GetInputs()).accurate_query_count;
  };
  EXPECT_EQ(count_int8_queries({kInt8, 520, 64, 40}), 520);
  EXPECT_EQ(count_int8_queries({kInt8, 520, 64, 40, 0}), 0);
  EXPECT_EQ(count_int8_queries({kInt8, 600, 64, 0, 301}), 301);
}

// Each key square's weighted count of a query is 1 on average, whatever the importances are.
TEST(QuerySampleTest, WeightsInvertProbabilities) {
  constexpr size_t kLength = 700;
  constexpr size_t kFirstQuery = 100;
  constexpr int kDrawCount = 8000;
  const ScopedFlushToZero flush_to_zero;
  std::vector<float> norms(kLength - kFirstQuery);
  for (size_t i = 0; i < norms.size(); ++i) norms[i] = static_cast<float>(i % 7);
  std::vector<double> sums(kLength);
  for (uint64_t seed = 0; seed < kDrawCount; ++seed) {
    AttentionSampler sampler(kLength, {seed});
    for (size_t query = 128; query < kLength; ++query) {
      *sampler.GetImportances(1, query) = RandomStream{0}.GetBelow(query, 256);
    }
    QuerySample sample(sampler, kFirstQuery, norms);
    sample.DrawQueries(1);
    ASSERT_LT(sample.queries().size(), norms.size() / 2);
    for (size_t i = 0; i < sample.queries().size(); ++i) {
      ASSERT_LE(sample.log_weights()[i], QuerySample::kMaxLogWeight);
      sums[sample.queries()[i]] += std::exp2(sample.log_weights()[i]) / kDrawCount;
    }
  }
  for (size_t query = 0; query < kLength; ++query) {
    // The standard deviation is at most sqrt(64 / kDrawCount).
    EXPECT_NEAR(sums[query], query < kFirstQuery ? 0 : 1, query < 128 ? 1e-6 : 0.36) << query;
  }
}

}  // namespace
}  // namespace farpipe
