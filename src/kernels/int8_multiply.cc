#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "base/error.h"
#include "kernels/int7_short_sums.h"
#include "kernels/int7_winograd.h"
#include "kernels/int8_panel.h"
#include "kernels/prefetch.h"

#define HWY_TARGET_INCLUDE "kernels/int8_multiply.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/int8-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// How the tile loop multiplies a word: with VPDPBUSD, or without VNNI with VPMADDUBSW and VPMADDWD.
enum class WordFormat { kQuads, kPairs };

// Each advances once per two words of a tile.
struct Prefetches {
  PrefetchCursor next_panel;
  PrefetchQueue& queue = GetPrefetchQueue();
};

// The operands of one block of one tile, apart from the words.
struct TileBlock {
  const uint32_t* right_loop_end;  // Two words before the end of the block.
  const int32_t* column_offsets;
  const float* row_scales;
  const float* column_scales;
  float* output;
  size_t output_stride_bytes;
};

// The tile takes nearly every vector register, and GCC spills it, so this is assembly.
// FARPIPE_FOR_EACH_SUM repeats its text for each sum of the tile, with \sum as its register. Row r
// and vector v have sum r * kTileVectorCount + v. FARPIPE_FOR_EACH_COLUMN repeats its text for each
// vector of the right factor, with \column as its register.
#undef FARPIPE_VECTOR
#undef FARPIPE_COLUMNS
#undef FARPIPE_FACTOR
#undef FARPIPE_TEMPORARY
#undef FARPIPE_UPPER_REGISTERS
#if HWY_TARGET == HWY_AVX2
#define FARPIPE_VECTOR "%%ymm"
#define FARPIPE_COLUMNS "12, 13"
#define FARPIPE_FACTOR "%%ymm14"
#define FARPIPE_TEMPORARY "%%ymm15"
#define FARPIPE_UPPER_REGISTERS
#else
#define FARPIPE_VECTOR "%%zmm"
#define FARPIPE_COLUMNS "24, 25, 26, 27"
#define FARPIPE_FACTOR "%%zmm28"
#define FARPIPE_TEMPORARY "%%zmm29"
#define FARPIPE_UPPER_REGISTERS                                                               \
  , "xmm16", "xmm17", "xmm18", "xmm19", "xmm20", "xmm21", "xmm22", "xmm23", "xmm24", "xmm25", \
      "xmm26", "xmm27", "xmm28", "xmm29"
#endif
// clang-format off
#define FARPIPE_SUMS "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23"
#define FARPIPE_FOR_EACH_SUM(text) \
  ".irp sum, " FARPIPE_SUMS "\n" \
  ".if \\sum < %c[rows] * %c[vectors]\n" \
  ".set .Lrow, \\sum / %c[vectors]\n" \
  ".set .Lvector, \\sum - .Lrow * %c[vectors]\n" text ".endif\n.endr\n"
#define FARPIPE_FOR_EACH_COLUMN(text) \
  ".irp column, " FARPIPE_COLUMNS "\n" \
  ".set .Lcolumn, \\column & (%c[vectors] - 1)\n" text ".endr\n"
#define FARPIPE_SUM FARPIPE_VECTOR "\\sum"
#define FARPIPE_TOTAL FARPIPE_VECTOR "\\total"
#define FARPIPE_COLUMN FARPIPE_VECTOR "\\column"

