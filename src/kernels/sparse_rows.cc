#include "kernels/sparse_rows.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "kernels/prefetch.h"

#define HWY_TARGET_INCLUDE "kernels/sparse_rows.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Adds kCount rows to `output`, and prefetches `next_rows`. Whole rows
// are read in turn, which suits the hardware's prefetcher, and `output` stays in L1.
template <size_t kCount>
HWY_INLINE void AddRows(const SparseEntry* entries, const std::array<const Bf16*, 4>& next_rows,
                        MatrixView<const Bf16> rows, float* output) {
  std::array<const Bf16*, kCount> sources;
  std::array<FloatVector, kCount> factors;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kCount; ++i) {
    sources[i] = rows.GetRow(entries[i].index);
    factors[i] = Broadcast(entries[i].value);
  }
  const auto add_vector = [&](size_t column, size_t count) FARPIPE_KERNEL_LAMBDA {
    FloatVector sum = LoadFloats(output + column, count);
    FARPIPE_UNROLL
    for (size_t i = 0; i < kCount; ++i) {
      sum = hn::MulAdd(LoadFloats(sources[i] + column, count), factors[i], sum);
    }
    StoreFloats(sum, output + column, count);
  };
  constexpr size_t kLineSize = kCacheLineBytes / sizeof(Bf16);
  size_t column = 0;
  for (; column + kLineSize <= rows.column_count; column += kLineSize) {
    FARPIPE_UNROLL
    for (const Bf16* next_row : next_rows) __builtin_prefetch(next_row + column);
    FARPIPE_UNROLL
    for (size_t i = 0; i < kLineSize; i += kLaneCount) add_vector(column + i, kLaneCount);
  }
  for (; column < rows.column_count; column += kLaneCount) {
    add_vector(column, rows.column_count - column);
  }
}

}  // namespace

void CombineRows(std::span<const SparseEntry> entries, MatrixView<const Bf16> rows,
                 std::span<float> output, std::span<const SparseEntry> next_entries) {
  std::ranges::fill(output, 0.0F);
  for (size_t first = 0; first < entries.size(); first += 4) {
    const size_t count = std::min<size_t>(4, entries.size() - first);
    const auto following =
        first + count < entries.size() ? entries.subspan(first + count) : next_entries;
    std::array<const Bf16*, 4> next_rows;
    for (size_t i = 0; i < next_rows.size(); ++i) {
      next_rows[i] = rows.GetRow(i < following.size() ? following[i].index : entries[first].index);
    }
    const SparseEntry* const group = &entries[first];
    if (count == 4) AddRows<4>(group, next_rows, rows, output.data());
    if (count == 3) AddRows<3>(group, next_rows, rows, output.data());
    if (count == 2) AddRows<2>(group, next_rows, rows, output.data());
    if (count == 1) AddRows<1>(group, next_rows, rows, output.data());
  }
}

void ScaleColumns(std::span<float> row, std::span<const float> gain) {
  ForEachVector(row.size(), [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    StoreFloats(LoadFloats(&row[i], count) * LoadFloats(&gain[i], count), &row[i], count);
  });
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

SparseRows::SparseRows(size_t row_count, size_t row_capacity)
    : rows_(row_count), entries_(row_count * row_capacity) {
  FARPIPE_CHECK(entries_.size() <= UINT32_MAX);
  for (size_t row = 0; row < row_count; ++row) {
    rows_[row] = {static_cast<uint32_t>(row * row_capacity), 0};
  }
}

size_t SparseRows::ComputeSizeBytes(size_t row_count, size_t entry_count) {
  return ComputeBlockSize(row_count * sizeof(Row)) +
         ComputeBlockSize(entry_count * sizeof(SparseEntry));
}

SparseRows SparseRows::ComputeTranspose(size_t column_count, float scale) const {
  SparseRows result;
  result.rows_ = Buffer<Row>(column_count);
  result.entries_ = Buffer<SparseEntry>(entries_.size());
  std::ranges::fill(result.rows_.span(), Row{0, 0});
  for (size_t row = 0; row < GetRowCount(); ++row) {
    for (const SparseEntry& entry : GetRow(row)) ++result.rows_[entry.index].size;
  }
  uint32_t first = 0;
  for (Row& row : result.rows_.span()) first += std::exchange(row, {first, 0}).size;
  for (size_t row = 0; row < GetRowCount(); ++row) {
    for (const SparseEntry& entry : GetRow(row)) {
      Row& target = result.rows_[entry.index];
      result.entries_[target.first + target.size++] = {static_cast<uint32_t>(row),
                                                       entry.value * scale};
    }
  }
  return result;
}

void CombineRows(std::span<const SparseEntry> entries, MatrixView<const Bf16> rows,
                 std::span<float> output, std::span<const SparseEntry> next_entries) {
  FARPIPE_CHECK(output.size() == rows.column_count);
  FARPIPE_DISPATCH(CombineRows)(entries, rows, output, next_entries);
}

void ScaleColumns(std::span<float> row, std::span<const float> gain) {
  FARPIPE_DISPATCH(ScaleColumns)(row, gain);
}

}  // namespace farpipe
#endif
