#include "kernels/int8_short_sums.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#include "kernels/isa.h"
#include "kernels/prefetch.h"
#include "kernels/transpose.h"

#define FARPIPE_AVX2 [[gnu::target("avx2,fma,popcnt")]]
#define FARPIPE_AVX2_INLINE [[gnu::target("avx2,fma,popcnt"), gnu::always_inline]] inline

namespace farpipe {
namespace {

constexpr size_t kRowCount = kMaxPanelProductRowCount;  // The stride of all arrays by row.
constexpr size_t kQuadDepth = 4;
constexpr size_t kLaneCount = 8;
constexpr size_t kStripWidth = 2 * kLaneCount;
constexpr uint32_t kZeroLeftWord = 0x80808080;
// A norm here is a quarter of the sum of the squares, rounded up.
constexpr int kMaxNormProduct = 32767 * 32767 / 16;
// With more unsafe rows, computing all rows in 32 bits is faster than correcting those.
constexpr int kMaxCorrectionCount = 24;

struct alignas(64) StripSums {
  int32_t rows[kRowCount][kStripWidth];
};

FARPIPE_AVX2_INLINE __m256i Load(const void* source) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(source));
}

FARPIPE_AVX2_INLINE void Store(__m256i values, void* destination) {
  _mm256_storeu_si256(static_cast<__m256i*>(destination), values);
}

// Returns the norms of both 16-bit halves of kLaneCount quads, whose words are `stride` apart and
// are signed bytes after an exclusive or with `zero_word`.
FARPIPE_AVX2_INLINE __m256i ComputeNorms(const uint32_t* words, size_t stride, uint32_t zero_word) {
  __m256i squares[kQuadDepth];
#pragma GCC unroll 4
  for (size_t i = 0; i < kQuadDepth; ++i) {
    const __m256i magnitudes =
        _mm256_abs_epi8(Load(words + i * stride) ^ _mm256_set1_epi32(static_cast<int>(zero_word)));
    squares[i] = _mm256_maddubs_epi16(magnitudes, magnitudes);
  }
  return _mm256_avg_epu16(_mm256_avg_epu16(squares[0], squares[1]),
                          _mm256_avg_epu16(squares[2], squares[3]));
}

// Stores the larger norm of each row's two halves.
FARPIPE_AVX2 void ComputeRowNorms(const uint32_t* words, int16_t* norms) {
  for (size_t row = 0; row < kRowCount; row += kLaneCount) {
    const __m256i halves = ComputeNorms(words + row, kRowCount, kZeroLeftWord);
    const __m256i maxima =
        _mm256_srli_epi32(_mm256_max_epu16(halves, _mm256_slli_epi32(halves, 16)), 16);
    _mm_storeu_si128(
        reinterpret_cast<__m128i*>(norms + row),
        _mm_packs_epi32(_mm256_castsi256_si128(maxima), _mm256_extracti128_si256(maxima, 1)));
  }
}

// Returns the largest norm of a row whose short sums with a strip's quad cannot overflow.
FARPIPE_AVX2_INLINE int ComputeMaxSafeNorm(const uint32_t* right) {
  const __m256i norms = _mm256_max_epu16(ComputeNorms(right, kPanelWidth, 0),
                                         ComputeNorms(right + kLaneCount, kPanelWidth, 0));
  const __m128i maxima =
      _mm_max_epu16(_mm256_castsi256_si128(norms), _mm256_extracti128_si256(norms, 1));
  const int norm = ~_mm_cvtsi128_si32(_mm_minpos_epu16(~maxima)) & 0xffff;
  return kMaxNormProduct / std::max(norm, kMaxNormProduct / INT16_MAX + 1);
}

