// One query has no use for packed keys and values, so this kernel reads the cached rows in place.

#include <algorithm>
#include <array>
#include <vector>

#include "kernels/attention_decode.h"

#define HWY_TARGET_INCLUDE "kernels/attention_decode.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Independent accumulators, which hide the latency of the multiply-add.
constexpr size_t kAccumulatorCount = 4;

std::vector<float> ComputeScores(std::span<const Bf16> query, MatrixView<const Bf16> keys) {
  const size_t size = query.size();
  std::vector<float> widened_query(RoundUp(size, kLaneCount));
  std::ranges::transform(query, widened_query.begin(),
                         [](Bf16 value) { return ConvertToFloat(value); });
  std::vector<float> scores(keys.row_count);
  for (size_t key = 0; key < keys.row_count; ++key) {
    LaneSum sum;
    for (size_t i = 0; i < size; i += kLaneCount) {
      sum.AddProduct(LoadFloats(&widened_query[i]), LoadFloats(&keys(key, i), size - i));
    }
    scores[key] = sum.ComputeTotal();
  }
  return scores;
}

// Replaces each score by 2^(score - maximum), and returns their sum.
float ConvertScoresToWeights(std::span<float> scores) {
  const FloatVector maximum = Broadcast(*std::ranges::max_element(scores));
  LaneSum sum;
  for (size_t key = 0; key < scores.size(); key += kLaneCount) {
    const size_t count = scores.size() - key;
    StoreFloats(ComputeExp2(LoadFloats(&scores[key], count) - maximum), &scores[key], count);
    sum.Add(LoadFloats(&scores[key], count));
  }
  return sum.ComputeTotal();
}

// output = scale * weights * values, for at most kVectorCount vectors of columns.
template <size_t kVectorCount>
HWY_INLINE void SumValues(std::span<const float> weights, float scale,
                          MatrixView<const Bf16> values, Bf16* output) {
  std::array<FloatVector, kVectorCount> sums;
  sums.fill(hn::Zero(kFloatTag));
  for (size_t key = 0; key < weights.size(); ++key) {
#pragma GCC unroll 4
    for (size_t v = 0; v < kVectorCount; ++v) {
      const size_t column = v * kLaneCount;
      sums[v] = hn::MulAdd(Broadcast(weights[key]),
                           LoadFloats(&values(key, column), values.column_count - column), sums[v]);
    }
  }
  for (size_t v = 0; v < kVectorCount; ++v) {
    StoreFloats(sums[v] * Broadcast(scale), output + v * kLaneCount,
                values.column_count - v * kLaneCount);
  }
}

}  // namespace

void RunAttentionDecode(std::span<const Bf16> query, MatrixView<const Bf16> keys,
                        MatrixView<const Bf16> values, std::span<Bf16> output) {
  std::vector<float> weights = ComputeScores(query, keys);
  const float scale = 1 / ConvertScoresToWeights(weights);
  constexpr size_t kWidth = kAccumulatorCount * kLaneCount;
  size_t column = 0;
  for (; column + kWidth <= output.size(); column += kWidth) {
    SumValues<kAccumulatorCount>(weights, scale, values.SliceColumns(column, kWidth),
                                 &output[column]);
  }
  for (; column < output.size(); column += kLaneCount) {
    SumValues<1>(weights, scale, values.SliceColumns(column, kLaneCount), &output[column]);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void RunAttentionDecode(std::span<const Bf16> query, MatrixView<const Bf16> keys,
                        MatrixView<const Bf16> values, std::span<Bf16> output) {
  FARPIPE_DISPATCH(RunAttentionDecode)(query, keys, values, output);
}

}  // namespace farpipe
#endif
