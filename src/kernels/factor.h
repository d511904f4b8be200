#pragma once

// The factors of the model's matrix products, in the number format of a run. Code that uses this
// class does not depend on the format.

#include <optional>
#include <utility>
#include <variant>

#include "kernels/gemm.h"
#include "kernels/int8_gemm.h"
#include "kernels/number_format.h"

namespace farpipe {

// Receives each panel of a product's columns while it is in cache, possibly on several threads.
using PanelSink = FunctionRef<void(size_t first_column, MatrixView<float> panel)>;

// At most kMaxPanelProductRowCount rows, which may have a gain for each column as a norm's output
// does. Consecutive products share the conversion to their format where they can. The views must
// outlive this object.
class GainedRows {
 public:
  explicit GainedRows(const Operand& rows) : rows_(rows) {}
  GainedRows(MatrixView<const Bf16> rows, std::span<const float> gain) : rows_(rows), gain_(gain) {}

  size_t GetRowCount() const { return rows_.GetRowCount(); }

 private:
  friend class PackedFactor;

  Operand ApplyGain();
  const Int8Rows& Quantize(const Int8Panels& right);

  Operand rows_;
  std::span<const float> gain_;
  std::optional<Matrix<Bf16>> rounded_;
  std::optional<Int8Rows> quantized_;
};

// A matrix in the layout of the format's microkernel.
class PackedFactor {
 public:
  PackedFactor() = default;
  // A right-hand factor for MultiplyFromLeft, in either Precision.
  explicit PackedFactor(PackedMatrix matrix) : matrix_(std::move(matrix)) {}
  // The same, from fp32 values.
  PackedFactor(NumberFormat format, const Operand& source, ThreadPool& pool,
               const LeftQuantization& left = {});
  // A factor of MultiplyTransposedRows. It is uninitialized until PackRows has covered every row,
  // in multiples of `block_size` rows: a multiple of 64 that is part of the numerics.
  PackedFactor(NumberFormat format, size_t row_count, size_t column_count, size_t block_size,
               FactorSide side);

  static size_t ComputeSizeBytes(NumberFormat format, size_t row_count, size_t column_count,
                                 size_t block_size);

  // Sets whole panels of kPanelWidth columns. Thread-safe for disjoint parts. Requires
  // flush-to-zero.
  void PackRows(size_t first_row, const Operand& rows, size_t first_column = 0);
  void PackRows(size_t first_row, GainedRows rows);
  // Has the next products prefetch what PackRows writes for one block of rows, as far as it exists.
  // The default is all columns.
  void PrefetchBlock(size_t first_row, size_t first_column = 0,
                     size_t column_count = SIZE_MAX / 2) const;

  size_t GetRowCount() const;
  size_t GetColumnCount() const;

  // output (+)= left * this. `left` is not transposed.
  void MultiplyFromLeft(const Operand& left, MatrixView<float> output, ThreadPool& pool,
                        OutputMode mode = OutputMode::kOverwrite) const;
  // The same, into a matrix or a sink. Both require flush-to-zero.
  void MultiplyFromLeft(GainedRows& left, MatrixView<float> output, ThreadPool& pool) const;
  void MultiplyFromLeft(GainedRows& left, PanelSink sink, ThreadPool& pool) const;
  // Rows of transpose(this) * right, as in kernels/gemm.h.
  void MultiplyTransposedRows(const PackedFactor& right, size_t first_row,
                              MatrixView<float> output) const;

 private:
  std::variant<PackedMatrix, Int8Panels> matrix_;
};

}  // namespace farpipe
