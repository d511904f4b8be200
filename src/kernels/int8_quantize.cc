#include <algorithm>
#include <array>

#include "base/error.h"
#include "kernels/int8_panel.h"
#include "kernels/prefetch.h"
#include "kernels/transpose.h"

#define HWY_TARGET_INCLUDE "kernels/int8_quantize.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/int8-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kPrefetchRowCount = 8;

// How a rounded value becomes a byte.
struct ByteFormat {
  ByteFormat(Int8Range range, float byte_bias)
      : max_integer(range == Int8Range::kNarrow ? kMaxNarrowValue : 127), bias(byte_bias) {}

  float max_integer;
  float bias;
};

using BlockFactors = std::array<float, kMaxInt8BlockSize>;

// Returns what a block of `size` elements is multiplied by before the Walsh-Hadamard transform.
BlockFactors ComputeBlockFactors(const float* balance, size_t size) {
  BlockFactors factors;
  for (size_t i = 0; i < RoundUp(size, kGroupSize); i += kLaneCount) {
    const FloatVector signs = LoadFloats(&kRotationFactors[i % kGroupSize]);
    StoreFloats(balance != nullptr ? signs * LoadFloats(balance + i) : signs, &factors[i]);
  }
  return factors;
}

// Rotates kCount groups, of which the last has `last_size` elements, and returns the largest
// magnitude in each lane.
template <SumLimit kLimit, size_t kCount, typename T>
HWY_INLINE Int32Vector RotateGroups(const T* source, size_t last_size, const float* factors,
                                    float* rotated) {
  std::array<Group, kCount> groups;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kCount; ++i) {
    groups[i] = LoadGroup(source + i * kGroupSize, i + 1 < kCount ? kGroupSize : last_size);
  }
  FARPIPE_UNROLL
  for (size_t i = 0; i < kCount; ++i) MultiplyGroup(groups[i], factors + i * kGroupSize);
  TransformGroups(groups);
  std::array<Int32Vector, kCount> maxima;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kCount; ++i) {
    StoreGroup(groups[i], rotated + i * kGroupSize);
    maxima[i] = FindGroupMaximum<kLimit>(groups[i]);
    if (i > 0) maxima[i] = hn::Max(maxima[i], maxima[i - 1]);
  }
  return maxima.back();
}

// Returns the largest magnitude in each lane. The row `prefetch_offset` elements later is
// prefetched: the passes over `rotated` interrupt the stream too often for the hardware to do it.
template <SumLimit kLimit, typename T>
HWY_INLINE Int32Vector RotateRow(const T* source, size_t size, const BlockFactors& factors,
                                 size_t prefetch_offset, float* rotated) {
  constexpr size_t kGroupCount = HWY_TARGET == HWY_AVX2 ? 1 : 4;  // As many as the registers hold.
  constexpr size_t kStep = kGroupCount * kGroupSize;
  Int32Vector maximum = hn::Zero(kInt32Tag);
  size_t i = 0;
  for (; i + kStep <= size; i += kStep) {
    FARPIPE_UNROLL
    for (size_t j = 0; j < kStep; j += kCacheLineBytes / sizeof(T)) {
      __builtin_prefetch(source + prefetch_offset + i + j, 0, 2);
    }
    maximum = hn::Max(maximum, RotateGroups<kLimit, kGroupCount>(source + i, kGroupSize,
                                                                 &factors[i], rotated + i));
  }
  for (; i < size; i += kGroupSize) {
    maximum =
        hn::Max(maximum, RotateGroups<kLimit, 1>(source + i, size - i, &factors[i], rotated + i));
  }
  return maximum;
}

// The offsets of RowRounding::kDithered, by row + column: multiples of the golden ratio modulo 1.
alignas(64) constexpr auto kDither = [] {
  std::array<float, kMaxPanelProductRowCount + kMaxInt8BlockSize> offsets{};
  for (uint32_t i = 0; i < offsets.size(); ++i) {
    // Within 0.499, so that no byte overflows.
    offsets[i] = static_cast<float>(static_cast<int32_t>(i * 0x9e3779b9U) >> 16) * 0x1.ffp-17F;
  }
  return offsets;
}();

// Scales and dithers one group in place.
HWY_INLINE void DitherGroup(float* values, FloatVector multiplier, const float* offsets) {
  FARPIPE_UNROLL
  for (size_t i = 0; i < kGroupSize; i += kLaneCount) {
    StoreFloats(hn::MulAdd(LoadFloats(values + i), multiplier, LoadFloats(offsets + i)),
                values + i);
  }
}

