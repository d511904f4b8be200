#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "base/error.h"
#include "kernels/int8_panel.h"

#define HWY_TARGET_INCLUDE "kernels/int8_multiply.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/int8-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// What a word holds in the tile loop. Without VNNI, bytes are widened to 16 bits first: VPMADDUBSW
// would saturate, and VPMADDWD has twice the rate of a floating-point multiply-add.
enum class WordFormat { kBytes, kWidened };

// A product of at most kTileWidth columns. Widened panels have no other columns between their rows.
template <WordFormat kFormat>
constexpr size_t kPanelStride = kFormat == WordFormat::kBytes ? kPanelWidth : kTileWidth;

// Advances by `stride_bytes` per two words of each tile.
struct Prefetch {
  const char* address;
  size_t stride_bytes;
};

// The operands of one block of one tile, apart from the words.
struct TileBlock {
  const uint32_t* right_end;
  const void* column_offsets;
  const float* row_scales;
  const float* column_scales;
  const float* previous;  // What the scaled sums are added to.
  size_t previous_stride_bytes;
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
#define FARPIPE_FOR_EACH_SUM(text) \
  ".irp sum, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23\n" \
  ".if \\sum < %c[rows] * %c[vectors]\n" \
  ".set .Lrow, \\sum / %c[vectors]\n" \
  ".set .Lvector, \\sum - .Lrow * %c[vectors]\n" text ".endif\n.endr\n"
#define FARPIPE_FOR_EACH_COLUMN(text) \
  ".irp column, " FARPIPE_COLUMNS "\n" \
  ".set .Lcolumn, \\column & (%c[vectors] - 1)\n" text ".endr\n"
#define FARPIPE_SUM FARPIPE_VECTOR "\\sum"
#define FARPIPE_COLUMN FARPIPE_VECTOR "\\column"

// Advances `left`, `right` and `prefetch` to the end of the block.
template <WordFormat kFormat, bool kHasColumnScales, size_t kRowCount>
HWY_INLINE void MultiplyTileBlock(const TileBlock& block, LeftWords& left, const uint32_t*& right,
                                  Prefetch& prefetch) {
  const char* first = nullptr;
  const char* second = nullptr;
  const char* third = nullptr;
  asm volatile(
      // sums = column offsets
      "mov %c[offsets](%[block]), %[first]\n"
      FARPIPE_FOR_EACH_SUM(
          ".if .Lrow == 0\n"
          "vmovups .Lvector * %c[bytes](%[first]), " FARPIPE_SUM "\n"
          ".endif\n")
      FARPIPE_FOR_EACH_SUM(
          ".irp source, 0,1,2,3\n"
          ".if (.Lrow > 0) & (\\source == .Lvector)\n"
          "vmovaps " FARPIPE_VECTOR "\\source, " FARPIPE_SUM "\n"
          ".endif\n.endr\n")
      // sums += left * right, two words at a time. `second` is the address of the fourth row.
      "lea (%[left], %[row_stride], 2), %[second]\n"
      "add %[row_stride], %[second]\n"
      ".p2align 5\n"
      "1:\n"
      "prefetcht1 (%[prefetch])\n"
      "add %[prefetch_stride], %[prefetch]\n"
      ".irp word, 0, 1\n"
      FARPIPE_FOR_EACH_COLUMN(
          "vmovups \\word * %c[panel_stride] + .Lcolumn * %c[bytes](%[right]), " FARPIPE_COLUMN "\n")
      FARPIPE_FOR_EACH_SUM(
          ".if .Lvector == 0\n"
          ".if .Lrow == 0\n vpbroadcastd (%[left]), " FARPIPE_FACTOR "\n"
          ".elseif .Lrow < 3\n vpbroadcastd (%[left], %[row_stride], .Lrow), " FARPIPE_FACTOR "\n"
          ".elseif .Lrow == 3\n vpbroadcastd (%[second]), " FARPIPE_FACTOR "\n"
          ".else\n vpbroadcastd (%[second], %[row_stride], .Lrow - 3), " FARPIPE_FACTOR "\n"
          ".endif\n.endif\n"
          FARPIPE_FOR_EACH_COLUMN(
              ".if .Lcolumn == .Lvector\n"
              ".if %c[is_widened]\n"
              "vpmaddwd " FARPIPE_COLUMN ", " FARPIPE_FACTOR ", " FARPIPE_TEMPORARY "\n"
              "vpaddd " FARPIPE_TEMPORARY ", " FARPIPE_SUM ", " FARPIPE_SUM "\n"
              ".else\n"
              "vpdpbusd " FARPIPE_COLUMN ", " FARPIPE_FACTOR ", " FARPIPE_SUM "\n"
              ".endif\n.endif\n"))
      "add %[depth_stride], %[left]\n"
      "add %[depth_stride], %[second]\n"
      ".endr\n"
      "add $2 * %c[panel_stride], %[right]\n"
      "cmp %c[right_end](%[block]), %[right]\n"
      "jne 1b\n"
      // output = float(sums) * column scales * row scales + previous
      ".if %c[has_column_scales]\n"
      "mov %c[column_scales](%[block]), %[first]\n"
      FARPIPE_FOR_EACH_COLUMN("vmovups .Lcolumn * %c[bytes](%[first]), " FARPIPE_COLUMN "\n")
      ".endif\n"
      "mov %c[row_scales](%[block]), %[first]\n"
      "mov %c[previous](%[block]), %[second]\n"
      "mov %c[output](%[block]), %[third]\n"
      FARPIPE_FOR_EACH_SUM(
          ".if .Lvector == 0\n vbroadcastss 4 * .Lrow(%[first]), " FARPIPE_FACTOR "\n.endif\n"
          "vcvtdq2ps " FARPIPE_SUM ", " FARPIPE_SUM "\n"
          FARPIPE_FOR_EACH_COLUMN(
              ".if %c[has_column_scales] & (.Lcolumn == .Lvector)\n"
              "vmulps " FARPIPE_COLUMN ", " FARPIPE_SUM ", " FARPIPE_SUM "\n"
              ".endif\n")
          "vfmadd213ps .Lvector * %c[bytes](%[second]), " FARPIPE_FACTOR ", " FARPIPE_SUM "\n"
          "vmovups " FARPIPE_SUM ", .Lvector * %c[bytes](%[third])\n"
          ".if .Lvector == %c[vectors] - 1\n"
          "add %c[previous] + 8(%[block]), %[second]\n"
          "add %c[output] + 8(%[block]), %[third]\n"
          ".endif\n")
      : [left] "+&r"(left.data), [right] "+&r"(right), [prefetch] "+&r"(prefetch.address),
        [first] "=&r"(first), [second] "=&r"(second), [third] "=&r"(third)
      : [block] "r"(&block), [row_stride] "r"(left.row_stride_bytes),
        [depth_stride] "r"(left.depth_stride_bytes), [prefetch_stride] "r"(prefetch.stride_bytes),
        [rows] "i"(kRowCount), [vectors] "i"(kTileVectorCount), [bytes] "i"(HWY_MAX_BYTES),
        [panel_stride] "i"(kPanelStride<kFormat> * kWordBytes),
        [is_widened] "i"(int{kFormat == WordFormat::kWidened}),
        [has_column_scales] "i"(int{kHasColumnScales}),
        [right_end] "i"(offsetof(TileBlock, right_end)),
        [offsets] "i"(offsetof(TileBlock, column_offsets)),
        [row_scales] "i"(offsetof(TileBlock, row_scales)),
        [column_scales] "i"(offsetof(TileBlock, column_scales)),
        [previous] "i"(offsetof(TileBlock, previous)), [output] "i"(offsetof(TileBlock, output))
      : "cc", "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
        "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15" FARPIPE_UPPER_REGISTERS);
}
// clang-format on

// Multiplies rows [first_row, end_row) of a product of kTileWidth columns.
template <WordFormat kFormat, bool kHasColumnScales, size_t kRowCount>
void MultiplyTiles(const Int8PanelProduct& product, size_t first_row, size_t end_row,
                   Prefetch& prefetch) {
  alignas(64) static constexpr std::array<float, kTileWidth> kZeros{};
  const uint32_t* const panel_end = product.panel + product.depth * kPanelStride<kFormat>;
  const size_t stride_bytes = product.output.stride * sizeof(float);
  for (size_t row = first_row; row < end_row; row += kRowCount) {
    LeftWords left = product.left.Advance(row, 0);
    const uint32_t* right = product.panel;
    float* const output = product.output.GetRow(row);
    // The first block hides the time to load the output.
    FARPIPE_UNROLL
    for (size_t i = 0; i < kRowCount; ++i) {
      FARPIPE_UNROLL
      for (size_t column = 0; column < kTileWidth; column += 64 / sizeof(float)) {
        __builtin_prefetch(output + i * product.output.stride + column);
      }
    }
    for (size_t block = 0; right != panel_end; ++block) {
      const bool accumulate = block > 0 || product.accumulate;
      MultiplyTileBlock<kFormat, kHasColumnScales, kRowCount>(
          {right + std::min<size_t>(product.block_depth * kPanelStride<kFormat>, panel_end - right),
           product.column_offsets != nullptr
               ? static_cast<const void*>(product.column_offsets + block * kPanelWidth)
               : kZeros.data(),
           product.row_scales + block * product.row_scale_stride + row,
           kHasColumnScales ? product.column_scales + block * kPanelWidth : nullptr,
           accumulate ? output : kZeros.data(), accumulate ? stride_bytes : 0, output,
           stride_bytes},
          left, right, prefetch);
    }
  }
}

template <WordFormat kFormat, bool kHasColumnScales, size_t... kIndices>
void MultiplyAllTiles(const Int8PanelProduct& product, Prefetch& prefetch,
                      std::index_sequence<kIndices...> /*indices*/) {
  static constexpr std::array kFunctions = {
      MultiplyTiles<kFormat, kHasColumnScales, kIndices + 1>...};
  for (size_t row = 0; row < product.output.row_count;) {
    const auto [tile_row_count, tile_count] = ChooseTiles(product.output.row_count - row);
    kFunctions[tile_row_count - 1](product, row, row + tile_row_count * tile_count, prefetch);
    row += tile_row_count * tile_count;
  }
}

// Multiplies the kTileWidth columns from `column`, whose words are at `panel`. A narrower output
// goes through a padded copy.
template <WordFormat kFormat>
void MultiplyStrip(Int8PanelProduct product, size_t column, const uint32_t* panel,
                   Prefetch& prefetch) {
  const MatrixView<float> output = product.output.SliceColumns(column, kTileWidth);
  product.panel = panel;
  product.output = output;
  if (product.column_scales != nullptr) product.column_scales += column;
  if (product.column_offsets != nullptr) product.column_offsets += column;
  alignas(64) std::array<float, kMaxPanelProductRowCount * kTileWidth> padded;
  if (output.column_count < kTileWidth) {
    product.output = {padded.data(), output.row_count, output.column_count, kTileWidth};
    std::fill_n(padded.data(), output.row_count * kTileWidth, 0.0F);
    if (product.accumulate) CopyMatrix<float>(output, product.output);
  }
  constexpr auto kIndices = std::make_index_sequence<kMaxTileRowCount>();
  product.column_scales != nullptr ? MultiplyAllTiles<kFormat, true>(product, prefetch, kIndices)
                                   : MultiplyAllTiles<kFormat, false>(product, prefetch, kIndices);
  _mm256_zeroupper();  // The compiler does not know that the assembly uses whole registers.
  if (output.column_count < kTileWidth) CopyMatrix<float>(product.output, output);
}

// Spreads the prefetches of the next panel over all tiles. Each covers two words of a tile.
Prefetch StartPrefetch(const Int8PanelProduct& product, size_t tile_words_per_word) {
  const size_t tile_count = DivideRoundingUp(product.output.row_count, kMaxTileRowCount) *
                            DivideRoundingUp(product.output.column_count, kTileWidth);
  return {reinterpret_cast<const char*>(product.next_panel),
          DivideRoundingUp(2 * kPanelWidth * kWordBytes, tile_count * tile_words_per_word)};
}

// Writes the even bytes of each word as one word, and the odd bytes as another. Byte is int8_t or
// uint8_t.
template <typename Byte>
HWY_INLINE void WidenWords(const void* source, uint32_t* even, uint32_t* odd) {
  const hn::ScalableTag<hwy::MakeWide<Byte>> tag;
  const auto pairs = hn::BitCast(tag, hn::LoadU(kUint32Tag, static_cast<const uint32_t*>(source)));
  hn::StoreU(hn::BitCast(kUint32Tag, hn::ShiftRight<8>(hn::ShiftLeft<8>(pairs))), kUint32Tag, even);
  hn::StoreU(hn::BitCast(kUint32Tag, hn::ShiftRight<8>(pairs)), kUint32Tag, odd);
}

// In both factors, kLaneCount words of even bytes are followed by as many of odd bytes.
constexpr size_t GetEvenWordIndex(size_t depth) { return depth + depth / kLaneCount * kLaneCount; }

template <typename Byte>
void WidenPanel(const uint32_t* panel, size_t depth_count, size_t width, uint32_t* widened) {
  for (size_t depth = 0; depth < depth_count; ++depth) {
    uint32_t* const even = widened + GetEvenWordIndex(depth) * width;
    for (size_t i = 0; i < width; i += kLaneCount) {
      WidenWords<Byte>(panel + depth * kPanelWidth + i, even + i, even + kLaneCount * width + i);
    }
  }
}

LeftWords WidenLeft(const LeftWords& left, size_t row_count, size_t depth, uint32_t* widened) {
  if (left.depth_stride_bytes != kWordBytes) {
    const size_t width = RoundUp(row_count, kLaneCount);
    WidenPanel<uint8_t>(reinterpret_cast<const uint32_t*>(left.data), depth, width, widened);
    return {reinterpret_cast<const char*>(widened), kWordBytes, width * kWordBytes};
  }
  // One more cache line spreads the rows over the cache sets.
  const MatrixView<uint32_t> rows{widened, row_count, 2 * depth + kGroupDepth};
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < depth; i += kLaneCount) {
      WidenWords<uint8_t>(left.Advance(row, i).data, &rows(row, 2 * i),
                          &rows(row, 2 * i + kLaneCount));
    }
  }
  return LeftWords::ViewRows(rows);
}

