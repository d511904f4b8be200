// Products over tokens whose left factor holds weights. Include after kernels/simd.h.
//
// Without VNNI, half of the multiplications only widen sums to 32 bits. Most weights are far below
// the largest of their row, so the products of a run of several words can be added in 16 bits
// first. The sums stay exact. See journal/int8-attention-tiles.md.

#if defined(FARPIPE_KERNELS_INT8_ATTENTION_WEIGHTS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_ATTENTION_WEIGHTS_INL_H_
#undef FARPIPE_KERNELS_INT8_ATTENTION_WEIGHTS_INL_H_
#else
#define FARPIPE_KERNELS_INT8_ATTENTION_WEIGHTS_INL_H_
#endif

#include <bit>
#include <cstring>

#include "kernels/int8_attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// Bytes of 7 bits without an offset.
using WeightBlock = ScaledBlock<StripBlock>;

#if HWY_TARGET == HWY_AVX2

// Runs have 2^level words.
inline constexpr size_t kRunLevelCount = std::bit_width(kGroupDepth);

// The rows of a WeightBlock, in descending order of the longest runs that cannot overflow.
struct SortedRows {
  std::array<uint8_t, kSquareSize + sizeof(uint64_t)> rows;
  std::array<size_t, kRunLevelCount> ends;  // Of the rows that allow each level.
};

// The indices of the set bits of each byte, as bytes.
inline constexpr auto kSetBitIndices = [] {
  std::array<uint64_t, 256> table{};
  for (size_t mask = 1; mask < table.size(); ++mask) {
    table[mask] = table[mask & (mask - 1)] << 8 | std::countr_zero(mask);
  }
  return table;
}();

inline SortedRows SortRows(const StripBlock& block) {
  // The right factor's bytes are at most 128 in magnitude.
  constexpr int16_t kMaxRunSum = 32767 / 128;
  const hn::ScalableTag<int16_t> pair_tag;
  std::array<uint64_t, kRunLevelCount> masks{~uint64_t{0}};
  for (size_t row = 0; row < kSquareSize; row += kLaneCount) {
    hn::Vec<decltype(pair_tag)> sums[kGroupDepth];
    FARPIPE_UNROLL
    for (size_t depth = 0; depth < kGroupDepth; ++depth) {
      const auto words = hn::Load(kUint32Tag, &block.words[StripBlock::GetOffset(row, depth)]);
      sums[depth].raw = _mm256_maddubs_epi16(words.raw, _mm256_set1_epi8(1));
    }
    FARPIPE_UNROLL
    for (size_t level = 1; level < kRunLevelCount; ++level) {
      auto maxima = hn::Zero(pair_tag);
      FARPIPE_UNROLL
      for (size_t run = 0; run < kGroupDepth >> level; ++run) {
        sums[run] = sums[2 * run] + sums[2 * run + 1];
        maxima = hn::Max(maxima, sums[run]);
      }
      const auto overflows = hn::VecFromMask(pair_tag, maxima > hn::Set(pair_tag, kMaxRunSum));
      const auto is_allowed = hn::BitCast(kInt32Tag, overflows) == hn::Zero(kInt32Tag);
      masks[level] |= static_cast<uint64_t>(_mm256_movemask_ps(_mm256_castsi256_ps(is_allowed.raw)))
                      << row;
    }
  }
  SortedRows sorted;
  size_t count = 0;
  uint64_t listed = 0;
  for (size_t level = kRunLevelCount; level-- > 0;) {
    FARPIPE_UNROLL
    for (size_t row = 0; row < kSquareSize; row += 8) {
      const auto mask = static_cast<uint8_t>((masks[level] & ~listed) >> row);
      const uint64_t rows = kSetBitIndices[mask] + row * 0x0101010101010101;
      std::memcpy(&sorted.rows[count], &rows, sizeof(rows));
      count += std::popcount(mask);
    }
    listed = masks[level];
    sorted.ends[level] = count;
  }
  return sorted;
}

