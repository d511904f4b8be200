// The tile products and the roundings of the int8 attention kernels. Include after kernels/simd.h.
//
// Every product multiplies blocks of 64 x 64 bytes: unsigned ones on the left, signed ones on the
// right. Without VNNI, VPMADDUBSW adds each pair of products in 16 bits. That is exact because a
// left factor has 7 bits in a product over tokens, and a right factor's pairs add up to at most 128
// in a product over features.

#if defined(FARPIPE_KERNELS_INT8_ATTENTION_TILE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_ATTENTION_TILE_INL_H_
#undef FARPIPE_KERNELS_INT8_ATTENTION_TILE_INL_H_
#else
#define FARPIPE_KERNELS_INT8_ATTENTION_TILE_INL_H_
#endif

#include <array>
#include <bit>
#include <limits>

#include "kernels/int8-inl.h"

// The AVX-512 targets use VPDPBUSD, so a CPU without VNNI runs the AVX2 kernels.
#undef FARPIPE_DISPATCH_VNNI
#define FARPIPE_DISPATCH_VNNI(function) \
  (GetIsa() < Isa::kAvx512Vnni ? N_AVX2::function : FARPIPE_DISPATCH(function))

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

inline constexpr size_t kSquareSize = kGroupSize;
static_assert(kSquareSize == kPanelWidth);
// The squares that one pass over an output adds, whose operands then stay in L1.
inline constexpr size_t kSquaresPerProduct = 4;
inline constexpr size_t kTileRowCount = 4;

inline constexpr size_t kSumsPerTile = kTileRowCount * kTileVectorCount;
// VPDPBUSD leaves the adders and shuffle units idle, so parts of the softmax run between the
// products. On AVX2, the products occupy those units too.
inline constexpr bool kInterleavesSoftmax = HWY_TARGET != HWY_AVX2;
inline constexpr auto kDoNothing = [](size_t /*index*/) {};

using SumRow = std::array<Int32Vector, kTileVectorCount>;
using SumTile = std::array<SumRow, kTileRowCount>;

// kRows is [index][depth], and kStrips is [index / kTileWidth][depth][index % kTileWidth], where
// `index` is the row of a left factor or the column of a right factor.
enum class BlockLayout { kRows, kStrips };

template <BlockLayout kLayout, bool kIsSignedLeft = false>
struct alignas(64) WordBlock {
  // As a left factor, it has the bytes of a right factor, and the other factor has unsigned ones.
  static constexpr bool kSwapsSigns = kIsSignedLeft;

  static constexpr size_t GetOffset(size_t index, size_t depth = 0) {
    return kLayout == BlockLayout::kRows
               ? index * kGroupDepth + depth
               : (index / kTileWidth * kGroupDepth + depth) * kTileWidth + index % kTileWidth;
  }

  // Stores consecutive words.
  HWY_INLINE void Store(Uint32Vector vector, size_t index, size_t depth) {
    hn::Store(vector, kUint32Tag, &words[GetOffset(index, depth)]);
  }

  std::array<uint32_t, kSquareSize * kGroupDepth> words;
};

using RowBlock = WordBlock<BlockLayout::kRows>;
using SignedRowBlock = WordBlock<BlockLayout::kRows, true>;
using StripBlock = WordBlock<BlockLayout::kStrips>;

// A left factor of unsigned bytes, with one scale per row.
template <typename Block>
struct ScaledBlock {
  Block block;
  alignas(64) std::array<float, kSquareSize> scales;
};

// A right factor of signed bytes. A column's sums start at its offset.
struct RightBlock {
  StripBlock block;
  alignas(64) std::array<int32_t, kSquareSize> offsets;
};

// `stride` is 0 for the offsets of a RightBlock.
HWY_INLINE SumTile LoadTile(const int32_t* source, size_t stride) {
  SumTile sums;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kTileRowCount; ++i) {
    FARPIPE_UNROLL
    for (size_t v = 0; v < kTileVectorCount; ++v) {
      sums[i][v] = hn::Load(kInt32Tag, source + i * stride + v * kLaneCount);
    }
  }
  return sums;
}

// This is assembly because GCC 12 reassociates and spills the sums of the intrinsics.
HWY_INLINE void AddWordProducts(Uint32Vector left, Uint32Vector right, Int32Vector& sum) {
#if HWY_TARGET == HWY_AVX2
  __m256i products;
  asm volatile("vpmaddubsw %3, %2, %1\nvpmaddwd %4, %1, %1\nvpaddd %1, %0, %0"
               : "+x"(sum.raw), "=&x"(products)
               : "x"(left.raw), "x"(right.raw), "x"(_mm256_set1_epi16(1)));
#else
  asm volatile("vpdpbusd %2, %1, %0" : "+v"(sum.raw) : "v"(left.raw), "v"(right.raw));
#endif
}

