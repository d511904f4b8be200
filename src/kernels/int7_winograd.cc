#include "kernels/int7_winograd.h"

#include <immintrin.h>

#include <algorithm>
#include <array>

#include "kernels/isa.h"
#include "kernels/tuning.h"

#define FARPIPE_VNNI [[gnu::target("avx512f,avx512bw,avx512vnni")]]
#define FARPIPE_VNNI_INLINE \
  [[gnu::target("avx512f,avx512bw,avx512vnni"), gnu::always_inline]] inline

namespace farpipe {
namespace {

constexpr size_t kLaneCount = 16;
constexpr size_t kMaxTileRowCount = 5;
constexpr size_t kPanelStrideBytes = kPanelWidth * kWordBytes;
// The copy of a transposed panel is [band][depth][kLaneCount], where a band has this many rows. At
// the panel's own stride, a tile's words would share a quarter of the sets of L1.
constexpr size_t kBandRowCount = kLaneCount / kMaxTileRowCount * kMaxTileRowCount;
constexpr size_t kBandStrideBytes = kLaneCount * kWordBytes;
// Turns the bytes of a left factor into signed ones.
constexpr uint32_t kSignBits = 0x80808080;

// The odd words of such a row are signed in the copy, so that adding the right factor's even words
// to them gives signed bytes.
constexpr bool UsesIdentity(size_t row) { return row % kMaxTileRowCount % 2 == 0; }

// Copies one block of one row, and returns its term.
FARPIPE_VNNI_INLINE int32_t CopyRowBlock(const uint32_t* source, size_t depth, uint32_t* words) {
  const __m512i odd_sign_bits = _mm512_set1_epi64(static_cast<int64_t>(uint64_t{kSignBits} << 32));
  __m512i sums = _mm512_setzero_si512();
  for (size_t i = 0; i < depth; i += kLaneCount) {
    const __m512i values = _mm512_loadu_si512(source + i) ^ odd_sign_bits;
    _mm512_storeu_si512(words + i, values);
    sums = _mm512_dpbusd_epi32(sums, values, _mm512_maskz_srli_epi64(0xff, values, 32));
  }
  alignas(64) std::array<int32_t, kLaneCount> lanes;
  _mm512_store_si512(lanes.data(), sums);
  int32_t term = 0;
  for (size_t i = 0; i < kLaneCount; i += 2) term -= lanes[i];
  return term;
}

FARPIPE_VNNI void CopyRows(const LeftRows& rows, MatrixView<uint32_t> words, size_t block_depth,
                           int32_t* terms) {
  for (size_t row = 0; row < words.row_count; ++row) {
    const auto* const source = reinterpret_cast<const uint32_t*>(rows.words.Advance(row, 0).data);
    if (!UsesIdentity(row)) {
      std::copy_n(source, words.column_count, words.GetRow(row));
      continue;
    }
    for (size_t first = 0, index = row; first < words.column_count;
         first += block_depth, index += rows.scale_stride) {
      terms[index] = CopyRowBlock(source + first, std::min(block_depth, words.column_count - first),
                                  &words(row, first));
    }
  }
}

// Copies one block of at most kBandRowCount rows of a transposed panel, and sets their terms.
FARPIPE_VNNI void CopyBandBlock(const uint32_t* source, size_t row_count, size_t depth,
                                uint32_t* words, int32_t* terms) {
  static constexpr auto kRowSignBits = [] {
    std::array<uint32_t, kLaneCount> bits{};
    for (size_t row = 0; row < kLaneCount; ++row) bits[row] = UsesIdentity(row) ? kSignBits : 0;
    return bits;
  }();
  const __m512i sign_bits = _mm512_loadu_si512(kRowSignBits.data());
  const auto mask = static_cast<__mmask16>((1U << row_count) - 1);
  __m512i sums = _mm512_setzero_si512();
#pragma GCC unroll 4
  for (size_t i = 0; i < depth; i += 2) {
    const __m512i even = _mm512_maskz_loadu_epi32(mask, source + i * kPanelWidth);
    const __m512i odd = _mm512_maskz_loadu_epi32(mask, source + (i + 1) * kPanelWidth) ^ sign_bits;
    _mm512_store_si512(words + i * kLaneCount, even);
    _mm512_store_si512(words + (i + 1) * kLaneCount, odd);
    sums = _mm512_dpbusd_epi32(sums, even, odd);
  }
  _mm512_mask_storeu_epi32(terms, mask, _mm512_sub_epi32(_mm512_setzero_si512(), sums));
}

// The operands of one block of one tile, apart from the words.
struct TileBlock {
  const uint32_t* right_loop_end;  // Four words before the end of the block.
  const int32_t* column_offsets;
  const int32_t* column_terms;
  const int32_t* row_terms;
  const float* row_scales;
  const float* column_scales;
  float* output;
  size_t output_stride_bytes;
};

// The tile takes every vector register, so this is assembly. Row r and vector v have their sum in
// register 4 r + v. Registers 20 to 27 hold a pair of words of the right factor, and 28 and 29 one
// of the left.
// clang-format off
#define FARPIPE_DEFINE_MACROS \
  /* Calls \name with each row's index, its address and the registers of its sums. */ \
  ".macro for_each_row name, pair\n" \
  "\\name \\pair, 0, \"(%[left])\", 0, 1, 2, 3\n" \
  ".if %c[rows] > 1\n \\name \\pair, 1, \"(%[left], %[row_stride])\", 4, 5, 6, 7\n .endif\n" \
  ".if %c[rows] > 2\n \\name \\pair, 2, \"(%[left], %[row_stride], 2)\", 8, 9, 10, 11\n .endif\n" \
  ".if %c[rows] > 3\n \\name \\pair, 3, \"(%[fourth])\", 12, 13, 14, 15\n .endif\n" \
  ".if %c[rows] > 4\n \\name \\pair, 4, \"(%[left], %[row_stride], 4)\", 16, 17, 18, 19\n .endif\n" \
  ".endm\n" \
  /* Registers 20 to 23 hold the column offsets, and 24 to 27 the column terms. */ \
  ".macro start_row unused, row, address, a, b, c, d\n" \
  ".if \\row & 1\n" \
  "vmovaps %%zmm20, %%zmm\\a\n vmovaps %%zmm21, %%zmm\\b\n" \
  "vmovaps %%zmm22, %%zmm\\c\n vmovaps %%zmm23, %%zmm\\d\n" \
  ".else\n" \
  "vbroadcastss 4 * \\row(%[fourth]), %%zmm28\n" \
  "vpaddd %%zmm24, %%zmm28, %%zmm\\a\n vpaddd %%zmm25, %%zmm28, %%zmm\\b\n" \
  "vpaddd %%zmm26, %%zmm28, %%zmm\\c\n vpaddd %%zmm27, %%zmm28, %%zmm\\d\n" \
  ".endif\n.endm\n" \
  ".macro apply_identity even, odd, sum\n" \
  "vpaddb %%zmm\\odd, %%zmm28, %%zmm30\n" \
  "vpaddb %%zmm\\even, %%zmm29, %%zmm31\n" \
  "vpdpbusd %%zmm31, %%zmm30, %%zmm\\sum\n" \
  ".endm\n" \
  ".macro multiply_row pair, row, address, a, b, c, d\n" \
  "vbroadcastss (2 * \\pair * %c[depth_stride])\\address, %%zmm28\n" \
  "vbroadcastss ((2 * \\pair + 1) * %c[depth_stride])\\address, %%zmm29\n" \
  ".if \\row & 1\n" \
  "vpdpbusd %%zmm20, %%zmm28, %%zmm\\a\n vpdpbusd %%zmm21, %%zmm28, %%zmm\\b\n" \
  "vpdpbusd %%zmm22, %%zmm28, %%zmm\\c\n vpdpbusd %%zmm23, %%zmm28, %%zmm\\d\n" \
  "vpdpbusd %%zmm24, %%zmm29, %%zmm\\a\n vpdpbusd %%zmm25, %%zmm29, %%zmm\\b\n" \
  "vpdpbusd %%zmm26, %%zmm29, %%zmm\\c\n vpdpbusd %%zmm27, %%zmm29, %%zmm\\d\n" \
  ".else\n" \
  "apply_identity 20, 24, \\a\n apply_identity 21, 25, \\b\n" \
  "apply_identity 22, 26, \\c\n apply_identity 23, 27, \\d\n" \
  ".endif\n.endm\n" \
  /* output = float(sums) * column scales * row scale + (output or 0) after the last products. */ \
  ".macro finish_row pair, row, address, a, b, c, d\n" \
  "multiply_row \\pair, \\row, \"\\address\", \\a, \\b, \\c, \\d\n" \
  "vbroadcastss 4 * \\row(%[row_scales]), %%zmm28\n" \
  ".if %c[accumulate] == 0\n vpxord %%zmm30, %%zmm30, %%zmm30\n .endif\n" \
  ".irp sum, \\a, \\b, \\c, \\d\n" \
  "vcvtdq2ps %%zmm\\sum, %%zmm\\sum\n" \
  "vmulps 64 * (\\sum & 3)(%[column_scales]), %%zmm\\sum, %%zmm\\sum\n" \
  ".if %c[accumulate]\n" \
  "vfmadd213ps 64 * (\\sum & 3)(%[output]), %%zmm28, %%zmm\\sum\n" \
  ".else\n" \
  "vfmadd213ps %%zmm30, %%zmm28, %%zmm\\sum\n" \
  ".endif\n" \
  "vmovups %%zmm\\sum, 64 * (\\sum & 3)(%[output])\n" \
  ".endr\n" \
  "add %[output_stride], %[output]\n" \
  ".endm\n" \
  ".macro multiply_pair name, pair\n" \
  "prefetcht1 (%[next_panel])\n" \
  "add %[next_panel_stride], %[next_panel]\n" \
  ".irp column, 20, 21, 22, 23, 24, 25, 26, 27\n" \
  "vmovups 64 * (8 * \\pair + \\column - 20)(%[right]), %%zmm\\column\n" \
  ".endr\n" \
  "prefetcht1 (%[queued])\n" \
  "add %[queued_stride], %[queued]\n" \
  "for_each_row \\name, \\pair\n" \
  ".endm\n"

// Advances `left`, `right` and the cursors to the end of the block.
template <size_t kRowCount, size_t kDepthStrideBytes, bool kAccumulate>
FARPIPE_VNNI_INLINE void MultiplyTileBlock(TileBlock block, LeftWords& left, const uint32_t*& right,
                                           PrefetchCursor& next_panel, PrefetchCursor& queued) {
  const char* fourth = nullptr;
  asm volatile(
      FARPIPE_DEFINE_MACROS
      "mov %[column_offsets], %[fourth]\n"
      ".irp column, 20, 21, 22, 23\n vmovups 64 * (\\column & 3)(%[fourth]), %%zmm\\column\n .endr\n"
      "mov %[column_terms], %[fourth]\n"
      ".irp column, 24, 25, 26, 27\n vmovups 64 * (\\column & 3)(%[fourth]), %%zmm\\column\n .endr\n"
      "mov %[row_terms], %[fourth]\n"
      "for_each_row start_row, 0\n"
      "lea (%[left], %[row_stride], 2), %[fourth]\n"
      "add %[row_stride], %[fourth]\n"
      ".p2align 5\n"
      "1:\n"
      "multiply_pair multiply_row, 0\n"
      "multiply_pair multiply_row, 1\n"
      "add $4 * %c[depth_stride], %[left]\n"
      "add $4 * %c[depth_stride], %[fourth]\n"
      "add $4 * %c[panel_stride], %[right]\n"
      "cmp %[right_loop_end], %[right]\n"
      "jne 1b\n"
      "multiply_pair multiply_row, 0\n"
      "multiply_pair finish_row, 1\n"
      ".irp name, for_each_row, start_row, apply_identity, multiply_row, finish_row, multiply_pair\n"
      ".purgem \\name\n"
      ".endr\n"
      : [left] "+&r"(left.data), [right] "+&r"(right), [next_panel] "+&r"(next_panel.address),
        [queued] "+&r"(queued.address), [fourth] "=&r"(fourth), [output] "+&r"(block.output)
      : [row_stride] "r"(left.row_stride_bytes), [row_scales] "r"(block.row_scales),
        [column_scales] "r"(block.column_scales),
        [next_panel_stride] "rm"(next_panel.stride_bytes), [queued_stride] "rm"(queued.stride_bytes),
        [right_loop_end] "rm"(block.right_loop_end), [column_offsets] "rm"(block.column_offsets),
        [column_terms] "rm"(block.column_terms), [row_terms] "rm"(block.row_terms),
        [output_stride] "rm"(block.output_stride_bytes), [rows] "i"(kRowCount),
        [depth_stride] "i"(kDepthStrideBytes), [panel_stride] "i"(kPanelStrideBytes),
        [accumulate] "i"(int{kAccumulate})
      : "cc", "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
        "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15", "xmm16", "xmm17", "xmm18",
        "xmm19", "xmm20", "xmm21", "xmm22", "xmm23", "xmm24", "xmm25", "xmm26", "xmm27", "xmm28",
        "xmm29", "xmm30", "xmm31");
  left.data += 4 * kDepthStrideBytes;
  right += 4 * kPanelWidth;
}
#undef FARPIPE_DEFINE_MACROS
// clang-format on

// Multiplies rows [first_row, end_row) in tiles of kRowCount.
template <size_t kRowCount, size_t kDepthStrideBytes>
FARPIPE_VNNI void MultiplyTiles(const Int8PanelProduct& shared_product, size_t first_row,
                                size_t end_row, PrefetchCursor& shared_next_panel) {
  // The assembly may write to any memory but these copies.
  const Int8PanelProduct product = shared_product;
  PrefetchCursor next_panel = shared_next_panel;
  PrefetchQueue& queue = GetPrefetchQueue();
  PrefetchCursor queued = queue.cursor();
  const uint32_t* const panel_end = product.panel + product.depth * kPanelWidth;
  for (size_t row = first_row; row < end_row; row += kRowCount) {
    LeftWords left =
        kDepthStrideBytes == kWordBytes
            ? product.left.Advance(row, 0)
            : product.left.Advance(row % kBandRowCount, row / kBandRowCount * product.depth);
    const uint32_t* right = product.panel;
    float* const output = product.output.GetRow(row);
    // The first block hides the time to load the output.
#pragma GCC unroll 20
    for (size_t i = 0; i < 4 * kRowCount; ++i) {
      __builtin_prefetch(output + i / 4 * product.output.stride + i % 4 * kLaneCount);
    }
    for (size_t index = 0; right != panel_end; ++index) {
      const size_t row_index = index * product.row_scale_stride + row;
      const TileBlock block{
          right + std::min<size_t>(product.block_depth * kPanelWidth, panel_end - right) -
              4 * kPanelWidth,
          product.column_offsets + index * kPanelWidth,
          product.column_terms + index * kPanelWidth,
          product.row_terms + row_index,
          product.row_scales + row_index,
          product.column_scales + index * kPanelWidth,
          output,
          product.output.stride * sizeof(float)};
      index > 0 || product.accumulate ? MultiplyTileBlock<kRowCount, kDepthStrideBytes, true>(
                                            block, left, right, next_panel, queued)
                                      : MultiplyTileBlock<kRowCount, kDepthStrideBytes, false>(
                                            block, left, right, next_panel, queued);
      if (queued.address >= queued.end) [[unlikely]]
        queued = queue.PopRange();
    }
  }
  shared_next_panel = next_panel;
  queue.cursor() = queued;
}

template <size_t kDepthStrideBytes>
void MultiplyAllTiles(const Int8PanelProduct& product, PrefetchCursor& next_panel) {
  static constexpr std::array kLastTileFunctions = {
      MultiplyTiles<1, kDepthStrideBytes>, MultiplyTiles<2, kDepthStrideBytes>,
      MultiplyTiles<3, kDepthStrideBytes>, MultiplyTiles<4, kDepthStrideBytes>};
  const size_t row_count = product.output.row_count;
  const size_t end = row_count / kMaxTileRowCount * kMaxTileRowCount;
  MultiplyTiles<kMaxTileRowCount, kDepthStrideBytes>(product, 0, end, next_panel);
  if (end < row_count) kLastTileFunctions[row_count - end - 1](product, end, row_count, next_panel);
}

}  // namespace

bool WinogradRows::IsFaster(Int8Range range, size_t column_count) {
  return range == Int8Range::kNarrow && GetIsa() >= Isa::kAvx512Vnni &&
         GetTuning() == Tuning::kAmd && column_count >= 2 * kPanelWidth;
}

WinogradRows::WinogradRows(const LeftRows& rows, size_t row_count, size_t depth, size_t block_depth)
    : terms_(DivideRoundingUp(depth, block_depth) * rows.scale_stride), rows_(rows) {
  rows_.terms = terms_.data();
  if (rows.words.depth_stride_bytes == kWordBytes) {
    words_ = Buffer<uint32_t>(row_count * depth);
    const MatrixView<uint32_t> words{words_.data(), row_count, depth};
    CopyRows(rows, words, block_depth, terms_.data());
    rows_.words = LeftWords::ViewRows(words);
    return;
  }
  words_ = Buffer<uint32_t>(DivideRoundingUp(row_count, kBandRowCount) * depth * kLaneCount);
  for (size_t first = 0; first < depth; first += block_depth) {
    for (size_t row = 0; row < row_count; row += kBandRowCount) {
      CopyBandBlock(reinterpret_cast<const uint32_t*>(rows.words.Advance(row, first).data),
                    std::min(kBandRowCount, row_count - row), std::min(block_depth, depth - first),
                    &words_[(row / kBandRowCount * depth + first) * kLaneCount],
                    &terms_[first / block_depth * rows.scale_stride + row]);
    }
  }
  rows_.words = {reinterpret_cast<const char*>(words_.data()), kWordBytes, kBandStrideBytes};
}

void MultiplyWinogradStrip(const Int8PanelProduct& product, PrefetchCursor& next_panel) {
  product.left.depth_stride_bytes == kWordBytes
      ? MultiplyAllTiles<kWordBytes>(product, next_panel)
      : MultiplyAllTiles<kBandStrideBytes>(product, next_panel);
}

}  // namespace farpipe