// Each row is rounded after the rotation of the next, which hides the latency of its scale.
template <SumLimit kLimit, typename T>
void QuantizeRowsOf(MatrixView<const T> source, const float* balance, ByteFormat format,
                    MatrixView<uint32_t> words, float* scales, RowRounding rounding) {
  const size_t size = RoundUp(source.column_count, kGroupSize);
  alignas(64) const BlockFactors factors = ComputeBlockFactors(balance, size);
  alignas(64) std::array<std::array<float, kMaxInt8BlockSize>, 2> rotated;
  const auto rotate_row = [&](size_t row) HWY_ATTR {
    const Quantization quantization = ChooseQuantization(
        hn::MaxOfLanes(kInt32Tag, RotateRow<kLimit>(source.GetRow(row), source.column_count,
                                                    factors, kPrefetchRowCount * source.stride,
                                                    rotated[row % 2].data())),
        format.max_integer);
    scales[row] = hn::GetLane(quantization.scale);
    return quantization.multiplier;
  };
  FloatVector next_multiplier = hn::Zero(kFloatTag);
  for (size_t end = 0; end <= source.row_count; ++end) {
    FloatVector multiplier = next_multiplier;
    if (end < source.row_count) next_multiplier = rotate_row(end);
    if (end == 0) continue;
    const size_t row = end - 1;
    float* const values = rotated[row % 2].data();
    if (rounding == RowRounding::kDithered) {
      for (size_t i = 0; i < size; i += kGroupSize) {
        DitherGroup(values + i, multiplier, &kDither[row + i]);
      }
      multiplier = Broadcast(1);
    }
    uint32_t* const row_words = words.GetRow(row);
    for (size_t i = 0; i < size; i += kGroupSize) {
      QuantizeGroup(values + i, multiplier, format.bias, row_words + i / kWordBytes);
    }
  }
}

// The transform of kGroupSize rows takes two passes over kRadix rows at a time.
constexpr size_t kRadix = 8;
// The columns that are quantized together: one cache line of bf16 values.
constexpr size_t kStripWidth = 32;
constexpr size_t kStripVectorCount = kStripWidth / kLaneCount;

// Rotates one group of rows of a strip into `rotated` [kGroupSize][kStripWidth].
template <SumLimit kLimit, typename T>
HWY_INLINE void RotateStripGroup(const T* source, size_t stride, const float* factors,
                                 float* rotated,
                                 std::array<Int32Vector, kStripVectorCount>& maxima) {
  std::array<FloatVector, kRadix> vectors;
  for (size_t first = 0; first < kGroupSize; first += kRadix) {
    FARPIPE_UNROLL
    for (size_t i = 0; i < kRadix; ++i) {
      // The hardware does not prefetch across these strides. The next strip reads this line.
      __builtin_prefetch(source + (first + i) * stride + kStripWidth, 0, 2);
    }
    FARPIPE_UNROLL
    for (size_t column = 0; column < kStripWidth; column += kLaneCount) {
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRadix; ++i) {
        vectors[i] =
            LoadFloats(source + (first + i) * stride + column) * Broadcast(factors[first + i]);
      }
      TransformAcrossVectors(vectors);
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRadix; ++i) {
        StoreFloats(vectors[i], rotated + (first + i) * kStripWidth + column);
      }
    }
  }
  std::array<std::array<FloatVector, 2>, kStripVectorCount> half_sums;
  for (auto& sums : half_sums) sums.fill(hn::Zero(kFloatTag));
  for (size_t first = 0; first < kRadix; ++first) {
    FARPIPE_UNROLL
    for (size_t v = 0; v < kStripVectorCount; ++v) {
      float* const values = rotated + first * kStripWidth + v * kLaneCount;
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRadix; ++i)
        vectors[i] = LoadFloats(values + i * kRadix * kStripWidth);
      TransformAcrossVectors(vectors);
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRadix; ++i) {
        StoreFloats(vectors[i], values + i * kRadix * kStripWidth);
        maxima[v] = hn::Max(maxima[v], GetMagnitudeBits(vectors[i]));
        constexpr size_t kPairOffset = kGroupDepth / kRadix;
        if (kLimit == SumLimit::kPairs && (i & kPairOffset) == 0) {
          maxima[v] = hn::Max(maxima[v], GetMagnitudeBits(vectors[i] + vectors[i | kPairOffset]));
        }
        if (kLimit == SumLimit::kHalves) half_sums[v][2 * i / kRadix] += hn::Abs(vectors[i]);
      }
    }
  }
  if (kLimit != SumLimit::kHalves) return;
  FARPIPE_UNROLL
  for (size_t v = 0; v < kStripVectorCount; ++v) {
    for (const FloatVector sum : half_sums[v]) {
      maxima[v] = hn::Max(maxima[v], GetMagnitudeBits(sum * Broadcast(1.0F / kHalfSumDivisor)));
    }
  }
}

