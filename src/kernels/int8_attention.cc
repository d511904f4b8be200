#include "kernels/int8_attention.h"

#include <algorithm>
#include <cmath>

#define HWY_TARGET_INCLUDE "kernels/int8_attention.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/int8_attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kPrefetchRowCount = 64;

}  // namespace

// Takes kLaneCount rows at a time, whose scales then come from one vector operation.
template <FactorRole kRole>
void QuantizeHeadRows(MatrixView<const Bf16> rows, uint32_t* words, std::span<float> scales) {
  const size_t size = RoundUp(rows.column_count, kGroupSize);
  alignas(64) std::array<float, kLaneCount * kMaxInt8BlockSize> rotated;
  alignas(64) std::array<int32_t, kLaneCount * kLaneCount> maxima;
  alignas(64) std::array<float, kLaneCount> multipliers;
  for (size_t first = 0; first < scales.size(); first += kLaneCount) {
    for (size_t column = 0; column < size; column += kGroupSize) {
      for (size_t row = 0; row < kLaneCount; row += kRotatedRowCount) {
        const RowGroups groups = LoadRotatedRows(rows, first + row, column);
        FARPIPE_UNROLL
        for (size_t i = 0; i < kRotatedRowCount; ++i) {
          // A prefetch cannot fault, so it may pass the end.
          const char* const later_row =
              reinterpret_cast<const char*>(rows.data) +
              ((first + row + i + kPrefetchRowCount) * rows.stride + column) * sizeof(Bf16);
          __builtin_prefetch(later_row, 0, 2);
          __builtin_prefetch(later_row + kCacheLineBytes, 0, 2);
          StoreGroup(groups[i], &rotated[column * kLaneCount + (row + i) * kGroupSize]);
          int32_t* const row_maxima = &maxima[(row + i) * kLaneCount];
          Int32Vector maximum = FindGroupMaximum < kRole == FactorRole::kRight
                                    ? SumLimit::kPairs
                                    : SumLimit::kNone > (groups[i]);
          if (column > 0) maximum = hn::Max(maximum, hn::Load(kInt32Tag, row_maxima));
          hn::Store(maximum, kInt32Tag, row_maxima);
        }
      }
    }
    const Quantization quantization = ChooseQuantization(FindRowMaxima(maxima.data()));
    StoreFloats(quantization.scale, &scales[first]);
    StoreFloats(quantization.multiplier, multipliers.data());
    uint32_t* const square = words + first / kGroupSize * size * kGroupDepth;
    for (size_t column = 0; column < size; column += kGroupSize) {
#pragma GCC unroll 4
      for (size_t i = 0; i < kLaneCount; ++i) {
        QuantizeGroup(&rotated[column * kLaneCount + i * kGroupSize], Broadcast(multipliers[i]),
                      kLeftByteBias, square + (column + first % kGroupSize + i) * kGroupDepth);
      }
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

// The largest accepted standard deviation of a score's error, in powers of 2 of its weight. See
// journal/int8-attention.md.
constexpr float kMaxScoreError = 0.2F;

size_t CountAccurateQueries(const QuantizedHead& queries, const QuantizedHead& keys,
                            size_t length) {
  // The integers of a key and a query have an RMS of about 49 and 39, and each a rounding error of
  // variance 1 / 12.
  const float error_per_scale =
      std::sqrt(static_cast<float>(keys.GetGroupCount() * kGroupSize * (49 * 49 + 39 * 39)) / 12);
  float max_key_scale = 0;
  for (size_t token = 0; token < length; ++token) {
    const float key_scale = keys.scales()[token];
    max_key_scale = std::max(max_key_scale, key_scale);
    const float error = error_per_scale * queries.scales()[token] * max_key_scale;
    if (std::isnan(error + key_scale) || error > kMaxScoreError) return token;
  }
  return length;
}

}  // namespace

QuantizedHead::QuantizedHead(MatrixView<const Bf16> rows, FactorRole role)
    : group_count_(DivideRoundingUp(rows.column_count, kGroupSize)),
      scales_(RoundUp(rows.row_count, kGroupSize)),
      words_(scales_.size() * group_count_ * kGroupDepth) {
  (role == FactorRole::kLeft ? FARPIPE_DISPATCH(QuantizeHeadRows<FactorRole::kLeft>)
                             : FARPIPE_DISPATCH(QuantizeHeadRows<FactorRole::kRight>))(
      rows, words_.data(), scales_.span());
}

Int8AttentionInputs::Int8AttentionInputs(const AttentionInputs& inputs)
    : query(inputs.query, FactorRole::kRight),
      key(inputs.key, FactorRole::kLeft),
      value(inputs.value, FactorRole::kLeft),
      accurate_query_count(CountAccurateQueries(query, key, inputs.query.row_count)) {}

}  // namespace farpipe
#endif