// Bit i is set if norms[i] > max_norm.
FARPIPE_AVX2_INLINE uint64_t FindUnsafeRows(const int16_t* norms, int max_norm) {
  const __m256i limit = _mm256_set1_epi16(static_cast<int16_t>(max_norm));
  uint64_t mask = 0;
#pragma GCC unroll 2
  for (size_t row = 0; row < 64; row += 32) {
    const __m256i bytes = _mm256_packs_epi16(_mm256_cmpgt_epi16(Load(norms + row), limit),
                                             _mm256_cmpgt_epi16(Load(norms + row + 16), limit));
    const int bits = _mm256_movemask_epi8(_mm256_permute4x64_epi64(bytes, 0xd8));
    mask |= uint64_t{static_cast<uint32_t>(bits)} << row;
  }
  return mask;
}

// One quad of kStripWidth columns of the right factor, in registers.
struct RightQuad {
  __m256i words[kQuadDepth][2];
  // Cancel the 128 in the bytes of a left factor: modulo 2^16 in each half, and in 32 bits.
  __m256i short_offsets[2];
  __m256i long_offsets[2];
};

FARPIPE_AVX2_INLINE RightQuad LoadQuad(const uint32_t* right) {
  RightQuad quad;
#pragma GCC unroll 2
  for (size_t v = 0; v < 2; ++v) {
    __m256i sum = _mm256_setzero_si256();
#pragma GCC unroll 4
    for (size_t i = 0; i < kQuadDepth; ++i) {
      quad.words[i][v] = Load(right + i * kPanelWidth + v * kLaneCount);
      sum = _mm256_sub_epi16(sum, _mm256_maddubs_epi16(_mm256_set1_epi8(1), quad.words[i][v]));
    }
    quad.short_offsets[v] = _mm256_slli_epi16(sum, 7);
    quad.long_offsets[v] = _mm256_madd_epi16(sum, _mm256_set1_epi16(128));
  }
  return quad;
}

struct RowSums {
  __m256i vectors[2];
};

// The product of one row's quad and `quad`. With kIsShort, it is wrong if the row is unsafe.
template <bool kIsShort>
FARPIPE_AVX2_INLINE RowSums MultiplyRow(const uint32_t* left, const RightQuad& quad) {
  const __m256i ones = _mm256_set1_epi16(1);
  const __m256i* offsets = kIsShort ? quad.short_offsets : quad.long_offsets;
  RowSums sums = {offsets[0], offsets[1]};
#pragma GCC unroll 4
  for (size_t i = 0; i < kQuadDepth; ++i) {
    const __m256i factor = _mm256_castps_si256(
        _mm256_broadcast_ss(reinterpret_cast<const float*>(left + i * kRowCount)));
#pragma GCC unroll 2
    for (size_t v = 0; v < 2; ++v) {
      const __m256i pairs = _mm256_maddubs_epi16(factor, quad.words[i][v]);
      sums.vectors[v] = kIsShort
                            ? _mm256_add_epi16(sums.vectors[v], pairs)
                            : _mm256_add_epi32(sums.vectors[v], _mm256_madd_epi16(pairs, ones));
      asm("" : "+x"(sums.vectors[v]));  // GCC would reorder the sums, and spill them.
    }
  }
  if (!kIsShort) return sums;
  return {_mm256_madd_epi16(sums.vectors[0], ones), _mm256_madd_epi16(sums.vectors[1], ones)};
}

