#include "kernels/int8_attention.h"

#include <algorithm>
#include <cmath>

#include "kernels/prefetch.h"

#define HWY_TARGET_INCLUDE "kernels/int8_attention.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/int8-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// As many rows as the registers hold.
constexpr size_t kRotatedRowCount = HWY_TARGET == HWY_AVX2 ? 1 : 4;
constexpr size_t kPrefetchRowCount = 64;

// Rotates kRotatedRowCount rows from `first_row` into rows of `size` elements; those past the end
// are zero. Stores, for each row, the largest magnitude in each lane that its scale must cover.
template <FactorRole kRole>
HWY_INLINE void RotateHeadRows(MatrixView<const Bf16> rows, size_t first_row, size_t size,
                               float* rotated, int32_t* maxima) {
  static constexpr std::array<Bf16, kGroupSize> kZeros{};
  for (size_t column = 0; column < size; column += kGroupSize) {
    std::array<Group, kRotatedRowCount> groups;
    FARPIPE_UNROLL
    for (size_t i = 0; i < kRotatedRowCount; ++i) {
      const bool is_padding = first_row + i >= rows.row_count;
      groups[i] = LoadGroup(is_padding ? kZeros.data() : &rows(first_row + i, column),
                            rows.column_count - column);
      MultiplyGroup(groups[i]);
    }
    TransformGroups(groups);
    FARPIPE_UNROLL
    for (size_t i = 0; i < kRotatedRowCount; ++i) {
      const Group& group = groups[i];
      StoreGroup(group, rotated + i * size + column);
      Int32Vector maximum =
          column == 0 ? hn::Zero(kInt32Tag) : hn::Load(kInt32Tag, maxima + i * kLaneCount);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kGroupVectorCount; ++v) {
        maximum = hn::Max(maximum, GetMagnitudeBits(group[v]));
        if (kRole == FactorRole::kRight && v / kWordVectorCount % 2 == 0) {
          maximum = hn::Max(maximum, GetMagnitudeBits(group[v] + group[v + kWordVectorCount]));
        }
      }
      hn::Store(maximum, kInt32Tag, maxima + i * kLaneCount);
    }
  }
}

}  // namespace

// Takes kLaneCount rows at a time, whose scales then come from one vector operation.
template <FactorRole kRole>
void QuantizeHeadRows(MatrixView<const Bf16> rows, uint32_t* words, std::span<float> scales) {
  const size_t size = RoundUp(rows.column_count, kGroupSize);
  alignas(64) std::array<float, kLaneCount * kMaxInt8BlockSize> rotated;
  alignas(64) std::array<int32_t, kLaneCount * kLaneCount> maxima;
  alignas(64) std::array<float, kLaneCount> multipliers;
  for (size_t first = 0; first < scales.size(); first += kLaneCount) {
    for (size_t i = 0; i < kLaneCount; i += kRotatedRowCount) {
      const size_t later_row = std::min(first + i + kPrefetchRowCount, rows.row_count);
      PrefetchRows(rows.SliceRows(later_row, kRotatedRowCount));
      RotateHeadRows<kRole>(rows, first + i, size, &rotated[i * size], &maxima[i * kLaneCount]);
    }
    const Quantization quantization = ChooseQuantization(FindRowMaxima(maxima.data()));
    StoreFloats(quantization.scale, &scales[first]);
    StoreFloats(quantization.multiplier, multipliers.data());
    uint32_t* const square = words + first / kGroupSize * size * kGroupDepth;
    for (size_t column = 0; column < size; column += kGroupSize) {
      for (size_t i = 0; i < kLaneCount; ++i) {
        QuantizeGroup(&rotated[i * size + column], Broadcast(multipliers[i]), kLeftByteBias,
                      square + (column + first % kGroupSize + i) * kGroupDepth);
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
