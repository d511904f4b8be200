#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "kernels/panel.h"
#include "kernels/prefetch.h"
#include "kernels/tuning.h"

#define HWY_TARGET_INCLUDE "kernels/panel_multiply.cc"
#include "kernels/simd.h"
#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kWordsPerPrefetch = 2;

// Vertically adjacent tiles of a PanelProduct, all of one shape.
struct TileColumn {
  LeftWords left;
  const uint32_t* right;
  size_t depth;
  MatrixView<float> output;
  bool accumulate;
  // Advances by `prefetch_stride_bytes` per kWordsPerPrefetch words of each tile.
  const char* prefetch;
  size_t prefetch_stride_bytes;
};

template <size_t kRowCount, size_t kVectorCount>
HWY_INLINE void LoadTileAndPrefetchNext(const float* source, size_t stride,
                                        Tile<kRowCount, kVectorCount>& tile) {
  FARPIPE_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    FARPIPE_UNROLL
    for (size_t v = 0; v < kVectorCount; ++v) {
      tile[row][v] = LoadFloats(source + row * stride + v * kLaneCount);
      __builtin_prefetch(source + (row + kRowCount) * stride + v * kLaneCount);
    }
  }
}

template <Precision kPrecision, size_t kRowCount, size_t kVectorCount>
void MultiplyTiles(TileColumn& column) {
  const TileColumn local = column;  // Vector stores may alias `column`, but not this copy.
  const uint32_t* const end = local.right + local.depth * kPanelWidth;
  const char* prefetch = local.prefetch;
  PrefetchQueue& queue = GetPrefetchQueue();
  PrefetchCursor queued = queue.cursor();
  for (size_t first_row = 0; first_row < local.output.row_count; first_row += kRowCount) {
    Tile<kRowCount, kVectorCount> tile;
    local.accumulate
        ? LoadTileAndPrefetchNext(local.output.GetRow(first_row), local.output.stride, tile)
        : ClearTile(tile);
    LeftWords left = local.left.Advance(first_row, 0);
    const uint32_t* right = local.right;
    const auto add_word = [&]() FARPIPE_KERNEL_LAMBDA {
      AccumulateWord<kPrecision>(left, right, tile);
      left.data += left.depth_stride_bytes;
      right += kPanelWidth;
    };
    for (size_t count = local.depth / kWordsPerPrefetch; count > 0; --count) {
      FARPIPE_UNROLL
      for (size_t i = 0; i < kWordsPerPrefetch; ++i) add_word();
      __builtin_prefetch(prefetch, 0, 2);
      prefetch += local.prefetch_stride_bytes;
      __builtin_prefetch(queued.address, 0, 2);
      queued.address += queued.stride_bytes;
    }
    while (right != end) add_word();
    FARPIPE_UNROLL
    for (size_t row = 0; row < kRowCount; ++row) {
      FARPIPE_UNROLL
      for (size_t v = 0; v < kVectorCount; ++v) {
        StoreFloats(tile[row][v], &local.output(first_row + row, v * kLaneCount));
      }
    }
    if (HWY_UNLIKELY(queued.address >= queued.end)) queued = queue.PopRange();
  }
  queue.cursor() = queued;
  column.prefetch = prefetch;
}

using TileFunction = void (*)(TileColumn&);

// Indexed by (row count - 1) * kTileVectorCount + vector count - 1.
template <Precision kPrecision, size_t... kIndices>
constexpr std::array<TileFunction, sizeof...(kIndices)> ListTileFunctions(
    std::index_sequence<kIndices...> /*indices*/) {
  return {MultiplyTiles<kPrecision, kIndices / kTileVectorCount + 1,
                        kIndices % kTileVectorCount + 1>...};
}

// Multiplies tiles of `tile_row_count` rows. Columns that end inside a vector go through a padded
// copy.
template <Precision kPrecision>
void MultiplyTileColumn(size_t tile_row_count, TileColumn& column) {
  const MatrixView<float> output = column.output;
  static constexpr auto kFunctions = ListTileFunctions<kPrecision>(
      std::make_index_sequence<kMaxTileRowCount * kTileVectorCount>());
  const TileFunction multiply =
      kFunctions[(tile_row_count - 1) * kTileVectorCount + (output.column_count - 1) / kLaneCount];
  if (output.column_count % kLaneCount == 0) return multiply(column);
  std::array<float, kMaxTileRowCount * kTileWidth> storage;
  column.output = {storage.data(), tile_row_count, kTileWidth};
  for (size_t first_row = 0; first_row < output.row_count; first_row += tile_row_count) {
    const MatrixView<float> rows = output.SliceRows(first_row, tile_row_count);
    for (size_t row = 0; column.accumulate && row < tile_row_count; ++row) {
      for (size_t i = 0; i < rows.column_count; i += kLaneCount) {
        StoreFloats(LoadFloats(&rows(row, i), rows.column_count - i), &column.output(row, i));
      }
    }
    multiply(column);
    CopyMatrix<float>(column.output.SliceColumns(0, rows.column_count), rows);
    column.left = column.left.Advance(tile_row_count, 0);
  }
}

