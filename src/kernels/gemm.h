#pragma once

#include "kernels/bf16.h"
#include "kernels/buffer.h"
#include "kernels/matrix.h"
#include "kernels/operand.h"
#include "kernels/panel.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// A right-hand factor in the microkernel's layout, for use in many products.
class PackedMatrix {
 public:
  PackedMatrix() = default;
  PackedMatrix(const Operand& source, ThreadPool& pool, Precision precision = Precision::kBf16);
  // Of bf16 values. Uninitialized until PackRows has covered every row.
  PackedMatrix(size_t row_count, size_t column_count);

  // Sets whole pairs of rows of whole panels. Thread-safe for disjoint parts.
  void PackRows(size_t first_row, const Operand& rows, size_t first_column = 0);

  static size_t ComputeSizeBytes(size_t row_count, size_t column_count);

  Precision precision() const { return precision_; }
  size_t row_count() const { return row_count_; }
  size_t column_count() const { return column_count_; }
  // The words from an even `row` of the panel that starts at `column` (see kernels/panel.h).
  const uint32_t* GetPanel(size_t row, size_t column) const {
    return words_.data() + column * ComputeDepth(precision_, row_count_) +
           ComputeDepth(precision_, row) * kPanelWidth;
  }

 private:
  Precision precision_ = Precision::kBf16;
  size_t row_count_ = 0;
  size_t column_count_ = 0;
  Buffer<uint32_t> words_;
};

enum class OutputMode {
  kOverwrite,   // Each element's accumulator starts at +0.
  kAccumulate,  // Each element's accumulator starts at the element's previous value.
};

// Calls task(first_row, first_column, block) for each block of kMaxPanelProductRowCount rows of a
// product. Blocks are split between panels too if that leaves threads idle.
void ForEachOutputBlock(MatrixView<float> output, ThreadPool& pool,
                        FunctionRef<void(size_t, size_t, MatrixView<float>)> task);
// Has the products prefetch the block after the one from `first_row`: see kernels/prefetch.h.
void PrefetchNextBlock(const Operand& left, MatrixView<float> output, size_t first_row);

// output[m, n] = left[m, k] * right[k, n], for any sizes. fp32 operands are first rounded to bf16.
// Each element is accumulated in fp32 over pairs of k in ascending order, with one fused
// multiply-add for the odd member and then one for the even member; an odd k is padded with zero.
// `output` must not overlap an operand.
void MultiplyBf16(const Operand& left, const Operand& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);
void MultiplyBf16(const Operand& left, const PackedMatrix& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);

// Rows [first_row, first_row + output.row_count) of transpose(left) * right, on the calling thread,
// which must have flush-to-zero set. `first_row` must be a multiple of 64.
void MultiplyTransposedRows(const PackedMatrix& left, const PackedMatrix& right, size_t first_row,
                            MatrixView<float> output);

// The product of fp32 operands without rounding: one fused multiply-add per k, in ascending
// order. Half as fast as MultiplyBf16 on AVX-512 BF16.
void MultiplyFp32(const Operand& left, const Operand& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);
void MultiplyFp32(const Operand& left, const PackedMatrix& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode = OutputMode::kOverwrite);

}  // namespace farpipe
