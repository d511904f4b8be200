#include "kernels/factor.h"

namespace farpipe {

PackedFactor::PackedFactor(NumberFormat format, const Operand& source, ThreadPool& pool) {
  if (format == NumberFormat::kInt8) {
    matrix_.emplace<Int8Panels>(source, pool);
  } else {
    matrix_.emplace<PackedMatrix>(source, pool);
  }
}

PackedFactor::PackedFactor(NumberFormat format, size_t row_count, size_t column_count,
                           size_t block_size, FactorSide side) {
  if (format == NumberFormat::kInt8) {
    matrix_.emplace<Int8Panels>(row_count, column_count, block_size, side);
  } else {
    matrix_.emplace<PackedMatrix>(row_count, column_count);
  }
}

size_t PackedFactor::ComputeSizeBytes(NumberFormat format, size_t row_count, size_t column_count,
                                      size_t block_size) {
  return format == NumberFormat::kInt8
             ? Int8Panels::ComputeSizeBytes(row_count, column_count, block_size)
             : PackedMatrix::ComputeSizeBytes(row_count, column_count);
}

void PackedFactor::PackRows(size_t first_row, const Operand& rows) {
  std::visit([&](auto& matrix) { matrix.PackRows(first_row, rows); }, matrix_);
}

size_t PackedFactor::GetRowCount() const {
  return std::visit([](const auto& matrix) { return matrix.row_count(); }, matrix_);
}

size_t PackedFactor::GetColumnCount() const {
  return std::visit([](const auto& matrix) { return matrix.column_count(); }, matrix_);
}

void PackedFactor::MultiplyFromLeft(const Operand& left, MatrixView<float> output, ThreadPool& pool,
                                    OutputMode mode) const {
  if (const auto* panels = std::get_if<Int8Panels>(&matrix_)) {
    MultiplyInt8(left, *panels, output, pool, mode);
  } else {
    MultiplyBf16(left, std::get<PackedMatrix>(matrix_), output, pool, mode);
  }
}

void PackedFactor::MultiplyTransposedRows(const PackedFactor& right, size_t first_row,
                                          MatrixView<float> output) const {
  std::visit(
      [&]<typename Packed>(const Packed& left) {
        farpipe::MultiplyTransposedRows(left, std::get<Packed>(right.matrix_), first_row, output);
      },
      matrix_);
}

}  // namespace farpipe