template <SumLimit kLimit, typename T>
void QuantizeStrip(MatrixView<const T> source, const BlockFactors& factors, ByteFormat format,
                   uint32_t* panel, float* scales) {
  alignas(64) std::array<float, kMaxInt8BlockSize * kStripWidth> rotated;
  std::array<Int32Vector, kStripVectorCount> maxima;
  maxima.fill(hn::Zero(kInt32Tag));
  for (size_t row = 0; row < source.row_count; row += kGroupSize) {
    MatrixView<const T> group = source.SliceRows(row, kGroupSize);
    std::array<T, kGroupSize * kStripWidth> padded;
    if (group.row_count < kGroupSize || group.column_count < kStripWidth) {
      padded = {};
      CopyMatrix(group, {padded.data(), group.row_count, group.column_count, kStripWidth});
      group = {padded.data(), kGroupSize, kStripWidth};
    }
    PrefetchRows(MatrixView<uint32_t>{panel + row / kWordBytes * kPanelWidth, kGroupDepth,
                                      kStripWidth, kPanelWidth});
    RotateStripGroup<kLimit>(group.data, group.stride, &factors[row], &rotated[row * kStripWidth],
                             maxima);
  }
  const size_t depth_count = ComputeInt8Depth(source.row_count);
  for (size_t v = 0; v < kStripVectorCount; ++v) {
    const size_t column = v * kLaneCount;
    const Quantization quantization = ChooseQuantization(maxima[v], format.max_integer);
    StoreFloats(quantization.scale, scales + column);
    for (size_t depth = 0; depth < depth_count; ++depth) {
      const size_t row = depth / kGroupDepth * kGroupSize + depth % kGroupDepth;
      const Uint32Vector words =
          QuantizeWords(&rotated[row * kStripWidth + column], kGroupDepth * kStripWidth,
                        quantization.multiplier, format.bias);
      hn::StoreU(words, kUint32Tag, panel + depth * kPanelWidth + column);
    }
  }
}

template <SumLimit kLimit, typename T>
void QuantizeColumnsOf(MatrixView<const T> source, const float* balance, ByteFormat format,
                       uint32_t* panel, float* scales) {
  const BlockFactors factors = ComputeBlockFactors(balance, source.row_count);
  for (size_t column = 0; column < kPanelWidth; column += kStripWidth) {
    QuantizeStrip<kLimit>(source.SliceColumns(std::min(column, source.column_count), kStripWidth),
                          factors, format, panel + column, scales + column);
  }
}

// Each row of `source` becomes a column of the panel. Transposing the words moves a quarter of the
// bytes of transposing the values.
template <SumLimit kLimit>
void QuantizeTransposedColumns(MatrixView<const float> source, const float* balance,
                               ByteFormat format, uint32_t* panel, float* scales) {
  const size_t depth = ComputeInt8Depth(source.column_count);
  alignas(64) std::array<uint32_t, kPanelWidth * kMaxInt8BlockSize / kWordBytes> storage;
  const MatrixView<uint32_t> words{storage.data(), kPanelWidth, depth};
  QuantizeRowsOf<kLimit>(source, balance, format, words, scales, RowRounding::kNearest);
  std::fill(words.GetRow(source.row_count), words.GetRow(kPanelWidth), 0);
  std::fill(scales + source.row_count, scales + kPanelWidth,
            hn::GetLane(ChooseQuantization(hn::Zero(kInt32Tag), format.max_integer).scale));
  farpipe::TransposeWords(LeftWords::ViewRows(words), {panel, depth, kPanelWidth});
}

template <SumLimit kLimit>
void QuantizePanel(const Operand& source, const float* balance, ByteFormat format, uint32_t* panel,
                   float* scales) {
  if (source.is_bf16()) {
    QuantizeColumnsOf<kLimit>(source.GetStorage<Bf16>(), balance, format, panel, scales);
  } else if (source.is_transposed()) {
    QuantizeTransposedColumns<kLimit>(source.GetStorage<float>(), balance, format, panel, scales);
  } else {
    QuantizeColumnsOf<kLimit>(source.GetStorage<float>(), balance, format, panel, scales);
  }
}

}  // namespace

void QuantizeRows(const Operand& source, const float* balance, MatrixView<uint32_t> words,
                  float* scales, RowRounding rounding, Int8Range range) {
  const ByteFormat format(range, kLeftByteBias);
  source.is_bf16() ? QuantizeRowsOf<SumLimit::kNone>(source.GetStorage<Bf16>(), balance, format,
                                                     words, scales, rounding)
                   : QuantizeRowsOf<SumLimit::kNone>(source.GetStorage<float>(), balance, format,
                                                     words, scales, rounding);
}

