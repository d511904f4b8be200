#pragma once

#include <algorithm>
#include <cstddef>

#include "kernels/matrix.h"

namespace farpipe {

// The rows first, first + interval, and so on.
struct RowSelection {
  size_t first = 0;
  size_t count = 0;
  size_t interval = 1;

  size_t GetRow(size_t index) const { return first + index * interval; }

  template <typename T>
  MatrixView<T> Select(MatrixView<T> all_rows) const {
    return {all_rows.GetRow(first), count, all_rows.column_count, all_rows.stride * interval};
  }

  // Copies the selected rows of `block`, which begins with `first_row`, to their rows of
  // `selected`.
  template <typename T>
  void CopyFromBlock(size_t first_row, MatrixView<const T> block, MatrixView<T> selected) const {
    size_t index = first_row > first ? DivideRoundingUp(first_row - first, interval) : 0;
    for (; index < count && GetRow(index) < first_row + block.row_count; ++index) {
      std::ranges::copy(block.GetRowSpan(GetRow(index) - first_row), selected.GetRow(index));
    }
  }
};

// A matrix X of which only the projection and a sample of rows are computed.
struct ProjectedRows {
  Matrix<float> codes;   // X * basis.
  Matrix<float> sample;  // A RowSelection of X.
};

}  // namespace farpipe
