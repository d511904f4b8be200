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

// At most kMaxPanelProductRowCount rows with a gain for each column, such as the output of a norm.
// Consecutive products share the conversion to their format where they can. The views must outlive
// this object.
class GainedRows {
 public:
  GainedRows(MatrixView<const Bf16> rows, std::span<const float> gain) : rows_(rows), gain_(gain) {}

  size_t GetRowCount() const { return rows_.row_count; }

 private:
  friend class PackedFactor;

  const Matrix<Bf16>& Round();
  const Int8Rows& Quantize(const Int8Panels& right);

  MatrixView<const Bf16> rows_;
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

  // Thread-safe for disjoint rows. Requires flush-to-zero.
  void PackRows(size_t first_row, const Operand& rows);
  void PackRows(size_t first_row, GainedRows rows);

  size_t GetRowCount() const;
  size_t GetColumnCount() const;

  // output (+)= left * this. `left` is not transposed.
  void MultiplyFromLeft(const Operand& left, MatrixView<float> output, ThreadPool& pool,
                        OutputMode mode = OutputMode::kOverwrite) const;
  // The same, with flush-to-zero required.
  void MultiplyFromLeft(GainedRows& left, MatrixView<float> output, ThreadPool& pool) const;
  // Rows of transpose(this) * right, as in kernels/gemm.h.
  void MultiplyTransposedRows(const PackedFactor& right, size_t first_row,
                              MatrixView<float> output) const;

 private:
  std::variant<PackedMatrix, Int8Panels> matrix_;
};

}  // namespace farpipe
