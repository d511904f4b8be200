#include <algorithm>

#include "base/error.h"
#include "kernels/convert.h"
#include "kernels/panel.h"
#include "kernels/transpose.h"

#define HWY_TARGET_INCLUDE "kernels/panel_pack.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Returns one vector of the words at `depth`, from `column`.
template <Precision kPrecision, typename T>
HWY_INLINE Uint32Vector LoadWords(MatrixView<const T> source, size_t depth, size_t column) {
  if (column >= source.column_count) return hn::Zero(kUint32Tag);
  const size_t count = source.column_count - column;
  if constexpr (kPrecision == Precision::kFp32) {
    return hn::BitCast(kUint32Tag, LoadFloats(&source(depth, column), count));
  }
  const FloatVector even = LoadFloats(&source(2 * depth, column), count);
  const FloatVector odd = 2 * depth + 1 < source.row_count
                              ? LoadFloats(&source(2 * depth + 1, column), count)
                              : hn::Zero(kFloatTag);
  if constexpr (std::is_same_v<T, float>) return RoundToPairs(even, odd);
  return hn::ShiftRight<16>(hn::BitCast(kUint32Tag, even)) | hn::BitCast(kUint32Tag, odd);
}

template <Precision kPrecision, typename T>
void PackPanel(MatrixView<const T> source, uint32_t* panel) {
  for (size_t depth = 0; depth < ComputeDepth(kPrecision, source.row_count); ++depth) {
    for (size_t column = 0; column < kPanelWidth; column += kLaneCount) {
      hn::StoreU(LoadWords<kPrecision>(source, depth, column), kUint32Tag,
                 panel + depth * kPanelWidth + column);
    }
  }
}

// Each of the `column_count` rows of `source` becomes a column of the panel.
void PackTransposedPanel(LeftWords source, size_t column_count, size_t depth_count,
                         uint32_t* panel) {
  if (column_count < kPanelWidth) std::fill_n(panel, depth_count * kPanelWidth, 0);
  farpipe::TransposeWords(source, {panel, depth_count, column_count, kPanelWidth});
}

}  // namespace

void PackPanels(Precision precision, const Operand& source, uint32_t* panels, size_t panel_stride) {
  for (size_t column = 0; column < source.GetColumnCount(); column += kPanelWidth) {
    const Operand slice = source.SliceColumns(column, kPanelWidth);
    uint32_t* panel = panels + column / kPanelWidth * panel_stride;
    if (slice.is_transposed()) {
      Matrix<Bf16> scratch;
      PackTransposedPanel(ConvertRowsToWords(precision, Transpose(slice), scratch),
                          slice.GetColumnCount(), ComputeDepth(precision, slice.GetRowCount()),
                          panel);
    } else if (precision == Precision::kFp32) {
      PackPanel<Precision::kFp32>(slice.GetStorage<float>(), panel);
    } else if (slice.is_bf16()) {
      PackPanel<Precision::kBf16>(slice.GetStorage<Bf16>(), panel);
    } else {
      PackPanel<Precision::kBf16>(slice.GetStorage<float>(), panel);
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

LeftWords ConvertRowsToWords(Precision precision, const Operand& rows, Matrix<Bf16>& scratch) {
  const size_t column_count = rows.GetColumnCount();
  if (precision == Precision::kFp32) return LeftWords::ViewRows(rows.GetStorage<float>());
  if (rows.is_bf16() && column_count % 2 == 0) return LeftWords::ViewRows(rows.GetStorage<Bf16>());
  scratch = Matrix<Bf16>(rows.GetRowCount(), RoundUp(column_count, 2));
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    const std::span<Bf16> destination = scratch.view().GetRowSpan(row);
    if (rows.is_bf16()) {
      std::copy_n(rows.GetStorage<Bf16>().GetRow(row), column_count, destination.begin());
    } else {
      RoundToBf16(rows.GetStorage<float>().GetRowSpan(row), destination.first(column_count));
    }
    if (column_count % 2 != 0) destination.back() = {};
  }
  return LeftWords::ViewRows(scratch.view());
}

void PackPanels(Precision precision, const Operand& source, uint32_t* panels, size_t panel_stride) {
  FARPIPE_DISPATCH(PackPanels)(precision, source, panels, panel_stride);
}

}  // namespace farpipe
#endif
