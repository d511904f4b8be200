#pragma once

// Matrix products of int8 factors. kernels/int8_panel.h defines the quantization and the order.

#include <optional>
#include <vector>

#include "kernels/gemm.h"
#include "kernels/int7_winograd.h"
#include "kernels/int8_panel.h"
#include "kernels/int8_short_sums.h"

namespace farpipe {

// How the left factors of a right factor are quantized.
struct LeftQuantization {
  // Right factors, this one included, whose rows are balanced together so that they can share their
  // left factors. Empty stands for this one alone.
  std::vector<Operand> shared_factors;
  RowRounding rounding = RowRounding::kNearest;
  bool is_balanced = true;  // False if a left factor's columns are as large as the matching rows.
};

// A matrix in panels, with one scale per column and block of rows.
class Int8Panels {
 public:
  // A right-hand factor for MultiplyInt8, of fp32 values. Each row is divided by the square root of
  // its relative norm, and the matching column of a left factor is multiplied by it. Without that,
  // a large channel with small weights, or the reverse, would set the rounding error of all
  // channels.
  Int8Panels(const Operand& source, ThreadPool& pool, const LeftQuantization& left = {},
             Int8Range range = Int8Range::kFull);
  // Uninitialized until PackRows has covered every row. `block_size` is a multiple of kGroupSize,
  // and at most kMaxInt8BlockSize.
  Int8Panels(size_t row_count, size_t column_count, size_t block_size, FactorSide side,
             Int8Range range = Int8Range::kFull);

  // Sets whole blocks of rows of whole panels, with each column multiplied by its `gain` unless
  // that is empty. Thread-safe for disjoint parts. Requires flush-to-zero.
  void PackRows(size_t first_row, const Operand& rows, size_t first_column = 0,
                std::span<const float> gain = {});
  // Has the next products prefetch the words of these rows of these panels, as far as they exist.
  void Prefetch(size_t first_row, size_t row_count, size_t first_column, size_t column_count) const;

  size_t row_count() const { return row_count_; }
  size_t column_count() const { return column_count_; }
  size_t block_size() const { return block_size_; }
  FactorSide side() const { return side_; }
  Int8Range range() const { return range_; }  // Also of the factors that it is multiplied by.
  // The multipliers of a left factor's columns, padded to whole groups.
  std::span<const float> balance() const { return balance_; }
  RowRounding left_rounding() const { return left_rounding_; }
  static size_t ComputeSizeBytes(size_t row_count, size_t column_count, size_t block_size,
                                 Int8Range range = Int8Range::kFull);

  // Of the panel that starts at `column`.
  const uint32_t* GetWords(size_t column) const {
    return &storage_[column / kPanelWidth * panel_size_];
  }
  const float* GetScales(size_t column) const;
  const int32_t* GetOffsets(size_t column) const;
  const int32_t* GetTerms(size_t column) const;  // Only with Int8Range::kNarrow.

 private:
  // `source` is one block of one panel.
  void PackBlock(size_t row, size_t column, const Operand& source, const float* balance);

  size_t row_count_;
  size_t column_count_;
  size_t block_size_;
  FactorSide side_;
  Int8Range range_;
  size_t panel_size_;  // In words: the values, then the scales, the offsets and the terms.
  Buffer<uint32_t> storage_;
  std::vector<float> balance_;
  RowRounding left_rounding_ = RowRounding::kNearest;
};

// At most kMaxPanelProductRowCount rows of a left factor, with one scale per row and block of
// kMaxInt8BlockSize columns.
class Int8Rows {
 public:
  // Each column is multiplied by its `gain` unless that is empty. `rows` is not transposed, and
  // `right` must outlive this object. Requires flush-to-zero.
  Int8Rows(const Operand& rows, std::span<const float> gain, const Int8Panels& right);

  bool IsQuantizedFor(const Int8Panels& right) const;
  // output (+)= this * the columns of `right` from `first_column`, a multiple of kPanelWidth, on
  // the calling thread. Requires IsQuantizedFor(right) and flush-to-zero.
  void Multiply(const Int8Panels& right, size_t first_column, MatrixView<float> output,
                OutputMode mode) const;

 private:
  LeftRows ViewRows() const;

  const Int8Panels* right_;
  Matrix<uint32_t> words_;
  Matrix<float> scales_;  // [block, row]
  std::optional<ShortSumRows> short_sum_rows_;
  std::optional<WinogradRows> winograd_rows_;
};

// output[m, n] = left[m, k] * right[k, n], for any positive k. `left` is not transposed.
void MultiplyInt8(const Operand& left, const Int8Panels& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);

// As for PackedMatrix in kernels/gemm.h. The factors must have one block size.
void MultiplyTransposedRows(const Int8Panels& left, const Int8Panels& right, size_t first_row,
                            MatrixView<float> output);

}  // namespace farpipe
