#include <algorithm>
#include <array>
#include <utility>

#include "kernels/panel.h"

#define HWY_TARGET_INCLUDE "kernels/panel_multiply.cc"
#include "kernels/simd.h"
#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kMaxTileRowCount = 6;

// One tile of a PanelProduct. `prefetch` advances by `prefetch_stride_bytes` per word.
struct TileProduct {
  LeftWords left;
  const uint32_t* right;
  size_t depth;
  float* output;
  size_t output_stride;
  bool accumulate;
  const char* prefetch;
  size_t prefetch_stride_bytes;
};

template <Precision kPrecision, size_t kRowCount, size_t kVectorCount>
void MultiplyTile(const TileProduct& product) {
  float* const output = product.output;
  const size_t stride = product.output_stride;
  Tile<kRowCount, kVectorCount> tile;
  ClearTile(tile);
  if (product.accumulate) {
    FARPIPE_UNROLL
    for (size_t row = 0; row < kRowCount; ++row) {
      FARPIPE_UNROLL
      for (size_t v = 0; v < kVectorCount; ++v) {
        tile[row][v] = LoadFloats(output + row * stride + v * kLaneCount);
        __builtin_prefetch(output + (row + kRowCount) * stride + v * kLaneCount);
      }
    }
  }
  LeftWords left = product.left;
  const char* prefetch = product.prefetch;
  const uint32_t* const end = product.right + product.depth * kPanelWidth;
  for (const uint32_t* right = product.right; right != end; right += kPanelWidth) {
    AccumulateWord<kPrecision>(left, right, tile);
    left.data += left.depth_stride_bytes;
    __builtin_prefetch(prefetch, 0, 2);
    prefetch += product.prefetch_stride_bytes;
  }
  FARPIPE_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    FARPIPE_UNROLL
    for (size_t v = 0; v < kVectorCount; ++v) {
      StoreFloats(tile[row][v], output + row * stride + v * kLaneCount);
    }
  }
}

using TileFunction = void (*)(const TileProduct&);

// Indexed by (row count - 1) * kTileVectorCount + vector count - 1.
template <Precision kPrecision, size_t... kIndices>
constexpr std::array<TileFunction, sizeof...(kIndices)> ListTileFunctions(
    std::index_sequence<kIndices...> /*indices*/) {
  return {MultiplyTile<kPrecision, kIndices / kTileVectorCount + 1,
                       kIndices % kTileVectorCount + 1>...};
}

TileFunction SelectTileFunction(Precision precision, size_t row_count, size_t column_count) {
  constexpr std::make_index_sequence<kMaxTileRowCount * kTileVectorCount> kIndices;
  static constexpr std::array kFunctions = {ListTileFunctions<Precision::kBf16>(kIndices),
                                            ListTileFunctions<Precision::kFp32>(kIndices)};
  return kFunctions[static_cast<size_t>(precision)]
                   [(row_count - 1) * kTileVectorCount + (column_count - 1) / kLaneCount];
}

// For an output that ends inside a vector: computes whole vectors in a local copy.
void MultiplyPartialTile(TileFunction multiply, TileProduct product, MatrixView<float> output) {
  std::array<float, kMaxTileRowCount * kTileWidth> storage;
  const MatrixView<float> local{storage.data(), output.row_count, kTileWidth};
  for (size_t row = 0; product.accumulate && row < output.row_count; ++row) {
    for (size_t i = 0; i < output.column_count; i += kLaneCount) {
      StoreFloats(LoadFloats(&output(row, i), output.column_count - i), &local(row, i));
    }
  }
  product.output = local.data;
  product.output_stride = local.stride;
  multiply(product);
  CopyMatrix<float>(local.SliceColumns(0, output.column_count), output);
}

}  // namespace

void MultiplyPanel(Precision precision, const PanelProduct& product) {
  const MatrixView<float>& output = product.output;
  const size_t tile_count = DivideRoundingUp(output.row_count, kMaxTileRowCount) *
                            DivideRoundingUp(output.column_count, kTileWidth);
  const size_t prefetch_stride_bytes = DivideRoundingUp(kPanelWidth * kWordBytes, tile_count);
  const char* prefetch = reinterpret_cast<const char*>(product.next_panel);
  for (size_t row = 0; row < output.row_count;) {
    // A tile of fewer than 4 rows is bound by latency, so 7 or 8 rows are split as 4 and the rest.
    const size_t remaining = output.row_count - row;
    const size_t row_count =
        remaining == 7 || remaining == 8 ? 4 : std::min(remaining, kMaxTileRowCount);
    for (size_t column = 0; column < output.column_count; column += kTileWidth) {
      const MatrixView<float> view =
          output.SliceRows(row, row_count).SliceColumns(column, kTileWidth);
      const TileProduct tile{product.left.Advance(row, 0),
                             product.panel + column,
                             product.depth,
                             view.data,
                             view.stride,
                             product.accumulate,
                             prefetch,
                             prefetch_stride_bytes};
      const TileFunction multiply = SelectTileFunction(precision, row_count, view.column_count);
      view.column_count % kLaneCount == 0 ? multiply(tile)
                                          : MultiplyPartialTile(multiply, tile, view);
      prefetch += product.depth * prefetch_stride_bytes;
    }
    row += row_count;
  }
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
