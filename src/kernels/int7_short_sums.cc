#include "kernels/int7_short_sums.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"

#define FARPIPE_AVX2 [[gnu::target("avx2,fma")]]
#define FARPIPE_AVX2_INLINE [[gnu::target("avx2,fma"), gnu::always_inline]] inline

namespace farpipe {
namespace {

constexpr size_t kLaneCount = 8;
constexpr size_t kStripWidth = 2 * kLaneCount;
constexpr size_t kMaxTileRowCount = 6;
// The words of a strip that stay in L1 while all rows are multiplied by them.
constexpr size_t kMaxPassDepth = kMaxInt8BlockSize / kWordBytes;

// One group of a strip of the right factor.
struct StripGroup {
  __m256i offsets[2];  // Cancel the 128 in the bytes of a left factor, modulo 2^16.
  __m256i words[kGroupDepth][2];
};

struct Pass {
  Int8PanelProduct product;  // Of at most kMaxPassDepth words.
  const StripGroup* groups;
  PrefetchCursor& next_panel;
};

// The part of `product` from `first_block`, of at most `max_depth` words.
Int8PanelProduct SliceBlocks(Int8PanelProduct product, size_t first_block, size_t max_depth) {
  const size_t first_depth = first_block * product.block_depth;
  product.left = product.left.Advance(0, first_depth);
  product.panel += first_depth * kPanelWidth;
  product.depth = std::min(max_depth, product.depth - first_depth);
  product.row_scales += first_block * product.row_scale_stride;
  product.column_scales += first_block * kPanelWidth;
  product.accumulate |= first_block > 0;
  return product;
}

FARPIPE_AVX2 void CopyGroups(const uint32_t* panel, std::span<StripGroup> groups) {
  for (StripGroup& group : groups) {
#pragma GCC unroll 2
    for (size_t v = 0; v < 2; ++v) {
      __m256i sum = _mm256_setzero_si256();
#pragma GCC unroll 16
      for (size_t depth = 0; depth < kGroupDepth; ++depth) {
        const __m256i words = _mm256_loadu_si256(
            reinterpret_cast<const __m256i*>(panel + depth * kPanelWidth + v * kLaneCount));
        group.words[depth][v] = words;
        sum = _mm256_sub_epi16(sum, _mm256_maddubs_epi16(_mm256_set1_epi8(1), words));
      }
      group.offsets[v] = _mm256_slli_epi16(sum, 7);
    }
    panel += kGroupDepth * kPanelWidth;
  }
}

alignas(32) constexpr std::array<int16_t, 2 * kLaneCount> kOnes = {1, 1, 1, 1, 1, 1, 1, 1,
                                                                   1, 1, 1, 1, 1, 1, 1, 1};

// totals[row][v] (+)= left * group. The tile takes every vector register, so this is assembly: row
// r has its short sums in registers 2 r and 2 r + 1.
template <size_t kRowCount, size_t kDepthStrideBytes, bool kAccumulate>
FARPIPE_AVX2_INLINE void MultiplyGroup(const char* left, size_t row_stride_bytes,
                                       const StripGroup& group, __m256i* totals,
                                       PrefetchCursor& next_panel, PrefetchCursor& queued) {
  // clang-format off
#define FARPIPE_FOR_EACH_ROW(text) \
      ".irp lower, 0, 2, 4, 6, 8, 10\n" \
      ".irp upper, 1, 3, 5, 7, 9, 11\n" \
      ".set .Lrow, \\lower / 2\n" \
      ".if (\\upper == \\lower + 1) & (.Lrow < %c[rows])\n" text ".endif\n.endr\n.endr\n"
  asm volatile(
      ".set .Lword, 0\n"
      ".rept %c[depth]\n"
      ".set .Lleft, .Lword * %c[depth_stride]\n"
      "vmovdqa 64 * .Lword + 64(%[group]), %%ymm12\n"
      "vmovdqa 64 * .Lword + 96(%[group]), %%ymm13\n"
      FARPIPE_FOR_EACH_ROW(
          ".if .Lrow == 0\n vbroadcastss .Lleft(%[left]), %%ymm14\n"
          ".elseif .Lrow < 3\n vbroadcastss .Lleft(%[left], %[row_stride], .Lrow), %%ymm14\n"
          ".elseif .Lrow == 3\n vbroadcastss .Lleft(%[fourth]), %%ymm14\n"
          ".else\n vbroadcastss .Lleft(%[fourth], %[row_stride], .Lrow - 3), %%ymm14\n"
          ".endif\n"
          "vpmaddubsw %%ymm12, %%ymm14, %%ymm15\n"
          "vpmaddubsw %%ymm13, %%ymm14, %%ymm14\n"
          ".if .Lword == 0\n"
          "vpaddw (%[group]), %%ymm15, %%ymm\\lower\n"
          "vpaddw 32(%[group]), %%ymm14, %%ymm\\upper\n"
          ".else\n"
          "vpaddw %%ymm15, %%ymm\\lower, %%ymm\\lower\n"
          "vpaddw %%ymm14, %%ymm\\upper, %%ymm\\upper\n"
          ".endif\n"
          ".if .Lword == %c[depth] - 1\n"
          ".irp sum, \\lower, \\upper\n"
          "vpmaddwd (%[ones]), %%ymm\\sum, %%ymm\\sum\n"
          ".if %c[accumulate]\n vpaddd 32 * \\sum(%[totals]), %%ymm\\sum, %%ymm\\sum\n .endif\n"
          "vmovdqa %%ymm\\sum, 32 * \\sum(%[totals])\n"
          ".endr\n"
          ".endif\n")
      ".if (.Lword & 3) == 1\n"
      "prefetcht1 (%[queued])\n"
      "add %[queued_stride], %[queued]\n"
      ".elseif (.Lword & 7) == 3\n"
      "prefetcht1 (%[next_panel])\n"
      "add %[next_panel_stride], %[next_panel]\n"
      ".endif\n"
      ".set .Lword, .Lword + 1\n"
      ".endr\n"
      : [next_panel] "+&r"(next_panel.address), [queued] "+&r"(queued.address)
      : [left] "r"(left), [fourth] "r"(left + 3 * row_stride_bytes),
        [row_stride] "r"(row_stride_bytes), [group] "r"(&group), [totals] "r"(totals),
        [ones] "r"(kOnes.data()), [next_panel_stride] "rm"(4 * next_panel.stride_bytes),
        [queued_stride] "rm"(queued.stride_bytes), [rows] "i"(kRowCount), [depth] "i"(kGroupDepth),
        [depth_stride] "i"(kDepthStrideBytes), [accumulate] "i"(int{kAccumulate})
      : "cc", "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
        "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
#undef FARPIPE_FOR_EACH_ROW
  // clang-format on
}

// output = float(totals) * column scales * row scales + (output or 0).
template <size_t kRowCount, bool kAccumulate>
FARPIPE_AVX2_INLINE void ScaleTotals(const __m256i* totals, const float* row_scales,
                                     const float* column_scales, float* output, size_t stride) {
  const __m256 scales[] = {_mm256_loadu_ps(column_scales),
                           _mm256_loadu_ps(column_scales + kLaneCount)};
#pragma GCC unroll 6
  for (size_t row = 0; row < kRowCount; ++row, output += stride) {
    const __m256 row_scale = _mm256_set1_ps(row_scales[row]);
#pragma GCC unroll 2
    for (size_t v = 0; v < 2; ++v) {
      float* const values = output + v * kLaneCount;
      const __m256 addend = kAccumulate ? _mm256_loadu_ps(values) : _mm256_setzero_ps();
      _mm256_storeu_ps(values, _mm256_fmadd_ps(_mm256_cvtepi32_ps(totals[2 * row + v]) * scales[v],
                                               row_scale, addend));
    }
  }
}

// Multiplies rows [first_row, end_row) in tiles of kRowCount.
template <size_t kRowCount, size_t kDepthStrideBytes>
FARPIPE_AVX2 void MultiplyTiles(const Pass& pass, size_t first_row, size_t end_row) {
  // The assembly may write to any memory but these copies.
  const Int8PanelProduct product = pass.product;
  const StripGroup* const groups = pass.groups;
  const StripGroup* const end = groups + product.depth / kGroupDepth;
  const size_t block_group_count = product.block_depth / kGroupDepth;
  const size_t row_stride = product.left.row_stride_bytes;
  PrefetchQueue& queue = GetPrefetchQueue();
  PrefetchCursor queued = queue.cursor();
  PrefetchCursor next_panel = pass.next_panel;
  __m256i totals[2 * kRowCount];
  for (size_t row = first_row; row < end_row; row += kRowCount) {
    const char* left = product.left.Advance(row, 0).data;
    float* const output = product.output.GetRow(row);
#pragma GCC unroll 6
    for (size_t i = 0; i < kRowCount; ++i) __builtin_prefetch(output + i * product.output.stride);
    const StripGroup* group = groups;
    for (size_t block = 0; group != end; ++block) {
      const StripGroup* const block_end = group + std::min<size_t>(block_group_count, end - group);
      MultiplyGroup<kRowCount, kDepthStrideBytes, false>(left, row_stride, *group, totals,
                                                         next_panel, queued);
      for (left += kGroupDepth * kDepthStrideBytes; ++group != block_end;
           left += kGroupDepth * kDepthStrideBytes) {
        MultiplyGroup<kRowCount, kDepthStrideBytes, true>(left, row_stride, *group, totals,
                                                          next_panel, queued);
      }
      const float* const row_scales = product.row_scales + block * product.row_scale_stride + row;
      const float* const column_scales = product.column_scales + block * kPanelWidth;
      block > 0 || product.accumulate
          ? ScaleTotals<kRowCount, true>(totals, row_scales, column_scales, output,
                                         product.output.stride)
          : ScaleTotals<kRowCount, false>(totals, row_scales, column_scales, output,
                                          product.output.stride);
    }
    if (queued.address >= queued.end) queued = queue.PopRange();
  }
  pass.next_panel = next_panel;
  queue.cursor() = queued;
}

template <size_t kDepthStrideBytes>
void MultiplyAllTiles(const Pass& pass) {
  const size_t row_count = pass.product.output.row_count;
  const size_t tall_end = row_count / kMaxTileRowCount * kMaxTileRowCount;
  const size_t even_end = row_count / 2 * 2;
  MultiplyTiles<kMaxTileRowCount, kDepthStrideBytes>(pass, 0, tall_end);
  if (tall_end < even_end) MultiplyTiles<2, kDepthStrideBytes>(pass, tall_end, even_end);
  if (even_end < row_count) MultiplyTiles<1, kDepthStrideBytes>(pass, even_end, row_count);
}

}  // namespace

void MultiplyNarrowStrip(const Int8PanelProduct& product, PrefetchCursor& next_panel) {
  constexpr size_t kPanelStrideBytes = kPanelWidth * kWordBytes;
  const bool has_consecutive_words = product.left.depth_stride_bytes == kWordBytes;
  FARPIPE_CHECK(has_consecutive_words || product.left.depth_stride_bytes == kPanelStrideBytes);
  FARPIPE_CHECK(product.output.column_count <= kStripWidth);
  std::array<StripGroup, kMaxPassDepth / kGroupDepth> groups;
  const size_t pass_block_count = kMaxPassDepth / product.block_depth;
  for (size_t block = 0; block * product.block_depth < product.depth; block += pass_block_count) {
    const Pass pass{SliceBlocks(product, block, pass_block_count * product.block_depth),
                    groups.data(), next_panel};
    CopyGroups(pass.product.panel, std::span(groups).first(pass.product.depth / kGroupDepth));
    has_consecutive_words ? MultiplyAllTiles<kWordBytes>(pass)
                          : MultiplyAllTiles<kPanelStrideBytes>(pass);
  }
}

}  // namespace farpipe