// Adds kDepth words to one row of `sums` after another, and calls finish_row(i, sums[i]) for each.
template <typename Block, size_t kDepth, typename FinishRow>
HWY_INLINE void AccumulateWords(const uint32_t* left, const uint32_t* right, SumTile& sums,
                                const FinishRow& finish_row) {
  std::array<Uint32Vector, kDepth * kTileVectorCount> columns;
  FARPIPE_UNROLL
  for (size_t v = 0; v < columns.size(); ++v)
    columns[v] = hn::Load(kUint32Tag, right + v * kLaneCount);
  FARPIPE_UNROLL
  for (size_t i = 0; i < kTileRowCount; ++i) {
    FARPIPE_UNROLL
    for (size_t depth = 0; depth < kDepth; ++depth) {
      const Uint32Vector word = hn::Set(kUint32Tag, left[Block::GetOffset(i, depth)]);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        const Uint32Vector column = columns[depth * kTileVectorCount + v];
        Block::kSwapsSigns ? AddWordProducts(column, word, sums[i][v])
                           : AddWordProducts(word, column, sums[i][v]);
      }
    }
    finish_row(i, sums[i]);
  }
}

// Calls finish_row(i, sums[i] + left[row + i][:] * right[:][column:]) for each row of the tile. The
// last products of the later rows keep the multipliers busy meanwhile. Before that, it calls
// interleave(index) between the products, for each index below kSumsPerTile.
template <typename Block, typename FinishRow, typename Interleave = decltype(kDoNothing)>
HWY_INLINE void MultiplyTile(const Block& left, size_t row, const RightBlock& right, size_t column,
                             SumTile sums, const FinishRow& finish_row,
                             const Interleave& interleave = {}) {
  constexpr size_t kLastDepth = kTileVectorCount / 2;  // As many words as the registers hold.
  constexpr size_t kFirstDepth = kGroupDepth - kLastDepth;
  const uint32_t* left_words = &left.words[Block::GetOffset(row)];
  const uint32_t* right_words = &right.block.words[StripBlock::GetOffset(column)];
  // Keeps GCC from copying a loop-invariant factor to the stack.
  asm volatile("" : "+r"(left_words), "+r"(right_words));
  FARPIPE_UNROLL
  for (size_t depth = 0; depth < kFirstDepth; ++depth) {
    FARPIPE_UNROLL
    for (size_t index = DivideRoundingUp(depth * kSumsPerTile, kFirstDepth);
         index * kFirstDepth < (depth + 1) * kSumsPerTile; ++index) {
      interleave(index);
    }
    AccumulateWords<Block, 1>(left_words, right_words, sums,
                              [](size_t /*row*/, const SumRow& /*sums*/) {});
    left_words += Block::GetOffset(0, 1);
    right_words += kTileWidth;
  }
  AccumulateWords<Block, kLastDepth>(left_words, right_words, sums, finish_row);
}

// The factors of a product over features: one block of each per group.
template <typename Block>
struct FeatureProduct {
  const Block* left;
  const RightBlock* right;
  size_t group_count;
};
template <typename Block>
FeatureProduct(const Block*, const RightBlock*, size_t) -> FeatureProduct<Block>;

// MultiplyTile over all groups.
template <typename Block, typename FinishRow, typename Interleave = decltype(kDoNothing)>
HWY_INLINE void MultiplyFeatures(FeatureProduct<Block> product, size_t row, size_t column,
                                 SumTile sums, const FinishRow& finish_row,
                                 const Interleave& interleave = {}) {
  for (size_t group = 1; group < product.group_count; ++group) {
    MultiplyTile(product.left[group], row, product.right[group], column, sums,
                 [&](size_t i, const SumRow& row_sums)
                     FARPIPE_KERNEL_LAMBDA { sums[i] = row_sums; });
  }
  MultiplyTile(*product.left, row, *product.right, column, sums, finish_row, interleave);
}