// Widens whole blocks of at most kMaxInt8BlockSize elements in all, so that a strip stays in L1.
void MultiplyWidened(const Int8PanelProduct& product) {
  constexpr size_t kMaxDepth = kMaxInt8BlockSize / kWordBytes;
  alignas(64) std::array<uint32_t, kMaxPanelProductRowCount*(2 * kMaxDepth + kGroupDepth)> left;
  alignas(64) std::array<uint32_t, 2 * kMaxDepth * kTileWidth> right;
  const size_t chunk_depth = kMaxDepth / product.block_depth * product.block_depth;
  Prefetch prefetch = StartPrefetch(product, 2);
  for (size_t first = 0; first < product.depth; first += chunk_depth) {
    const size_t depth = std::min(chunk_depth, product.depth - first);
    Int8PanelProduct chunk = product.SliceBlocks(first / product.block_depth, depth);
    const uint32_t* const panel = chunk.panel;
    chunk.left = WidenLeft(chunk.left, product.output.row_count, depth, left.data());
    chunk.depth *= 2;
    chunk.block_depth *= 2;
    for (size_t column = 0; column < product.output.column_count; column += kTileWidth) {
      WidenPanel<int8_t>(panel + column, depth, kTileWidth, right.data());
      MultiplyStrip<WordFormat::kWidened>(chunk, column, right.data(), prefetch);
    }
  }
}

}  // namespace