// As MultiplyTokens for one block, and for the tiles of `rows` that allow runs of kRunDepth words.
template <size_t kRunDepth>
HWY_NOINLINE void MultiplyRuns(const WeightBlock& left, std::span<const uint8_t> rows,
                               const StripBlock& right, MatrixView<float> output) {
  for (size_t first = 0; first < rows.size(); first += kTileRowCount) {
    std::array<const uint32_t*, kTileRowCount> left_words;
    FARPIPE_UNROLL
    for (size_t i = 0; i < kTileRowCount; ++i) {
      left_words[i] = &left.block.words[StripBlock::GetOffset(rows[first + i])];
    }
    for (size_t column = 0; column < kSquareSize; column += kTileWidth) {
      const uint32_t* right_words = &right.words[StripBlock::GetOffset(column)];
      // Keeps GCC from copying a loop-invariant factor to the stack.
      asm volatile("" : "+r"(right_words) : : "memory");
      SumTile run_sums;
      SumTile sums;
      FARPIPE_UNROLL
      for (size_t depth = 0; depth < kGroupDepth; ++depth) {
        std::array<Uint32Vector, kTileVectorCount> columns;
        FARPIPE_UNROLL
        for (size_t v = 0; v < kTileVectorCount; ++v) {
          columns[v] = hn::Load(kUint32Tag, right_words + depth * kTileWidth + v * kLaneCount);
        }
        FARPIPE_UNROLL
        for (size_t i = 0; i < kTileRowCount; ++i) {
          const Uint32Vector word = hn::Set(kUint32Tag, left_words[i][depth * kTileWidth]);
          FARPIPE_UNROLL
          for (size_t v = 0; v < kTileVectorCount; ++v) {
            __m256i& run_sum = run_sums[i][v].raw;
            const __m256i products = _mm256_maddubs_epi16(word.raw, columns[v].raw);
            run_sum = depth % kRunDepth == 0 ? products : _mm256_add_epi16(run_sum, products);
            asm volatile("" : "+x"(run_sum));  // Keeps GCC from reassociating the sums.
            if ((depth + 1) % kRunDepth != 0) continue;
            const Int32Vector widened{_mm256_madd_epi16(run_sum, _mm256_set1_epi16(1))};
            sums[i][v] = depth < kRunDepth ? widened : sums[i][v] + widened;
            // The registers hold only one of the two kinds of sums.
            if (kRunDepth == 1) asm volatile("" : "+x"(sums[i][v].raw));
            if (kRunDepth > 1 && depth + 1 < kGroupDepth) asm volatile("" : "+m"(sums[i][v].raw));
          }
          if (depth + 1 < kGroupDepth) continue;
          const FloatVector scale = Broadcast(left.scales[rows[first + i]]);
          float* const values = &output(rows[first + i], column);
          FARPIPE_UNROLL
          for (size_t v = 0; v < kTileVectorCount; ++v) {
            StoreFloats(hn::MulAdd(hn::ConvertTo(kFloatTag, sums[i][v]), scale,
                                   LoadFloats(values + v * kLaneCount)),
                        values + v * kLaneCount);
          }
        }
      }
    }
  }
}

inline void AddWeightProducts(const WeightBlock& left, const Matrix<RightBlock>& right,
                              size_t square, MatrixView<float> output) {
  static constexpr std::array kFunctions = {MultiplyRuns<1>, MultiplyRuns<2>, MultiplyRuns<4>,
                                            MultiplyRuns<8>, MultiplyRuns<16>};
  const SortedRows sorted = SortRows(left.block);
  for (size_t group = 0; group < right.row_count(); ++group) {
    size_t first = 0;
    for (size_t level = kRunLevelCount; level-- > 0;) {
      const size_t end = sorted.ends[level] / kTileRowCount * kTileRowCount;
      kFunctions[level](left, std::span(sorted.rows).subspan(first, end - first),
                        right(group, square).block,
                        output.SliceColumns(group * kGroupSize, kGroupSize));
      first = end;
    }
  }
}

#endif

// Has the result of MultiplyGroups. `output` is contiguous.
inline void MultiplyWeights(std::span<const WeightBlock> left, const Matrix<RightBlock>& right,
                            size_t first_square, size_t first_row, MatrixView<float> output,
                            bool accumulate) {
#if HWY_TARGET == HWY_AVX2
  if (first_row == 0 && output.row_count == kSquareSize) {
    if (!accumulate) std::fill_n(output.data, kSquareSize * output.stride, 0.0F);
    for (size_t index = 0; index < left.size(); ++index) {
      AddWeightProducts(left[index], right, first_square + index, output);
    }
    return;
  }
#endif
  MultiplyGroups(left, right, first_square, first_row, output, accumulate);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
