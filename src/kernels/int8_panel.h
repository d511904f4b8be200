#pragma once

// The int8 operand layouts and the microkernel of GEMM. Attention shares the format.
//
// The inner dimension of a product is padded with zeros to groups of kGroupSize. Both factors are
// multiplied by the same orthogonal matrix in each group: a Hadamard matrix with fixed signs. That
// leaves the product unchanged, and spreads an outlier over its group. A block of groups is then
// scaled to a largest magnitude of 127 and rounded to nearest. Word i of a group holds its elements
// i, i + 16, i + 32 and i + 48, from the lowest byte. A left factor stores its values plus 128, as
// unsigned bytes. Panels are as in kernels/panel.h.
//
// Everything here runs on the calling thread, which must have flush-to-zero set. A block with a NaN
// or an infinity has a non-finite scale.

#include <cstdint>

#include "kernels/panel.h"

namespace farpipe {

inline constexpr size_t kGroupSize = 64;
inline constexpr size_t kGroupDepth = kGroupSize / kWordBytes;
inline constexpr size_t kMaxInt8BlockSize = 512;

constexpr size_t ComputeInt8Depth(size_t inner_size) {
  return DivideRoundingUp(inner_size, kGroupSize) * kGroupDepth;
}

// kNarrow scales both factors to a largest magnitude of 63 instead, which doubles the rounding
// error and allows faster kernels (journal/seven-bit-products.md). The scale of a right factor also
// keeps the magnitudes of bytes 0 and 1, and of bytes 2 and 3, of a group's words within a sum of
// kMaxNarrowHalfSum, so that their products with any left factor add up within 16 bits.
enum class Int8Range { kFull, kNarrow };
inline constexpr int kMaxNarrowValue = 63;
inline constexpr int kMaxNarrowHalfSum = INT16_MAX / kMaxNarrowValue;

// In the next two functions, `balance` multiplies the inner dimension before the rotation. It is
// padded to whole groups, or null for factors of 1.

// kDithered adds a fixed offset below 1/2 that depends on the row and the column. It doubles the
// variance, but values far below the scale keep their mean over the rows instead of becoming zero.
enum class RowRounding { kNearest, kDithered };

// Quantizes each row of `source`, which is not transposed and has at most kMaxInt8BlockSize
// columns, as one block of a left factor. With kDithered it has at most kMaxPanelProductRowCount
// rows. `scales` has one element per row.
void QuantizeRows(const Operand& source, const float* balance, MatrixView<uint32_t> words,
                  float* scales, RowRounding rounding = RowRounding::kNearest,
                  Int8Range range = Int8Range::kFull);

// The position of a matrix in the products that it is packed for. With kFull, the scale of a right
// factor also keeps the sums of bytes 0 and 1, and of bytes 2 and 3, of each word within 128, so
// that VPMADDUBSW cannot saturate. That adds 30% to its rounding error
// (journal/microbatch-passes.md).
enum class FactorSide { kRight, kTransposedLeft };

// Quantizes each column of `source`, which is at most kMaxInt8BlockSize by kPanelWidth, as one
// block of a panel. `scales` has kPanelWidth elements. Only fp32 values may be transposed.
void QuantizeColumns(const Operand& source, const float* balance, FactorSide side, uint32_t* panel,
                     float* scales, Int8Range range = Int8Range::kFull);

// sums[row] = the sum of the squares of a row of `source`, which holds fp32 values.
void ComputeRowSquareSums(const Operand& source, float* sums);

// offsets[column] = -128 * the sum of the column's signed bytes in `depth` words of `panel`, which
// cancels the 128 in the bytes of a left factor.
void ComputeColumnOffsets(const uint32_t* panel, size_t depth, int32_t* offsets);

// For Int8Range::kNarrow: terms[column] = -the sum of (byte of an odd word + 128) * the same byte
// of the word before, over `depth` words of `panel`. See kernels/int7_winograd.h.
void ComputeColumnTerms(const uint32_t* panel, size_t depth, int32_t* terms);

// Rows of a left factor, with the meanings of Int8PanelProduct.
struct LeftRows {
  LeftWords words;
  const float* scales;
  size_t scale_stride;
  const int32_t* terms = nullptr;

  LeftRows SliceBlocks(size_t first_block, size_t block_depth) const {
    return {words.Advance(0, first_block * block_depth), scales + first_block * scale_stride,
            scale_stride, terms != nullptr ? terms + first_block * scale_stride : nullptr};
  }
};

struct Int8PanelProduct {
  LeftWords left;         // Unsigned bytes.
  const uint32_t* panel;  // Signed bytes, within the limits of FactorSide::kRight.
  size_t depth;           // A positive multiple of kGroupDepth, as is `block_depth`.
  size_t block_depth;     // The last block may be shorter.
  const float* row_scales;
  size_t row_scale_stride;  // Elements between the scales of consecutive blocks.
  // Both are [block][kPanelWidth].
  const float* column_scales;
  const int32_t* column_offsets;
  MatrixView<float> output;  // At most kMaxPanelProductRowCount x kPanelWidth.
  bool accumulate;
  // The panel of the next call, which is prefetched into L2 during this one.
  const uint32_t* next_panel = panel;
  Int8Range range = Int8Range::kFull;  // Of both factors.
  // Only if `left` is from a WinogradRows. They are laid out as the scales.
  const int32_t* row_terms = nullptr;
  const int32_t* column_terms = nullptr;
};

// For each block in ascending order, with sum = column offset + the exact sum of products:
//   output = fma(float(sum) * column scale, row scale, output),
// where `output` starts at +0 without `accumulate`.
void MultiplyInt8Panel(const Int8PanelProduct& product);

}  // namespace farpipe