// sums (+)= left * right for one quad of all rows, as MultiplyRow<true> computes it. GCC adds moves
// to this loop, which is limited by the number of instructions.
template <bool kAccumulate>
FARPIPE_AVX2_INLINE void MultiplyShortQuad(const uint32_t* left, const uint32_t* right,
                                           size_t row_count, StripSums& sums,
                                           PrefetchCursor& queued) {
  const RightQuad quad = LoadQuad(right);
  int32_t* target = sums.rows[0];
  // clang-format off
#define FARPIPE_ADD_WORD(word) \
      "vbroadcastss 4 * \\row + " #word " * %c[stride](%[left]), %%ymm12\n" \
      "vpmaddubsw %[lower" #word "], %%ymm12, %%ymm13\n" \
      "vpmaddubsw %[upper" #word "], %%ymm12, %%ymm12\n" \
      "vpaddw %%ymm13, %%ymm14, %%ymm14\n" \
      "vpaddw %%ymm12, %%ymm15, %%ymm15\n"
  asm volatile(
      ".p2align 5\n"
      "1:\n"
      "prefetcht1 (%[queued])\n"
      "add %[queued_stride], %[queued]\n"
      ".irp row, 0, 1, 2, 3\n"
      "vbroadcastss 4 * \\row(%[left]), %%ymm12\n"
      "vpmaddubsw %[lower0], %%ymm12, %%ymm14\n"
      "vpmaddubsw %[upper0], %%ymm12, %%ymm15\n"
      "vpaddw %[lower_offsets], %%ymm14, %%ymm14\n"
      "vpaddw %[upper_offsets], %%ymm15, %%ymm15\n"
      FARPIPE_ADD_WORD(1)
      FARPIPE_ADD_WORD(2)
      FARPIPE_ADD_WORD(3)
      "vpmaddwd %[ones], %%ymm14, %%ymm14\n"
      "vpmaddwd %[ones], %%ymm15, %%ymm15\n"
      ".if %c[accumulate]\n"
      "vpaddd 64 * \\row(%[target]), %%ymm14, %%ymm14\n"
      "vpaddd 64 * \\row + 32(%[target]), %%ymm15, %%ymm15\n"
      ".endif\n"
      "vmovdqa %%ymm14, 64 * \\row(%[target])\n"
      "vmovdqa %%ymm15, 64 * \\row + 32(%[target])\n"
      ".endr\n"
      "add $4 * 64, %[target]\n"
      "add $4 * 4, %[left]\n"
      "cmp %[end], %[left]\n"
      "jb 1b\n"
      : [left] "+&r"(left), [target] "+&r"(target), [queued] "+&r"(queued.address)
      : [end] "r"(left + row_count), [queued_stride] "r"(queued.stride_bytes),
        [lower0] "x"(quad.words[0][0]), [upper0] "x"(quad.words[0][1]),
        [lower1] "x"(quad.words[1][0]), [upper1] "x"(quad.words[1][1]),
        [lower2] "x"(quad.words[2][0]), [upper2] "x"(quad.words[2][1]),
        [lower3] "x"(quad.words[3][0]), [upper3] "x"(quad.words[3][1]),
        [lower_offsets] "x"(quad.short_offsets[0]), [upper_offsets] "x"(quad.short_offsets[1]),
        [ones] "x"(_mm256_set1_epi16(1)), [stride] "i"(kRowCount * kWordBytes),
        [accumulate] "i"(int{kAccumulate})
      : "cc", "memory", "xmm12", "xmm13", "xmm14", "xmm15");
#undef FARPIPE_ADD_WORD
  // clang-format on
}

// The same with sums in 32 bits.
template <bool kAccumulate>
FARPIPE_AVX2 [[gnu::noinline]] void MultiplyLongQuad(const uint32_t* left, const uint32_t* right,
                                                     size_t row_count, StripSums& sums) {
  const RightQuad quad = LoadQuad(right);
  for (size_t row = 0; row < row_count; ++row) {
    const RowSums values = MultiplyRow<false>(left + row, quad);
    for (size_t v = 0; v < 2; ++v) {
      int32_t* const target = &sums.rows[row][v * kLaneCount];
      Store(kAccumulate ? _mm256_add_epi32(values.vectors[v], Load(target)) : values.vectors[v],
            target);
    }
  }
}

