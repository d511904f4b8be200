#pragma once

// The microkernel for Int8Range::kNarrow on AMD CPUs with VNNI, with the bits of MultiplyInt8Panel.
// See journal/seven-bit-products.md.
//
// Two of their four vector pipes cannot multiply. Winograd's inner product gives them work:
//   a0 b0 + a1 b1 = (a0 + b1) (a1 + b0) - a0 a1 - b0 b1,
// where the last two terms depend only on the row and only on the column. With 7 bits, the sums fit
// in bytes. Three rows of each tile of five use this identity on each pair of words.

#include "kernels/int8_panel.h"
#include "kernels/matrix.h"
#include "kernels/prefetch.h"

namespace farpipe {

// A copy of a left factor in the form that MultiplyWinogradStrip needs.
class WinogradRows {
 public:
  // Whether a product of this size is faster with the copy.
  static bool IsFaster(Int8Range range, size_t column_count);

  // `rows.words` has consecutive words in each row, or is a transposed panel.
  WinogradRows(const LeftRows& rows, size_t row_count, size_t depth, size_t block_depth);

  const LeftRows& rows() const { return rows_; }

 private:
  Buffer<uint32_t> words_;
  Buffer<int32_t> terms_;
  LeftRows rows_;
};

// Computes a product of kPanelWidth columns whose left factor is from a WinogradRows. Prefetches
// from `next_panel` as if it advanced once per two words of each tile of 6 rows.
void MultiplyWinogradStrip(const Int8PanelProduct& product, PrefetchCursor& next_panel);

}  // namespace farpipe
