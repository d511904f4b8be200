#pragma once

#include "kernels/bf16.h"
#include "kernels/convert.h"
#include "kernels/matrix.h"
#include "model/token_block.h"

namespace farpipe {

// A matrix [tokens, heads * head_size], stored head after head. Attention reads one head at a time,
// and the short rows of a head's slice of a row-major matrix would each wait for memory.
class HeadMatrix {
 public:
  HeadMatrix(size_t token_count, size_t head_count, size_t head_size)
      : token_count_(token_count),
        head_count_(head_count),
        rows_(head_count * token_count, head_size) {}

  // [tokens, head_size]
  MatrixView<Bf16> ViewHead(size_t head) {
    return rows_.view().SliceRows(head * token_count_, token_count_);
  }
  MatrixView<const Bf16> ViewHead(size_t head) const {
    return rows_.view().SliceRows(head * token_count_, token_count_);
  }

  // Has the next products prefetch the block: see kernels/prefetch.h.
  void Prefetch(TokenBlock block) const {
    for (size_t head = 0; head < head_count_; ++head) block.Prefetch(ViewHead(head));
  }

  // Calls convert(source, destination) for each head. `rows` begins with `first_token`.
  template <typename Convert>
  void SetRows(size_t first_token, const Matrix<float>& rows, const Convert& convert) {
    const size_t size = rows_.column_count();
    for (size_t head = 0; head < head_count_; ++head) {
      convert(rows.view().SliceColumns(head * size, size),
              ViewHead(head).SliceRows(first_token, rows.row_count()));
    }
  }

  // Returns a row-major copy of the block.
  Matrix<Bf16> GatherBlock(TokenBlock block) const {
    const size_t size = rows_.column_count();
    Matrix<Bf16> rows(block.Slice(ViewHead(0)).row_count, head_count_ * size);
    for (size_t head = 0; head < head_count_; ++head) {
      CopyShortRows(block.Slice(ViewHead(head)), rows.view().SliceColumns(head * size, size));
    }
    return rows;
  }

  // The inverse of GatherBlock.
  void ScatterBlock(TokenBlock block, const Matrix<Bf16>& rows) {
    const size_t size = rows_.column_count();
    for (size_t head = 0; head < head_count_; ++head) {
      CopyShortRows(rows.view().SliceColumns(head * size, size), block.Slice(ViewHead(head)));
    }
  }

 private:
  size_t token_count_;
  size_t head_count_;
  Matrix<Bf16> rows_;
};

}  // namespace farpipe
