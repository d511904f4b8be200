#include "codec/outlier_rows.h"

#include <algorithm>
#include <numeric>

#include "codec/matrix_util.h"
#include "kernels/convert.h"

namespace farpipe {
namespace {

constexpr float kMinNormRatio = 4;
constexpr double kMaxEnergy = 1e32;

}  // namespace

OutlierRows::OutlierRows(ConstMatrixView<float> rows, size_t max_size_bytes, ThreadPool& pool) {
  std::vector<float> energies(rows.row_count);
  pool.ParallelForRanges(rows.row_count, kRowsPerTask, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      energies[row] = ComputeDot(rows.GetRowSpan(row), rows.GetRowSpan(row));
    }
  });
  if (!(std::accumulate(energies.begin(), energies.end(), 0.0) < kMaxEnergy)) return;
  std::vector<uint32_t> order(rows.row_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t row) { return energies[row]; });
  median_index_ = order[order.size() / 2];
  const size_t max_count = max_size_bytes / (sizeof(uint32_t) + rows.column_count * sizeof(Bf16));
  for (const uint32_t row : order) {
    if (indices_.size() == max_count ||
        energies[row] <= kMinNormRatio * kMinNormRatio * energies[median_index_]) {
      break;
    }
    indices_.push_back(row);
  }
  values_ = Matrix<Bf16>(indices_.size(), rows.column_count);
  for (size_t i = 0; i < indices_.size(); ++i) {
    RoundToBf16(rows.GetRowSpan(indices_[i]), values_.view().GetRowSpan(i));
  }
}

OutlierRows::OutlierRows(ByteReader& reader, size_t row_count, size_t column_count) {
  const auto count = reader.ReadValue<uint32_t>();
  if (count > row_count) {
    throw RefusalError("refused codec data: {} of {} rows are outliers", count, row_count);
  }
  indices_.resize(count);
  reader.ReadValues(indices_);
  for (const uint32_t row : indices_) {
    if (row < row_count) continue;
    throw RefusalError("refused codec data: outlier row {} is not below {}", row, row_count);
  }
  values_ = Matrix<Bf16>(count, column_count);
  reader.ReadValues(values_.span());
}

void OutlierRows::AppendTo(Bytes& output) const {
  AppendValue(output, static_cast<uint32_t>(indices_.size()));
  AppendValues(output, indices_);
  AppendValues(output, values_.span());
}

Matrix<float> OutlierRows::ReplaceIn(ConstMatrixView<float> rows) const {
  Matrix<float> result(rows.row_count, rows.column_count);
  for (size_t row = 0; row < rows.row_count; ++row) {
    std::ranges::copy(rows.GetRowSpan(row), result.view().GetRow(row));
  }
  for (const uint32_t row : indices_) {
    std::ranges::copy(rows.GetRowSpan(median_index_), result.view().GetRow(row));
  }
  return result;
}

void OutlierRows::RestoreIn(MatrixView<float> rows) const {
  for (size_t i = 0; i < indices_.size(); ++i) {
    ConvertToFloat(values_.view().GetRowSpan(i), rows.GetRowSpan(indices_[i]));
  }
}

}  // namespace farpipe