// sums += left * right for word 0 or 1 of a pair. `row_text` follows the last product of each row.
// `fourth` is the address of the fourth row of `left`.
#define FARPIPE_MULTIPLY_WORD(word, row_text) \
  FARPIPE_FOR_EACH_COLUMN( \
      "vmovups " #word " * %c[panel_stride] + .Lcolumn * %c[bytes](%[right]), " FARPIPE_COLUMN "\n") \
  FARPIPE_FOR_EACH_SUM( \
      ".if .Lvector == 0\n" \
      ".if .Lrow == 0\n vpbroadcastd (%[left]), " FARPIPE_FACTOR "\n" \
      ".elseif .Lrow < 3\n vpbroadcastd (%[left], %[row_stride], .Lrow), " FARPIPE_FACTOR "\n" \
      ".elseif .Lrow == 3\n vpbroadcastd (%[fourth]), " FARPIPE_FACTOR "\n" \
      ".else\n vpbroadcastd (%[fourth], %[row_stride], .Lrow - 3), " FARPIPE_FACTOR "\n" \
      ".endif\n.endif\n" \
      FARPIPE_FOR_EACH_COLUMN( \
          ".if .Lcolumn == .Lvector\n" \
          ".if %c[is_quads]\n" \
          "vpdpbusd " FARPIPE_COLUMN ", " FARPIPE_FACTOR ", " FARPIPE_SUM "\n" \
          ".else\n" \
          "vpmaddubsw " FARPIPE_COLUMN ", " FARPIPE_FACTOR ", " FARPIPE_TEMPORARY "\n" \
          "vpmaddwd %[ones], " FARPIPE_TEMPORARY ", " FARPIPE_TEMPORARY "\n" \
          "vpaddd " FARPIPE_TEMPORARY ", " FARPIPE_SUM ", " FARPIPE_SUM "\n" \
          ".endif\n.endif\n") \
      ".if .Lvector == %c[vectors] - 1\n" row_text ".endif\n") \
  "add %[depth_stride], %[left]\n" \
  "add %[depth_stride], %[fourth]\n"
// output = float(sums) * column scales * row scale + (output or 0), for row .Lrow.
#define FARPIPE_STORE_ROW \
  "vbroadcastss 4 * .Lrow(%[row_scales]), " FARPIPE_FACTOR "\n" \
  ".if %c[accumulate] == 0\n" \
  "vxorps " FARPIPE_TEMPORARY ", " FARPIPE_TEMPORARY ", " FARPIPE_TEMPORARY "\n" \
  ".endif\n" \
  ".irp total, " FARPIPE_SUMS "\n" \
  ".if \\total / %c[vectors] == .Lrow\n" \
  ".set .Loffset, (\\total - .Lrow * %c[vectors]) * %c[bytes]\n" \
  "vcvtdq2ps " FARPIPE_TOTAL ", " FARPIPE_TOTAL "\n" \
  "vmulps .Loffset(%[column_scales]), " FARPIPE_TOTAL ", " FARPIPE_TOTAL "\n" \
  ".if %c[accumulate]\n" \
  "vfmadd213ps .Loffset(%[output]), " FARPIPE_FACTOR ", " FARPIPE_TOTAL "\n" \
  ".else\n" \
  "vfmadd213ps " FARPIPE_TEMPORARY ", " FARPIPE_FACTOR ", " FARPIPE_TOTAL "\n" \
  ".endif\n" \
  "vmovups " FARPIPE_TOTAL ", .Loffset(%[output])\n" \
  ".endif\n.endr\n" \
  "add %[output_stride], %[output]\n"
#define FARPIPE_PREFETCH(cursor) \
  "prefetcht1 (%[" #cursor "])\n" \
  "add %[" #cursor "_stride], %[" #cursor "]\n"

alignas(64) constexpr auto kOnes = [] {
  std::array<int16_t, 2 * kLaneCount> ones{};
  ones.fill(1);
  return ones;
}();

// Advances `left`, `right` and the cursors to the end of the block. Each row is scaled and stored
// between the last products of the later rows, which keeps the multipliers busy.
template <WordFormat kFormat, bool kAccumulate, size_t kRowCount>
HWY_INLINE void MultiplyTileBlock(TileBlock block, LeftWords& left, const uint32_t*& right,
                                  PrefetchCursor& next_panel, PrefetchCursor& queued) {
  const char* fourth = nullptr;
  asm volatile(
      // sums = column offsets
      "mov %[offsets], %[fourth]\n"
      FARPIPE_FOR_EACH_SUM(
          ".if .Lrow == 0\n"
          "vmovups .Lvector * %c[bytes](%[fourth]), " FARPIPE_SUM "\n"
          ".endif\n")
      FARPIPE_FOR_EACH_SUM(
          ".irp source, 0,1,2,3\n"
          ".if (.Lrow > 0) & (\\source == .Lvector)\n"
          "vmovaps " FARPIPE_VECTOR "\\source, " FARPIPE_SUM "\n"
          ".endif\n.endr\n")
      "lea (%[left], %[row_stride], 2), %[fourth]\n"
      "add %[row_stride], %[fourth]\n"
      ".p2align 5\n"
      "1:\n"
      FARPIPE_PREFETCH(next_panel)
      FARPIPE_MULTIPLY_WORD(0, "")
      FARPIPE_PREFETCH(queued)
      FARPIPE_MULTIPLY_WORD(1, "")
      "add $2 * %c[panel_stride], %[right]\n"
      "cmp %[right_loop_end], %[right]\n"
      "jne 1b\n"
      FARPIPE_PREFETCH(next_panel)
      FARPIPE_MULTIPLY_WORD(0, "")
      FARPIPE_MULTIPLY_WORD(1, FARPIPE_STORE_ROW)
      : [left] "+&r"(left.data), [right] "+&r"(right), [next_panel] "+&r"(next_panel.address),
        [queued] "+&r"(queued.address), [fourth] "=&r"(fourth), [output] "+&r"(block.output)
      : [row_stride] "r"(left.row_stride_bytes), [depth_stride] "r"(left.depth_stride_bytes),
        [row_scales] "r"(block.row_scales), [column_scales] "r"(block.column_scales),
        [next_panel_stride] "rm"(next_panel.stride_bytes), [queued_stride] "rm"(queued.stride_bytes),
        [right_loop_end] "rm"(block.right_loop_end), [offsets] "rm"(block.column_offsets),
        [output_stride] "rm"(block.output_stride_bytes), [ones] "m"(kOnes),
        [rows] "i"(kRowCount), [bytes] "i"(HWY_MAX_BYTES),
        [panel_stride] "i"(kPanelWidth * kWordBytes),
        [is_quads] "i"(int{kFormat == WordFormat::kQuads}),
        [accumulate] "i"(int{kAccumulate}),
        [vectors] "i"(kTileVectorCount)
      : "cc", "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
        "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15" FARPIPE_UPPER_REGISTERS);
  right += 2 * kPanelWidth;
}
// clang-format on

template <size_t kRowCount>
HWY_INLINE void PrefetchTile(const float* tile, size_t stride) {
  FARPIPE_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    FARPIPE_UNROLL
    for (size_t column = 0; column < kTileWidth; column += kCacheLineBytes / sizeof(float)) {
      __builtin_prefetch(tile + row * stride + column);
    }
  }
}