void MultiplyInt8Panel(const Int8PanelProduct& product) {
#if HWY_TARGET != HWY_AVX2
  if (GetIsa() >= Isa::kAvx512Vnni) {
    Prefetch prefetch = StartPrefetch(product, 1);
    return MultiplyStrip<WordFormat::kBytes>(product, 0, product.panel, prefetch);
  }
#endif
  MultiplyWidened(product);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

Int8PanelProduct Int8PanelProduct::SliceBlocks(size_t first_block, size_t max_depth) const {
  const size_t first_depth = first_block * block_depth;
  Int8PanelProduct slice = *this;
  slice.left = left.Advance(0, first_depth);
  slice.panel += first_depth * kPanelWidth;
  slice.depth = std::min(max_depth, depth - first_depth);
  slice.row_scales += first_block * row_scale_stride;
  if (column_scales != nullptr) slice.column_scales += first_block * kPanelWidth;
  if (column_offsets != nullptr) slice.column_offsets += first_block * kPanelWidth;
  slice.accumulate = accumulate || first_block > 0;
  return slice;
}

void MultiplyInt8Panel(const Int8PanelProduct& product) {
  FARPIPE_CHECK(product.output.row_count <= kMaxPanelProductRowCount);
  FARPIPE_CHECK(product.block_depth * kWordBytes <= kMaxInt8BlockSize);
  FARPIPE_DISPATCH(MultiplyInt8Panel)(product);
}

}  // namespace farpipe
#endif
