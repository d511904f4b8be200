#include "kernels/indexed_rows.h"

#include <algorithm>

#include "kernels/prefetch.h"

#define HWY_TARGET_INCLUDE "kernels/indexed_rows.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

template <typename T>
HWY_INLINE void AddRow(const T* source, float scale, float* destination, size_t size) {
  ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    StoreFloats(hn::MulAdd(LoadFloats(source + i, count), Broadcast(scale),
                           LoadFloats(destination + i, count)),
                destination + i, count);
  });
}

// The scale of row i is scales[i * scale_stride].
template <typename T>
void AddIndexedRows(MatrixView<const T> table, const int32_t* indices, const float* scales,
                    size_t scale_stride, MatrixView<float> rows) {
  constexpr size_t kPrefetchRowCount = 4;
  for (size_t row = 0; row < rows.row_count; ++row) {
    PrefetchRows(
        table.SliceRows(indices[std::min(row + kPrefetchRowCount, rows.row_count - 1)], 1));
    AddRow(table.GetRow(indices[row]), scales[row * scale_stride], rows.GetRow(row),
           rows.column_count);
  }
}

void AddScaledRows(MatrixView<const Bf16> source, const float* scales,
                   MatrixView<float> destination) {
  for (size_t row = 0; row < source.row_count; ++row) {
    AddRow(source.GetRow(row), scales[row], destination.GetRow(row), source.column_count);
  }
}

void ScaleRows(MatrixView<const float> source, const float* scales, MatrixView<Bf16> destination) {
  for (size_t row = 0; row < source.row_count; ++row) {
    const FloatVector scale = Broadcast(scales[row]);
    ForEachVector(source.column_count, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      StoreFloats(LoadFloats(&source(row, i), count) * scale, &destination(row, i), count);
    });
  }
}

void ComputeRowDots(MatrixView<const float> left, MatrixView<const Bf16> right, float* dots) {
  for (size_t row = 0; row < left.row_count; ++row) {
    LaneSum sum;
    ForEachVector(left.column_count, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      sum.AddProduct(LoadFloats(&left(row, i), count), LoadFloats(&right(row, i), count));
    });
    dots[row] = sum.ComputeTotal();
  }
}

void BackpropagateIndexedRows(MatrixView<const Bf16> gradient, MatrixView<const Bf16> table,
                              const int32_t* indices, const float* scales,
                              MatrixView<float> table_gradient, float* scale_gradients) {
  constexpr size_t kPrefetchRowCount = 32;
  for (size_t row = 0; row < gradient.row_count; ++row) {
    PrefetchRows(gradient.SliceRows(std::min(row + kPrefetchRowCount, gradient.row_count - 1), 1));
    const Bf16* const source = gradient.GetRow(row);
    const Bf16* const table_row = table.GetRow(indices[row]);
    float* const destination = table_gradient.GetRow(indices[row]);
    const FloatVector scale = Broadcast(scales[row]);
    LaneSum sum;
    ForEachVector(gradient.column_count, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      const FloatVector values = LoadFloats(source + i, count);
      sum.AddProduct(values, LoadFloats(table_row + i, count));
      StoreFloats(hn::MulAdd(values, scale, LoadFloats(destination + i, count)), destination + i,
                  count);
    });
    scale_gradients[row] = sum.ComputeTotal();
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void AddIndexedRows(MatrixView<const Bf16> table, std::span<const int32_t> indices,
                    std::span<const float> scales, MatrixView<float> rows) {
  FARPIPE_DISPATCH(AddIndexedRows<Bf16>)(table, indices.data(), scales.data(), 1, rows);
}

void AddIndexedRows(MatrixView<const float> table, std::span<const int32_t> indices, float scale,
                    MatrixView<float> rows) {
  FARPIPE_DISPATCH(AddIndexedRows<float>)(table, indices.data(), &scale, 0, rows);
}

void AddScaledRows(MatrixView<const Bf16> source, std::span<const float> scales,
                   MatrixView<float> destination) {
  FARPIPE_DISPATCH(AddScaledRows)(source, scales.data(), destination);
}

void ScaleRows(MatrixView<const float> source, std::span<const float> scales,
               MatrixView<Bf16> destination) {
  FARPIPE_DISPATCH(ScaleRows)(source, scales.data(), destination);
}

void ComputeRowDots(MatrixView<const float> left, MatrixView<const Bf16> right,
                    std::span<float> dots) {
  FARPIPE_DISPATCH(ComputeRowDots)(left, right, dots.data());
}

void BackpropagateIndexedRows(MatrixView<const Bf16> gradient, MatrixView<const Bf16> table,
                              std::span<const int32_t> indices, std::span<const float> scales,
                              MatrixView<float> table_gradient, std::span<float> scale_gradients) {
  FARPIPE_DISPATCH(BackpropagateIndexedRows)
  (gradient, table, indices.data(), scales.data(), table_gradient, scale_gradients.data());
}

}  // namespace farpipe
#endif
