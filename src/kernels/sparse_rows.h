#pragma once

// Sparse matrices, and the product of one of their rows with a dense matrix.

#include <cstdint>
#include <span>

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

struct SparseEntry {
  uint32_t index;
  float value;
};

// A move-only matrix with a fixed capacity for entries. Rows may be set concurrently.
class SparseRows {
 public:
  SparseRows() = default;
  // Each row has room for `row_capacity` entries, and is empty until SetRowSize.
  SparseRows(size_t row_count, size_t row_capacity);

  // The memory of a matrix with `row_count` rows and room for `entry_count` entries.
  static size_t ComputeSizeBytes(size_t row_count, size_t entry_count);

  size_t GetRowCount() const { return rows_.size(); }
  std::span<const SparseEntry> GetRow(size_t row) const {
    return entries_.span().subspan(rows_[row].first, rows_[row].size);
  }
  SparseEntry* GetRowStorage(size_t row) { return &entries_[rows_[row].first]; }
  void SetRowSize(size_t row, size_t size) { rows_[row].size = static_cast<uint32_t>(size); }

  // Returns scale * the transpose, with the same total capacity and ascending indices in each row.
  SparseRows ComputeTranspose(size_t column_count, float scale) const;

 private:
  struct Row {
    uint32_t first;
    uint32_t size;
  };

  Buffer<Row> rows_;
  Buffer<SparseEntry> entries_;
};

// output = the sum of entry.value * rows[entry.index], with one fused multiply-add per entry, in
// their order. Prefetches the rows of `next_entries`. Requires flush-to-zero.
void CombineRows(std::span<const SparseEntry> entries, MatrixView<const Bf16> rows,
                 std::span<float> output, std::span<const SparseEntry> next_entries);

// Multiplies each element of `row` by its `gain`.
void ScaleColumns(std::span<float> row, std::span<const float> gain);

}  // namespace farpipe