// Multiplies rows [first_row, end_row) of a product of kTileWidth columns.
template <WordFormat kFormat, size_t kRowCount>
void MultiplyTiles(const Int8PanelProduct& shared_product, size_t first_row, size_t end_row,
                   Prefetches& prefetches) {
  // The assembly may write to any memory but these copies.
  const Int8PanelProduct product = shared_product;
  PrefetchCursor next_panel = prefetches.next_panel;
  PrefetchCursor queued = prefetches.queue.cursor();
  const uint32_t* const panel_end = product.panel + product.depth * kPanelWidth;
  for (size_t row = first_row; row < end_row; row += kRowCount) {
    LeftWords left = product.left.Advance(row, 0);
    const uint32_t* right = product.panel;
    float* const output = product.output.GetRow(row);
    // The first block hides the time to load the output.
    PrefetchTile<kRowCount>(output, product.output.stride);
    for (size_t index = 0; right != panel_end; ++index) {
      const TileBlock block{
          right + std::min<size_t>(product.block_depth * kPanelWidth, panel_end - right) -
              2 * kPanelWidth,
          product.column_offsets + index * kPanelWidth,
          product.row_scales + index * product.row_scale_stride + row,
          product.column_scales + index * kPanelWidth,
          output,
          product.output.stride * sizeof(float)};
      index > 0 || product.accumulate
          ? MultiplyTileBlock<kFormat, true, kRowCount>(block, left, right, next_panel, queued)
          : MultiplyTileBlock<kFormat, false, kRowCount>(block, left, right, next_panel, queued);
      if (HWY_UNLIKELY(queued.address >= queued.end)) queued = prefetches.queue.PopRange();
    }
  }
  prefetches.next_panel = next_panel;
  prefetches.queue.cursor() = queued;
}