// A product over tokens. For each block of `left` and `right` in ascending order:
//   output = fma(float(the exact sum of products), the row's scale, output),
// where `output` has kSquareSize columns, whole tiles of rows from `first_row`, and starts at +0
// without `accumulate`.
template <typename Block>
HWY_NOINLINE void MultiplyTokens(std::span<const ScaledBlock<Block>> left, const RightBlock* right,
                                 size_t first_row, MatrixView<float> output, bool accumulate) {
  alignas(64) static constexpr std::array<float, kTileWidth> kZeros{};
  for (size_t column = 0; column < kSquareSize; column += kTileWidth) {
    for (size_t row = first_row; row < output.row_count; row += kTileRowCount) {
      float* const destination = &output(row, column);
      const float* previous = accumulate ? destination : kZeros.data();
      size_t previous_stride = accumulate ? output.stride : 0;
      for (size_t index = 0; index < left.size(); ++index) {
        MultiplyTile(
            left[index].block, row, right[index], column,
            LoadTile(&right[index].offsets[column], 0),
            [&](size_t i, const SumRow& sums) FARPIPE_KERNEL_LAMBDA {
              const FloatVector scale = Broadcast(left[index].scales[row + i]);
              FARPIPE_UNROLL
              for (size_t v = 0; v < kTileVectorCount; ++v) {
                StoreFloats(hn::MulAdd(hn::ConvertTo(kFloatTag, sums[v]), scale,
                                       LoadFloats(previous + i * previous_stride + v * kLaneCount)),
                            destination + i * output.stride + v * kLaneCount);
              }
            });
        previous = destination;
        previous_stride = output.stride;
      }
    }
  }
}

// Returns -infinity in the lanes of queries before `key`, and `scores` in the others.
HWY_INLINE FloatVector MaskLaterKey(FloatVector scores, size_t key, size_t first_query) {
  const auto key_lane = hn::Set(kInt32Tag, static_cast<int32_t>(key - first_query));
  return hn::IfThenElse(hn::RebindMask(kFloatTag, hn::Iota(kInt32Tag, 0) < key_lane),
                        Broadcast(-std::numeric_limits<float>::infinity()), scores);
}

// Returns 2^x with a relative error below 0.18%, or 0 for x < -126. Requires x <= -1, which makes
// x - floor(x) exact and so equal on all instruction sets.
HWY_INLINE FloatVector ComputeWeight(FloatVector x) {
#if HWY_TARGET == HWY_AVX2
  x = hn::Max(x, Broadcast(-127));
  const FloatVector integer = hn::Floor(x);
  const FloatVector fraction = x - integer;
#else
  const FloatVector fraction{_mm512_reduce_ps(x.raw, _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC)};
#endif
  FloatVector power = hn::MulAdd(Broadcast(0.3371894F), fraction, Broadcast(0.6576363F));
  power = hn::MulAdd(power, fraction, Broadcast(1.0017247F));
#if HWY_TARGET == HWY_AVX2
  const auto exponent = hn::BitCast(kUint32Tag, integer + Broadcast(0x1p23F + 127));
  return power * hn::BitCast(kFloatTag, hn::ShiftLeft<23>(exponent));
#else
  return FloatVector{_mm512_maskz_scalef_ps(0xffff, power.raw, x.raw)};
#endif
}

// Weights and score gradients are rounded stochastically. Rounding to nearest flushes a sharp
// head's many small values to zero, and Muon turns that bias into unbounded growth of the scores.
//
// A value in multiples of kDitherUnit is added to 1/2 + (kZeroByte + u) * kDitherUnit, with u in
// (0, 1). The sum is in [1/2, 1), so its third byte is floor(value + u) + kZeroByte, of 7 bits.
inline constexpr float kDitherUnit = 0x1p-8F;
inline constexpr size_t kDitheredByte = 2;
// The byte that stands for 0 among signed values.
inline constexpr int kSignedZeroByte = 64;
inline constexpr size_t kDitherBitCount = 12;
inline constexpr size_t kDitherPeriod = size_t{1} << kDitherBitCount;

// A golden-ratio sequence: consecutive elements cover (0, 1) evenly.
template <int kZeroByte>
inline constexpr auto kDitherTable = [] {
  std::array<float, kDitherPeriod + 2 * kSquareSize> table{};
  for (size_t i = 0; i < table.size(); ++i) {
    const float fraction = (static_cast<float>(i * 2531 % kDitherPeriod) + 0.5F) / kDitherPeriod;
    table[i] = 0.5F + (kZeroByte + fraction) * kDitherUnit;
  }
  return table;
}();

// Returns the dither of a square, indexed by key + query. The arguments are the scales of its first
// query and key, which serve as random bits and do not depend on later tokens.
template <int kZeroByte>
HWY_INLINE const float* SelectDither(float query_scale, float key_scale) {
  const uint32_t seed =
      std::bit_cast<uint32_t>(query_scale) * 0x85ebca6bU ^ std::bit_cast<uint32_t>(key_scale);
  return &kDitherTable<kZeroByte>[seed * 0x9e3779b1U >> (32 - kDitherBitCount)];
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