void QuantizeColumns(const Operand& source, const float* balance, FactorSide side, uint32_t* panel,
                     float* scales, Int8Range range) {
  if (side == FactorSide::kTransposedLeft) {
    QuantizePanel<SumLimit::kNone>(source, balance, {range, kLeftByteBias}, panel, scales);
  } else if (range == Int8Range::kFull) {
    QuantizePanel<SumLimit::kPairs>(source, balance, {range, kSignedByteBias}, panel, scales);
  } else {
    QuantizePanel<SumLimit::kHalves>(source, balance, {range, kSignedByteBias}, panel, scales);
  }
}

void ComputeRowSquareSums(const Operand& source, float* sums) {
  const MatrixView<const float> storage = source.GetStorage<float>();
  const bool is_transposed = source.is_transposed();
  std::fill_n(sums, source.GetRowCount(), 0.0F);
  for (size_t row = 0; row < storage.row_count; ++row) {
    LaneSum sum;
    ForEachVector(storage.column_count, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      __builtin_prefetch(storage.data + (row + kPrefetchRowCount) * storage.stride + i, 0, 2);
      const FloatVector values = LoadFloats(&storage(row, i), count);
      is_transposed
          ? StoreFloats(hn::MulAdd(values, values, LoadFloats(sums + i, count)), sums + i, count)
          : sum.AddProduct(values, values);
    });
    if (!is_transposed) sums[row] = sum.ComputeTotal();
  }
}

// The sums of byte pairs fit 16 bits for the depth of one block.
void ComputeColumnOffsets(const uint32_t* panel, size_t depth, int32_t* offsets) {
  static_assert(kMaxInt8BlockSize / 2 * 128 <= 32768);
  const hn::ScalableTag<int16_t> pair_tag;
  const auto ones = hn::Set(kUint32Tag, 0x01010101).raw;
  const auto factors = hn::Set(pair_tag, -128).raw;
  for (size_t column = 0; column < kPanelWidth; column += kLaneCount) {
    auto sums = hn::Zero(pair_tag);
#pragma GCC unroll 4
    for (size_t row = 0; row < depth; ++row) {
      const auto words = hn::LoadU(kUint32Tag, panel + row * kPanelWidth + column).raw;
      sums += decltype(sums){FARPIPE_INTRINSIC(maddubs_epi16)(ones, words)};
    }
    hn::StoreU(Int32Vector{FARPIPE_INTRINSIC(madd_epi16)(sums.raw, factors)}, kInt32Tag,
               offsets + column);
  }
}

void ComputeColumnTerms(const uint32_t* panel, size_t depth, int32_t* terms) {
  const auto factors = hn::Set(hn::ScalableTag<int16_t>(), -1).raw;
  for (size_t column = 0; column < kPanelWidth; column += kLaneCount) {
    Int32Vector sums = hn::Zero(kInt32Tag);
#pragma GCC unroll 4
    for (size_t row = 0; row < depth; row += 2) {
      const uint32_t* const words = panel + row * kPanelWidth + column;
      const Uint32Vector odd =
          hn::LoadU(kUint32Tag, words + kPanelWidth) ^ hn::Set(kUint32Tag, kByteSignBits);
      sums += Int32Vector{FARPIPE_INTRINSIC(madd_epi16)(
          FARPIPE_INTRINSIC(maddubs_epi16)(odd.raw, hn::LoadU(kUint32Tag, words).raw), factors)};
    }
    hn::StoreU(sums, kInt32Tag, terms + column);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void QuantizeRows(const Operand& source, const float* balance, MatrixView<uint32_t> words,
                  float* scales, RowRounding rounding, Int8Range range) {
  FARPIPE_CHECK(!source.is_transposed() && source.GetColumnCount() <= kMaxInt8BlockSize);
  FARPIPE_CHECK(rounding == RowRounding::kNearest ||
                source.GetRowCount() <= kMaxPanelProductRowCount);
  FARPIPE_DISPATCH(QuantizeRows)(source, balance, words, scales, rounding, range);
}

void QuantizeColumns(const Operand& source, const float* balance, FactorSide side, uint32_t* panel,
                     float* scales, Int8Range range) {
  FARPIPE_CHECK(source.GetRowCount() <= kMaxInt8BlockSize);
  FARPIPE_CHECK(!source.is_transposed() || !source.is_bf16());
  FARPIPE_DISPATCH(QuantizeColumns)(source, balance, side, panel, scales, range);
}

void ComputeRowSquareSums(const Operand& source, float* sums) {
  FARPIPE_CHECK(!source.is_bf16());
  FARPIPE_DISPATCH(ComputeRowSquareSums)(source, sums);
}

void ComputeColumnOffsets(const uint32_t* panel, size_t depth, int32_t* offsets) {
  FARPIPE_DISPATCH(ComputeColumnOffsets)(panel, depth, offsets);
}

void ComputeColumnTerms(const uint32_t* panel, size_t depth, int32_t* terms) {
  FARPIPE_DISPATCH(ComputeColumnTerms)(panel, depth, terms);
}

}  // namespace farpipe
#endif