// Replaces the short sums of the rows in `masks` by long ones.
FARPIPE_AVX2 [[gnu::noinline]] void CorrectRows(const uint32_t* left, const uint32_t* right,
                                                std::array<uint64_t, 2> masks, StripSums& sums) {
  const RightQuad quad = LoadQuad(right);
  for (__uint128_t mask = __uint128_t{masks[1]} << 64 | masks[0]; mask != 0; mask &= mask - 1) {
    const auto lower = static_cast<uint64_t>(mask);
    const int row = std::countr_zero(lower) +
                    (lower == 0 ? std::countr_zero(static_cast<uint64_t>(mask >> 64)) : 0);
    const RowSums wrong = MultiplyRow<true>(left + row, quad);
    const RowSums exact = MultiplyRow<false>(left + row, quad);
    for (size_t v = 0; v < 2; ++v) {
      int32_t* const target = &sums.rows[row][v * kLaneCount];
      Store(_mm256_add_epi32(Load(target), _mm256_sub_epi32(exact.vectors[v], wrong.vectors[v])),
            target);
    }
  }
}

// One block of the left factor.
struct LeftBlock {
  const uint32_t* words;
  const int16_t* norms;
  size_t depth;
};

// Computes the sums of one block of one strip. Prefetches that strip of `next_right` and `output`.
FARPIPE_AVX2 [[gnu::noinline]] void MultiplyStrip(const LeftBlock& block, const uint32_t* right,
                                                  const uint32_t* next_right,
                                                  ConstMatrixView<float> output, StripSums& sums) {
  const size_t row_count = output.row_count;
  // A separate pass, so that the branches below do not wait for it.
  std::array<std::array<uint64_t, 2>, kMaxInt8BlockSize / kWordBytes / kQuadDepth> unsafe_rows;
  const size_t quad_count = block.depth / kQuadDepth;
  for (size_t index = 0; index < quad_count; ++index) {
    const int max_norm = ComputeMaxSafeNorm(right + index * kQuadDepth * kPanelWidth);
    const int16_t* const norms = block.norms + index * kRowCount;
    unsafe_rows[index] = {FindUnsafeRows(norms, max_norm), FindUnsafeRows(norms + 64, max_norm)};
  }
  PrefetchQueue& queue = GetPrefetchQueue();
  PrefetchCursor& queued = queue.cursor();
  const size_t prefetch_row_count = DivideRoundingUp(row_count, quad_count);
  for (size_t index = 0; index < quad_count; ++index) {
    const uint32_t* const left = block.words + index * kQuadDepth * kRowCount;
    const size_t offset = index * kQuadDepth * kPanelWidth;
    PrefetchRows(
        MatrixView<const uint32_t>{next_right + offset, kQuadDepth, kStripWidth, kPanelWidth});
    PrefetchRows(
        output.SliceRows(std::min(index * prefetch_row_count, row_count), prefetch_row_count));
    const int unsafe_count =
        std::popcount(unsafe_rows[index][0]) + std::popcount(unsafe_rows[index][1]);
    if (unsafe_count > kMaxCorrectionCount) {
      index > 0 ? MultiplyLongQuad<true>(left, right + offset, row_count, sums)
                : MultiplyLongQuad<false>(left, right + offset, row_count, sums);
    } else {
      index > 0 ? MultiplyShortQuad<true>(left, right + offset, row_count, sums, queued)
                : MultiplyShortQuad<false>(left, right + offset, row_count, sums, queued);
      if (unsafe_count > 0) CorrectRows(left, right + offset, unsafe_rows[index], sums);
    }
    if (queued.address >= queued.end) queued = queue.PopRange();
  }
}

// output = float(sums) * column scales * row scales + addend, in kStripWidth columns.
FARPIPE_AVX2 void ScaleSums(const StripSums& sums, const float* row_scales,
                            const float* column_scales, ConstMatrixView<float> addend,
                            MatrixView<float> output) {
  const __m256 scales[] = {_mm256_loadu_ps(column_scales),
                           _mm256_loadu_ps(column_scales + kLaneCount)};
  for (size_t row = 0; row < output.row_count; ++row) {
    const __m256 row_scale = _mm256_set1_ps(row_scales[row]);
#pragma GCC unroll 2
    for (size_t v = 0; v < 2; ++v) {
      const size_t column = v * kLaneCount;
      const __m256 values = _mm256_cvtepi32_ps(Load(&sums.rows[row][column])) * scales[v];
      _mm256_storeu_ps(&output(row, column),
                       _mm256_fmadd_ps(values, row_scale, _mm256_loadu_ps(&addend(row, column))));
    }
  }
}

}  // namespace

