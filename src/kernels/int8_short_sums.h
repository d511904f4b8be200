#pragma once

// The int8 microkernel for AVX2, with the bits of MultiplyInt8Panel. See journal/short-sums.md.
//
// That function widens the result of each VPMADDUBSW with a VPMADDWD, which takes half of the
// multipliers' time. This one first adds the results of a quad, four consecutive words, in 16 bits.
// Such a short sum has 8 products. It is exact if the norms of their two factors multiply to at
// most 32767, by the Cauchy-Schwarz inequality. The few others are computed again in 32 bits.

#include <cstdint>
#include <span>

#include "kernels/buffer.h"
#include "kernels/int8_panel.h"

namespace farpipe {

// A copy of at most kMaxPanelProductRowCount rows of a left factor, with the norms of their quads.
class ShortSumRows {
 public:
  // Whether a product of this size is faster than with MultiplyInt8Panel, the copy included.
  static bool IsFaster(size_t row_count, size_t column_count);

  // Each of `parts` has the next `part_row_count` rows. No byte may be 0, which stands for -128.
  ShortSumRows(std::span<const LeftRows> parts, size_t part_row_count, size_t row_count,
               size_t depth, size_t block_depth);

  // MultiplyInt8Panel with these rows from `first_block`, instead of the left factor of `product`.
  void MultiplyPanel(size_t first_block, const Int8PanelProduct& product) const;

 private:
  Matrix<uint32_t> words_;  // [depth, row]
  Matrix<int16_t> norms_;   // [quad, row]
  Matrix<float> scales_;    // [block, row]
};

}  // namespace farpipe