template <WordFormat kFormat, size_t... kIndices>
void MultiplyAllTiles(const Int8PanelProduct& product, Prefetches& prefetches,
                      std::index_sequence<kIndices...> /*indices*/) {
  static constexpr std::array kFunctions = {MultiplyTiles<kFormat, kIndices + 1>...};
  for (size_t row = 0; row < product.output.row_count;) {
    const auto [tile_row_count, tile_count] = ChooseTiles(product.output.row_count - row);
    kFunctions[tile_row_count - 1](product, row, row + tile_row_count * tile_count, prefetches);
    row += tile_row_count * tile_count;
  }
}

// Multiplies the kTileWidth columns from `column`. A narrower output goes through a padded copy.
template <WordFormat kFormat>
void MultiplyStrip(Int8PanelProduct product, size_t column, Prefetches& prefetches) {
  const MatrixView<float> output = product.output.SliceColumns(column, kTileWidth);
  product.panel += column;
  product.output = output;
  product.column_scales += column;
  product.column_offsets += column;
  alignas(64) std::array<float, kMaxPanelProductRowCount * kTileWidth> padded;
  if (output.column_count < kTileWidth) {
    product.output = {padded.data(), output.row_count, output.column_count, kTileWidth};
    std::fill_n(padded.data(), output.row_count * kTileWidth, 0.0F);
    if (product.accumulate) CopyMatrix<float>(output, product.output);
  }
  if (product.row_terms != nullptr) {
    MultiplyWinogradStrip(product, prefetches.next_panel);
  } else if (HWY_TARGET == HWY_AVX2 && product.range == Int8Range::kNarrow) {
    MultiplyNarrowStrip(product, prefetches.next_panel);
  } else {
    MultiplyAllTiles<kFormat>(product, prefetches, std::make_index_sequence<kMaxTileRowCount>());
  }
  _mm256_zeroupper();  // The compiler does not know that the assembly uses whole registers.
  if (output.column_count < kTileWidth) CopyMatrix<float>(product.output, output);
}

// Spreads the prefetches of the next panel over all tiles. Each covers two words of a tile.
Prefetches StartPrefetches(const Int8PanelProduct& product) {
  const size_t tile_count = DivideRoundingUp(product.output.row_count, kMaxTileRowCount) *
                            DivideRoundingUp(product.output.column_count, kTileWidth);
  return {{reinterpret_cast<const char*>(product.next_panel),
           DivideRoundingUp(2 * kPanelWidth * kWordBytes, tile_count)}};
}

template <WordFormat kFormat>
void MultiplyStrips(const Int8PanelProduct& product) {
  Prefetches prefetches = StartPrefetches(product);
  for (size_t column = 0; column < product.output.column_count; column += kTileWidth) {
    MultiplyStrip<kFormat>(product, column, prefetches);
  }
}

}  // namespace

void MultiplyInt8Panel(const Int8PanelProduct& product) {
#if HWY_TARGET != HWY_AVX2
  if (GetIsa() >= Isa::kAvx512Vnni) return MultiplyStrips<WordFormat::kQuads>(product);
#endif
  MultiplyStrips<WordFormat::kPairs>(product);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void MultiplyInt8Panel(const Int8PanelProduct& product) {
  FARPIPE_CHECK(product.output.row_count <= kMaxPanelProductRowCount);
  FARPIPE_CHECK(product.block_depth * kWordBytes <= kMaxInt8BlockSize);
  FARPIPE_DISPATCH(MultiplyInt8Panel)(product);
}

}  // namespace farpipe
#endif