bool ShortSumRows::IsFaster(size_t row_count, size_t column_count) {
  return GetIsa() == Isa::kAvx2 && row_count >= 48 && column_count >= 2 * kPanelWidth;
}

ShortSumRows::ShortSumRows(std::span<const LeftRows> parts, size_t part_row_count, size_t row_count,
                           size_t depth, size_t block_depth)
    : words_(depth, kRowCount),
      norms_(depth / kQuadDepth, kRowCount),
      scales_(DivideRoundingUp(depth, block_depth), kRowCount) {
  if (row_count < kRowCount) std::ranges::fill(words_.span(), kZeroLeftWord);
  for (size_t row = 0; row < row_count; row += part_row_count) {
    const LeftRows& part = parts[row / part_row_count];
    const size_t count = std::min(part_row_count, row_count - row);
    const MatrixView<uint32_t> words = words_.view().SliceColumns(row, count);
    if (part.words.depth_stride_bytes == kWordBytes) {
      TransposeWords(part.words, words);
    } else {
      CopyMatrix<uint32_t>({reinterpret_cast<const uint32_t*>(part.words.data), depth, count,
                            part.words.depth_stride_bytes / kWordBytes},
                           words);
    }
    CopyMatrix<float>({part.scales, scales_.row_count(), count, part.scale_stride},
                      scales_.view().SliceColumns(row, count));
  }
  for (size_t quad = 0; quad < norms_.row_count(); ++quad) {
    ComputeRowNorms(&words_(quad * kQuadDepth, 0), &norms_(quad, 0));
  }
}

void ShortSumRows::MultiplyPanel(size_t first_block, const Int8PanelProduct& product) const {
  static constexpr std::array<float, kStripWidth> kZeros{};
  StripSums sums;
  // The subtotals of a strip are contiguous, because the rows of the output may share a cache set.
  alignas(64) std::array<float, kRowCount * kStripWidth> storage;
  for (size_t column = 0; column < product.output.column_count; column += kStripWidth) {
    const MatrixView<float> output = product.output.SliceColumns(column, kStripWidth);
    const MatrixView<float> subtotal{storage.data(), output.row_count, output.column_count,
                                     kStripWidth};
    const bool is_narrow = output.column_count < kStripWidth;
    ConstMatrixView<float> addend{kZeros.data(), output.row_count, kStripWidth, 0};
    if (product.accumulate) addend = is_narrow ? subtotal : output;
    if (product.accumulate && is_narrow) {
      storage = {};
      CopyMatrix<float>(output, subtotal);
    }
    for (size_t first = 0; first < product.depth; first += product.block_depth) {
      const size_t index = first / product.block_depth;
      const size_t left_depth = first_block * product.block_depth + first;
      const LeftBlock block{&words_(left_depth, 0), &norms_(left_depth / kQuadDepth, 0),
                            std::min(product.block_depth, product.depth - first)};
      const size_t offset = first * kPanelWidth + column;
      const bool is_last = first + block.depth == product.depth;
      const MatrixView<float> target = is_last && !is_narrow ? output : subtotal;
      MultiplyStrip(block, product.panel + offset, product.next_panel + offset,
                    first == 0 ? output : target, sums);
      ScaleSums(sums, &scales_(first_block + index, 0),
                product.column_scales + index * kPanelWidth + column, addend, target);
      addend = subtotal;
    }
    if (is_narrow) CopyMatrix<float>(subtotal, output);
  }
}

}  // namespace farpipe