template <Precision kPrecision>
void MultiplyWords(const PanelProduct& product) {
  const MatrixView<float>& output = product.output;
  const size_t total_tile_count = DivideRoundingUp(output.row_count, kMaxTileRowCount) *
                                  DivideRoundingUp(output.column_count, kTileWidth);
  TileColumn tiles{.depth = product.depth,
                   .accumulate = product.accumulate,
                   .prefetch = reinterpret_cast<const char*>(product.next_panel),
                   .prefetch_stride_bytes = DivideRoundingUp(
                       kWordsPerPrefetch * kPanelWidth * kWordBytes, total_tile_count)};
  for (size_t column = 0; column < output.column_count; column += kTileWidth) {
    tiles.right = product.panel + column;
    for (size_t row = 0; row < output.row_count;) {
      const auto [tile_row_count, tile_count] = ChooseTiles(output.row_count - row);
      tiles.left = product.left.Advance(row, 0);
      tiles.output =
          output.SliceRows(row, tile_row_count * tile_count).SliceColumns(column, kTileWidth);
      MultiplyTileColumn<kPrecision>(tile_row_count, tiles);
      row += tile_row_count * tile_count;
    }
  }
}

// Expands `depth` rows of a panel to an fp32 panel, with the odd member of each pair first.
const uint32_t* ExpandPanel(const uint32_t* pairs, size_t depth, size_t column_count,
                            float* panel) {
  for (size_t row = 0; row < depth; ++row) {
    for (size_t i = 0; i < column_count; i += kLaneCount) {
      const Uint32Vector words = hn::LoadU(kUint32Tag, pairs + row * kPanelWidth + i);
      StoreFloats(ExtractPart<WordPart::kOdd>(words), panel + 2 * row * kPanelWidth + i);
      StoreFloats(ExtractPart<WordPart::kEven>(words), panel + (2 * row + 1) * kPanelWidth + i);
    }
  }
  return reinterpret_cast<const uint32_t*>(panel);
}

// The same for either layout of a left factor.
LeftWords ExpandLeft(const LeftWords& left, size_t row_count, size_t depth, float* storage) {
  if (left.depth_stride_bytes != kWordBytes) {
    return LeftWords::ViewTransposedPanel(
        ExpandPanel(reinterpret_cast<const uint32_t*>(left.data), depth, row_count, storage));
  }
  const MatrixView<float> rows{storage, row_count, RoundUp(2 * depth, kLaneCount)};
  for (size_t row = 0; row < row_count; ++row) {
    const auto* values = reinterpret_cast<const Bf16*>(left.Advance(row, 0).data);
    for (size_t i = 0; i < 2 * depth; i += kLaneCount) {
      StoreFloats(hn::Shuffle2301(LoadFloats(values + i, 2 * depth - i)), &rows(row, i));
    }
  }
  return LeftWords::ViewRows(rows);
}

// Unpacking words inside the tile loop would compete with the multiply-adds for execution ports, so
// chunks of both factors are expanded to fp32 first.
void MultiplyExpandedPairs(const PanelProduct& product) {
  constexpr size_t kChunkDepth = 64;
  alignas(64) std::array<float, 2 * kChunkDepth * kPanelWidth> right;
  alignas(64) std::array<float, 2 * kChunkDepth * kMaxPanelProductRowCount> left;
  const MatrixView<float>& output = product.output;
  for (size_t first = 0; first == 0 || first < product.depth; first += kChunkDepth) {
    const size_t depth = std::min(kChunkDepth, product.depth - first);
    MultiplyWords<Precision::kFp32>(
        {ExpandLeft(product.left.Advance(0, first), output.row_count, depth, left.data()),
         ExpandPanel(product.panel + first * kPanelWidth, depth, output.column_count, right.data()),
         2 * depth, output, product.accumulate || first != 0,
         product.next_panel + first * kPanelWidth});
  }
}

void MultiplyPairs(const PanelProduct& product) {
#if HWY_TARGET != HWY_AVX2
  // With fewer rows, expanding the panel takes longer than it saves.
  constexpr size_t kMinExpandedRowCount = 16;
  if (GetTuning() == Tuning::kAmd || product.output.row_count < kMinExpandedRowCount) {
    return MultiplyWords<Precision::kBf16>(product);
  }
#endif
  MultiplyExpandedPairs(product);
}

}  // namespace

void MultiplyPanel(Precision precision, const PanelProduct& product) {
  FARPIPE_CHECK(product.output.row_count <= kMaxPanelProductRowCount);
  precision == Precision::kBf16 ? MultiplyPairs(product) : MultiplyWords<Precision::kFp32>(product);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void MultiplyPanel(Precision precision, const PanelProduct& product) {
  FARPIPE_DISPATCH(MultiplyPanel)(precision, product);
}

}  // namespace farpipe
#endif
