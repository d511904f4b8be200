#include "kernels/factor.h"

#include <array>

#include "kernels/rms_norm.h"

namespace farpipe {
namespace {

Int8Range GetRange(NumberFormat format) {
  return format == NumberFormat::kInt7 ? Int8Range::kNarrow : Int8Range::kFull;
}

}  // namespace

Operand GainedRows::ApplyGain() {
  if (gain_.empty()) return rows_;
  if (!rounded_) rounded_ = farpipe::ApplyGain(rows_.GetStorage<Bf16>(), gain_);
  return *rounded_;
}

const Int8Rows& GainedRows::Quantize(const Int8Panels& right) {
  if (!quantized_ || !quantized_->IsQuantizedFor(right)) quantized_.emplace(rows_, gain_, right);
  return *quantized_;
}

PackedFactor::PackedFactor(NumberFormat format, const Operand& source, ThreadPool& pool,
                           const LeftQuantization& left) {
  if (format != NumberFormat::kBf16) {
    matrix_.emplace<Int8Panels>(source, pool, left, GetRange(format));
  } else {
    matrix_.emplace<PackedMatrix>(source, pool);
  }
}

PackedFactor::PackedFactor(NumberFormat format, size_t row_count, size_t column_count,
                           size_t block_size, FactorSide side) {
  if (format != NumberFormat::kBf16) {
    matrix_.emplace<Int8Panels>(row_count, column_count, block_size, side, GetRange(format));
  } else {
    matrix_.emplace<PackedMatrix>(row_count, column_count);
  }
}

size_t PackedFactor::ComputeSizeBytes(NumberFormat format, size_t row_count, size_t column_count,
                                      size_t block_size) {
  return format != NumberFormat::kBf16
             ? Int8Panels::ComputeSizeBytes(row_count, column_count, block_size, GetRange(format))
             : PackedMatrix::ComputeSizeBytes(row_count, column_count);
}

void PackedFactor::PackRows(size_t first_row, const Operand& rows, size_t first_column) {
  std::visit([&](auto& matrix) { matrix.PackRows(first_row, rows, first_column); }, matrix_);
}

void PackedFactor::PackRows(size_t first_row, GainedRows rows) {
  if (auto* panels = std::get_if<Int8Panels>(&matrix_)) {
    panels->PackRows(first_row, rows.rows_, 0, rows.gain_);
  } else {
    PackRows(first_row, rows.ApplyGain());
  }
}

void PackedFactor::PrefetchBlock(size_t first_row, size_t first_column, size_t column_count) const {
  if (const auto* panels = std::get_if<Int8Panels>(&matrix_)) {
    panels->Prefetch(first_row, panels->block_size(), first_column, column_count);
  }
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
    const auto& matrix = std::get<PackedMatrix>(matrix_);
    matrix.precision() == Precision::kFp32 ? MultiplyFp32(left, matrix, output, pool, mode)
                                           : MultiplyBf16(left, matrix, output, pool, mode);
  }
}

void PackedFactor::MultiplyFromLeft(GainedRows& left, MatrixView<float> output,
                                    ThreadPool& pool) const {
  const auto* panels = std::get_if<Int8Panels>(&matrix_);
  if (panels == nullptr) return MultiplyFromLeft(left.ApplyGain(), output, pool);
  const Int8Rows& rows = left.Quantize(*panels);
  ForEachOutputBlock(output, pool, [&](size_t /*row*/, size_t column, MatrixView<float> block) {
    rows.Multiply(*panels, column, block, OutputMode::kOverwrite);
  });
}

void PackedFactor::MultiplyFromLeft(GainedRows& left, PanelSink sink, ThreadPool& pool) const {
  const size_t column_count = GetColumnCount();
  const auto* panels = std::get_if<Int8Panels>(&matrix_);
  if (panels == nullptr) {
    Matrix<float> product(left.GetRowCount(), column_count);
    MultiplyFromLeft(left, product.view(), pool);
    for (size_t column = 0; column < column_count; column += kPanelWidth) {
      sink(column, product.view().SliceColumns(column, kPanelWidth));
    }
    return;
  }
  const Int8Rows& rows = left.Quantize(*panels);
  pool.ParallelForRanges(column_count, kPanelWidth, [&](size_t begin, size_t end) {
    alignas(64) std::array<float, kMaxPanelProductRowCount * kPanelWidth> storage;
    const MatrixView<float> panel{storage.data(), left.GetRowCount(), end - begin};
    rows.Multiply(*panels, begin, panel, OutputMode::kOverwrite);
    sink(begin, panel);
  });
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
