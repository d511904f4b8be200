#include "kernels/int8_gemm.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "kernels/prefetch.h"

namespace farpipe {
namespace {

// This many blocks of each left row stay in L2 while the panels of the right factor stream past.
constexpr size_t kChunkBlockCount = 4;
// In words. CPUs without AVX-512 have as little as 256 KiB of L2.
constexpr size_t kShortSumChunkDepth = 256;
// This many columns of a weight gradient stay in L2 while all chunks are added to them.
constexpr size_t kColumnGroupSize = 512;

size_t CountScalesPerPanel(size_t row_count, size_t block_size) {
  return DivideRoundingUp(row_count, block_size) * kPanelWidth;
}

size_t CountWordsPerPanel(size_t row_count, size_t block_size, Int8Range range) {
  return ComputeInt8Depth(row_count) * kPanelWidth +
         (range == Int8Range::kNarrow ? 3 : 2) * CountScalesPerPanel(row_count, block_size);
}

// `left` has one entry for each `row_stride` rows of `output`, whose first column is
// `first_column` of the product. Calls prefetch_chunk(first, count) before each chunk, with the
// rows of `right` in the next one, or in the first one after the last. If `short_sum_rows` is
// not null, it is a copy of `left`, which then has one entry.
void MultiplyBlock(std::span<const LeftRows> left, size_t row_stride,
                   const ShortSumRows* short_sum_rows, const Int8Panels& right, size_t first_column,
                   MatrixView<float> output, OutputMode mode,
                   FunctionRef<void(size_t, size_t)> prefetch_chunk) {
  const size_t depth = ComputeInt8Depth(right.row_count());
  const size_t block_depth = right.block_size() / kWordBytes;
  const size_t chunk_count = DivideRoundingUp(
      depth, short_sum_rows != nullptr ? kShortSumChunkDepth : kChunkBlockCount * block_depth);
  const size_t chunk_depth = RoundUp(DivideRoundingUp(depth, chunk_count), block_depth);
  for (size_t first = 0; first < depth; first += chunk_depth) {
    const size_t next_first = first + chunk_depth < depth ? first + chunk_depth : 0;
    if (short_sum_rows == nullptr)
      prefetch_chunk(next_first * kWordBytes, chunk_depth * kWordBytes);
    const size_t first_block = first / block_depth;
    // Copies of one chunk at a time stay in L2.
    std::vector<WinogradRows> winograd_rows;
    if (left.front().terms == nullptr &&
        WinogradRows::IsFaster(right.range(), output.column_count)) {
      for (size_t index = 0; index < left.size(); ++index) {
        winograd_rows.emplace_back(left[index].SliceBlocks(first_block, block_depth),
                                   output.SliceRows(index * row_stride, row_stride).row_count,
                                   std::min(chunk_depth, depth - first), block_depth);
      }
    }
    for (size_t offset = 0; offset < output.column_count; offset += kPanelWidth) {
      const size_t column = first_column + offset;
      // After the last chunk of the last panel, the next call usually computes the next columns.
      const bool is_last = offset + kPanelWidth >= output.column_count;
      const bool is_repeated =
          is_last && (next_first > 0 || column + kPanelWidth >= right.column_count());
      const uint32_t* const next_panel =
          right.GetWords(is_repeated ? first_column : column + kPanelWidth) +
          (is_last ? next_first : first) * kPanelWidth;
      for (size_t index = 0; index < left.size(); ++index) {
        const LeftRows rows = winograd_rows.empty()
                                  ? left[index].SliceBlocks(first_block, block_depth)
                                  : winograd_rows[index].rows();
        const Int8PanelProduct chunk{
            rows.words,
            right.GetWords(column) + first * kPanelWidth,
            std::min(chunk_depth, depth - first),
            block_depth,
            rows.scales,
            rows.scale_stride,
            right.GetScales(column) + first_block * kPanelWidth,
            right.GetOffsets(column) + first_block * kPanelWidth,
            output.SliceRows(index * row_stride, row_stride).SliceColumns(offset, kPanelWidth),
            mode == OutputMode::kAccumulate || first > 0,
            next_panel,
            right.range(),
            rows.terms,
            rows.terms != nullptr ? right.GetTerms(column) + first_block * kPanelWidth : nullptr};
        short_sum_rows != nullptr ? short_sum_rows->MultiplyPanel(first_block, chunk)
                                  : MultiplyInt8Panel(chunk);
      }
    }
  }
}

// Returns the mean over `factors` of each row's squared norm, relative to its factor's mean.
std::vector<float> ComputeSquareRatios(std::span<const Operand> factors, ThreadPool& pool) {
  constexpr size_t kTaskRowCount = 256;
  std::vector<float> ratios(factors.front().GetRowCount());
  std::vector<float> sums(ratios.size());
  for (const Operand& factor : factors) {
    pool.ParallelForRanges(sums.size(), kTaskRowCount, [&](size_t begin, size_t end) {
      ComputeRowSquareSums(factor.SliceRows(begin, end - begin), &sums[begin]);
    });
    const float mean =
        std::accumulate(sums.begin(), sums.end(), 0.0F) / static_cast<float>(sums.size());
    for (size_t row = 0; row < sums.size(); ++row) {
      ratios[row] += (mean > 0 ? sums[row] / mean : 1) / static_cast<float>(factors.size());
    }
  }
  return ratios;
}

std::vector<float> ComputeBalance(std::span<const Operand> factors, ThreadPool& pool) {
  constexpr float kMinSquareRatio = 0x1p-32F;  // Keeps the balance of a row of zeros invertible.
  const ScopedFlushToZero flush_to_zero;
  std::vector<float> balance = ComputeSquareRatios(factors, pool);
  for (float& value : balance) value = std::sqrt(std::sqrt(std::max(value, kMinSquareRatio)));
  balance.resize(RoundUp(balance.size(), kGroupSize), 1);
  return balance;
}

}  // namespace

Int8Panels::Int8Panels(size_t row_count, size_t column_count, size_t block_size, FactorSide side,
                       Int8Range range)
    : row_count_(row_count),
      column_count_(column_count),
      block_size_(block_size),
      side_(side),
      range_(range),
      panel_size_(CountWordsPerPanel(row_count, block_size, range)),
      storage_(DivideRoundingUp(column_count, kPanelWidth) * panel_size_) {}

Int8Panels::Int8Panels(const Operand& source, ThreadPool& pool, const LeftQuantization& left,
                       Int8Range range)
    : Int8Panels(source.GetRowCount(), source.GetColumnCount(), kMaxInt8BlockSize,
                 FactorSide::kRight, range) {
  const std::span<const Operand> factors =
      left.shared_factors.empty() ? std::span(&source, 1) : std::span(left.shared_factors);
  balance_ = left.is_balanced ? ComputeBalance(factors, pool)
                              : std::vector<float>(RoundUp(row_count_, kGroupSize), 1);
  left_rounding_ = left.rounding;
  std::vector<float> inverses = balance_;
  for (float& value : inverses) value = 1 / value;
  const size_t panel_count = DivideRoundingUp(column_count_, kPanelWidth);
  pool.ParallelFor(DivideRoundingUp(row_count_, block_size_) * panel_count, [&](size_t index) {
    const size_t row = index / panel_count * block_size_;
    const size_t column = index % panel_count * kPanelWidth;
    PackBlock(row, column, source.SliceRows(row, block_size_).SliceColumns(column, kPanelWidth),
              &inverses[row]);
  });
}

void Int8Panels::PackRows(size_t first_row, const Operand& rows, size_t first_column,
                          std::span<const float> gain) {
  FARPIPE_CHECK(CoversWholeUnits(first_row, rows.GetRowCount(), block_size_, row_count_));
  FARPIPE_CHECK(CoversWholeUnits(first_column, rows.GetColumnCount(), kPanelWidth, column_count_));
  for (size_t row = 0; row < rows.GetRowCount(); row += block_size_) {
    for (size_t column = 0; column < rows.GetColumnCount(); column += kPanelWidth) {
      PackBlock(first_row + row, first_column + column,
                rows.SliceRows(row, block_size_).SliceColumns(column, kPanelWidth), nullptr);
      float* const scales = const_cast<float*>(GetScales(first_column + column)) +
                            (first_row + row) / block_size_ * kPanelWidth;
      for (size_t i = column; i < std::min(column + kPanelWidth, gain.size()); ++i) {
        scales[i - column] *= gain[i];
      }
    }
  }
}

void Int8Panels::Prefetch(size_t first_row, size_t row_count, size_t first_column,
                          size_t column_count) const {
  if (first_row >= row_count_) return;
  const size_t depth = ComputeInt8Depth(std::min(row_count, row_count_ - first_row));
  const size_t end_column = std::min(first_column + column_count, column_count_);
  for (size_t column = first_column; column < end_column; column += kPanelWidth) {
    GetPrefetchQueue().Push(MatrixView<const uint32_t>{
        GetWords(column) + first_row / kWordBytes * kPanelWidth, depth, kPanelWidth});
  }
}

void Int8Panels::PackBlock(size_t row, size_t column, const Operand& source, const float* balance) {
  const size_t first_scale = row / block_size_ * kPanelWidth;
  uint32_t* const words = const_cast<uint32_t*>(GetWords(column)) + row / kWordBytes * kPanelWidth;
  QuantizeColumns(source, balance, side_, words,
                  const_cast<float*>(GetScales(column)) + first_scale, range_);
  if (side_ == FactorSide::kTransposedLeft) return;
  ComputeColumnOffsets(words, ComputeInt8Depth(source.GetRowCount()),
                       const_cast<int32_t*>(GetOffsets(column)) + first_scale);
  if (range_ == Int8Range::kFull) return;
  ComputeColumnTerms(words, ComputeInt8Depth(source.GetRowCount()),
                     const_cast<int32_t*>(GetTerms(column)) + first_scale);
}

size_t Int8Panels::ComputeSizeBytes(size_t row_count, size_t column_count, size_t block_size,
                                    Int8Range range) {
  return DivideRoundingUp(column_count, kPanelWidth) *
         CountWordsPerPanel(row_count, block_size, range) * kWordBytes;
}

const float* Int8Panels::GetScales(size_t column) const {
  return reinterpret_cast<const float*>(GetWords(column) +
                                        ComputeInt8Depth(row_count_) * kPanelWidth);
}

const int32_t* Int8Panels::GetOffsets(size_t column) const {
  return reinterpret_cast<const int32_t*>(GetScales(column) +
                                          CountScalesPerPanel(row_count_, block_size_));
}

const int32_t* Int8Panels::GetTerms(size_t column) const {
  return GetOffsets(column) + CountScalesPerPanel(row_count_, block_size_);
}

Int8Rows::Int8Rows(const Operand& rows, std::span<const float> gain, const Int8Panels& right)
    : right_(&right),
      words_(rows.GetRowCount(), ComputeInt8Depth(rows.GetColumnCount())),
      scales_(DivideRoundingUp(rows.GetColumnCount(), kMaxInt8BlockSize), rows.GetRowCount()) {
  FARPIPE_CHECK(rows.GetColumnCount() == right.row_count() && !right.balance().empty());
  std::vector<float> multipliers(right.balance().begin(), right.balance().end());
  for (size_t i = 0; i < gain.size(); ++i) multipliers[i] *= gain[i];
  for (size_t first = 0; first < rows.GetColumnCount(); first += kMaxInt8BlockSize) {
    QuantizeRows(rows.SliceColumns(first, kMaxInt8BlockSize), &multipliers[first],
                 words_.view().SliceColumns(first / kWordBytes, kMaxInt8BlockSize / kWordBytes),
                 scales_.view().GetRow(first / kMaxInt8BlockSize), right.left_rounding(),
                 right.range());
  }
  if (right.range() == Int8Range::kFull &&
      ShortSumRows::IsFaster(words_.row_count(), right.column_count())) {
    const LeftRows left = ViewRows();
    short_sum_rows_.emplace(std::span(&left, 1), words_.row_count(), words_.row_count(),
                            words_.column_count(), kMaxInt8BlockSize / kWordBytes);
  }
  if (WinogradRows::IsFaster(right.range(), right.column_count())) {
    winograd_rows_.emplace(ViewRows(), words_.row_count(), words_.column_count(),
                           kMaxInt8BlockSize / kWordBytes);
  }
}

LeftRows Int8Rows::ViewRows() const {
  return {LeftWords::ViewRows(words_.view()), scales_.span().data(), words_.row_count()};
}

bool Int8Rows::IsQuantizedFor(const Int8Panels& right) const {
  return right.range() == right_->range() && right.left_rounding() == right_->left_rounding() &&
         std::ranges::equal(right.balance(), right_->balance());
}

void Int8Rows::Multiply(const Int8Panels& right, size_t first_column, MatrixView<float> output,
                        OutputMode mode) const {
  FARPIPE_CHECK(output.row_count == words_.row_count());
  FARPIPE_CHECK(first_column + output.column_count <= right.column_count());
  const LeftRows rows = winograd_rows_ ? winograd_rows_->rows() : ViewRows();
  MultiplyBlock({&rows, 1}, output.row_count, short_sum_rows_ ? &*short_sum_rows_ : nullptr, right,
                first_column, output, mode, [](size_t /*first*/, size_t /*count*/) {});
}

void MultiplyInt8(const Operand& left, const Int8Panels& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode) {
  FARPIPE_CHECK(output.row_count == left.GetRowCount());
  FARPIPE_CHECK(output.column_count == right.column_count());
  ForEachOutputBlock(output, pool, [&](size_t row, size_t column, MatrixView<float> block) {
    PrefetchNextBlock(left, output, row);
    Int8Rows(left.SliceRows(row, block.row_count), {}, right).Multiply(right, column, block, mode);
  });
}

void MultiplyTransposedRows(const Int8Panels& left, const Int8Panels& right, size_t first_row,
                            MatrixView<float> output) {
  FARPIPE_CHECK(left.side() == FactorSide::kTransposedLeft && right.side() == FactorSide::kRight);
  FARPIPE_CHECK(left.row_count() == right.row_count() && left.block_size() == right.block_size());
  FARPIPE_CHECK(left.range() == right.range());
  FARPIPE_CHECK(first_row % kPanelWidth == 0 &&
                first_row + output.row_count <= left.column_count());
  FARPIPE_CHECK(output.column_count == right.column_count() && right.row_count() > 0);
  std::vector<LeftRows> panels;
  for (size_t row = first_row; row < first_row + output.row_count; row += kPanelWidth) {
    panels.push_back(
        {LeftWords::ViewTransposedPanel(left.GetWords(row)), left.GetScales(row), kPanelWidth});
  }
  std::optional<ShortSumRows> short_sum_rows;
  if (right.range() == Int8Range::kFull && output.row_count <= kMaxPanelProductRowCount &&
      ShortSumRows::IsFaster(output.row_count, output.column_count)) {
    short_sum_rows.emplace(panels, kPanelWidth, output.row_count,
                           ComputeInt8Depth(left.row_count()), left.block_size() / kWordBytes);
    panels.resize(1);
  }
  for (size_t column = 0; column < output.column_count; column += kColumnGroupSize) {
    // Anything prefetched more than a chunk ahead would leave L2 before its use. The next call
    // usually computes the following rows.
    const auto prefetch_chunk = [&](size_t first, size_t count) {
      if (first > 0 && column == 0) left.Prefetch(first, count, first_row, output.row_count);
      if (first == 0 && column + kColumnGroupSize >= output.column_count) {
        left.Prefetch(0, count, first_row + output.row_count, output.row_count);
      }
    };
    MultiplyBlock(panels, short_sum_rows ? output.row_count : kPanelWidth,
                  short_sum_rows ? &*short_sum_rows : nullptr, right, column,
                  output.SliceColumns(column, kColumnGroupSize), OutputMode::kOverwrite,
                  prefetch_chunk);
  }
}

}  // namespace farpipe
