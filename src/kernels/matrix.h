#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <type_traits>

#include "kernels/buffer.h"

namespace farpipe {

constexpr size_t DivideRoundingUp(size_t value, size_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr size_t RoundUp(size_t value, size_t multiple) {
  return DivideRoundingUp(value, multiple) * multiple;
}

// A row-major matrix that does not own its elements. No alignment is required.
template <typename T>
struct MatrixView {
  T* data = nullptr;
  size_t row_count = 0;
  size_t column_count = 0;
  size_t stride = column_count;  // Elements between the starts of consecutive rows.

  T* GetRow(size_t row) const { return data + row * stride; }
  std::span<T> GetRowSpan(size_t row) const { return {GetRow(row), column_count}; }
  T& operator()(size_t row, size_t column) const { return GetRow(row)[column]; }

  // Both clip `count` to the end of the matrix.
  MatrixView SliceRows(size_t first, size_t count) const {
    return {GetRow(first), std::min(count, row_count - first), column_count, stride};
  }
  MatrixView SliceColumns(size_t first, size_t count) const {
    return {data + first, row_count, std::min(count, column_count - first), stride};
  }

  // NOLINTNEXTLINE(google-explicit-constructor): adds const, as std::span does.
  operator MatrixView<const T>() const { return {data, row_count, column_count, stride}; }
};

template <typename T>
using ConstMatrixView = MatrixView<const T>;

// The shapes must be equal.
template <typename T>
void CopyMatrix(MatrixView<const T> source, MatrixView<T> destination) {
  for (size_t row = 0; row < source.row_count; ++row) {
    std::copy_n(source.GetRow(row), source.column_count, destination.GetRow(row));
  }
}

// A move-only, contiguous, row-major matrix. The elements are uninitialized.
template <typename T>
class Matrix {
 public:
  Matrix() = default;
  Matrix(size_t row_count, size_t column_count)
      : buffer_(row_count * column_count), row_count_(row_count), column_count_(column_count) {}

  size_t row_count() const { return row_count_; }
  size_t column_count() const { return column_count_; }
  std::span<T> span() { return buffer_.span(); }
  std::span<const T> span() const { return buffer_.span(); }
  MatrixView<T> view() { return {buffer_.data(), row_count_, column_count_}; }
  MatrixView<const T> view() const { return {buffer_.data(), row_count_, column_count_}; }
  T& operator()(size_t row, size_t column) { return view()(row, column); }
  const T& operator()(size_t row, size_t column) const { return view()(row, column); }

 private:
  Buffer<T> buffer_;
  size_t row_count_ = 0;
  size_t column_count_ = 0;
};

}  // namespace farpipe
