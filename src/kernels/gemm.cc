#include "kernels/gemm.h"

#include <algorithm>

#include "base/error.h"
#include "kernels/panel.h"
#include "kernels/prefetch.h"

namespace farpipe {
namespace {

// A block of the left factor (kBlockRowCount x kBlockDepth words) stays in L2 while the panels of
// the right factor stream past it.
constexpr size_t kBlockRowCount = kMaxPanelProductRowCount;
constexpr size_t kBlockDepth = 512;

// All panels of a factor.
struct Panels {
  const uint32_t* data;
  size_t depth;

  const uint32_t* GetPanel(size_t column, size_t first_depth = 0) const {
    return data + column * depth + first_depth * kPanelWidth;
  }
};

// Rows of a left factor: in groups of `group_row_count`, `group_stride_bytes` apart.
struct LeftBlock {
  LeftWords words;
  size_t group_row_count = kBlockRowCount;
  size_t group_stride_bytes = 0;

  static LeftBlock ViewTransposedPanels(Panels panels) {
    return {LeftWords::ViewTransposedPanel(panels.data), kPanelWidth,
            panels.depth * kPanelWidth * kWordBytes};
  }
};

size_t ComputePanelWordCount(Precision precision, size_t row_count, size_t column_count) {
  return ComputeDepth(precision, row_count) * RoundUp(column_count, kPanelWidth);
}

Panels ViewPanels(const PackedMatrix& matrix) {
  return {matrix.GetPanel(0, 0), ComputeDepth(matrix.precision(), matrix.row_count())};
}

Buffer<uint32_t> PackOperand(Precision precision, const Operand& source, ThreadPool& pool) {
  FARPIPE_CHECK(precision == Precision::kBf16 || !source.is_bf16());
  const size_t depth = ComputeDepth(precision, source.GetRowCount());
  Buffer<uint32_t> words(
      ComputePanelWordCount(precision, source.GetRowCount(), source.GetColumnCount()));
  // Each task reads consecutive rows of the source's storage.
  if (source.is_transposed()) {
    pool.ParallelForRanges(source.GetColumnCount(), kPanelWidth, [&](size_t begin, size_t end) {
      PackPanels(precision, source.SliceColumns(begin, end - begin), words.data() + begin * depth,
                 0);
    });
  } else {
    pool.ParallelForRanges(source.GetRowCount(), kBlockRowCount, [&](size_t begin, size_t end) {
      PackPanels(precision, source.SliceRows(begin, end - begin),
                 words.data() + ComputeDepth(precision, begin) * kPanelWidth, depth * kPanelWidth);
    });
  }
  return words;
}

void MultiplyBlock(Precision precision, const LeftBlock& left, Panels right,
                   MatrixView<float> output, OutputMode mode) {
  // Equal chunks; a depth of 0 takes one, which initializes the output.
  const size_t chunk_count = std::max<size_t>(1, DivideRoundingUp(right.depth, kBlockDepth));
  const size_t chunk_depth = DivideRoundingUp(right.depth, chunk_count);
  for (size_t chunk = 0; chunk < chunk_count; ++chunk) {
    const size_t first = chunk * chunk_depth;
    for (size_t column = 0; column < output.column_count; column += kPanelWidth) {
      const uint32_t* next_panel = column + kPanelWidth < output.column_count
                                       ? right.GetPanel(column + kPanelWidth, first)
                                       : right.GetPanel(0, (chunk + 1) % chunk_count * chunk_depth);
      LeftWords words = left.words.Advance(0, first);
      for (size_t row = 0; row < output.row_count; row += left.group_row_count) {
        MultiplyPanel(
            precision,
            {words, right.GetPanel(column, first), std::min(chunk_depth, right.depth - first),
             output.SliceRows(row, left.group_row_count).SliceColumns(column, kPanelWidth),
             chunk > 0 || mode == OutputMode::kAccumulate, next_panel});
        words.data += left.group_stride_bytes;
      }
    }
  }
}

void MultiplyRows(Precision precision, const Operand& left, Panels right, MatrixView<float> output,
                  OutputMode mode) {
  if (left.is_transposed()) {
    ThreadPool inline_pool;
    const Buffer<uint32_t> words = PackOperand(precision, Transpose(left), inline_pool);
    MultiplyBlock(precision, LeftBlock::ViewTransposedPanels({words.data(), right.depth}), right,
                  output, mode);
  } else {
    Matrix<Bf16> scratch;
    MultiplyBlock(precision, {ConvertRowsToWords(precision, left, scratch)}, right, output, mode);
  }
}

void MultiplyPacked(Precision precision, const Operand& left, const PackedMatrix& right,
                    MatrixView<float> output, ThreadPool& pool, OutputMode mode) {
  FARPIPE_CHECK(right.precision() == precision && left.GetColumnCount() == right.row_count());
  FARPIPE_CHECK(output.row_count == left.GetRowCount());
  FARPIPE_CHECK(output.column_count == right.column_count());
  const Panels panels = ViewPanels(right);
  ForEachOutputBlock(output, pool, [&](size_t row, size_t column, MatrixView<float> block) {
    PrefetchNextBlock(left, output, row);
    MultiplyRows(precision, left.SliceRows(row, block.row_count),
                 {panels.GetPanel(column), panels.depth}, block, mode);
  });
}

}  // namespace

void ForEachOutputBlock(MatrixView<float> output, ThreadPool& pool,
                        FunctionRef<void(size_t, size_t, MatrixView<float>)> task) {
  if (output.row_count == 0 || output.column_count == 0) return;
  const size_t block_count = DivideRoundingUp(output.row_count, kBlockRowCount);
  const size_t split_count = DivideRoundingUp(pool.GetAvailableThreadCount(), block_count);
  const size_t width = RoundUp(DivideRoundingUp(output.column_count, split_count), kPanelWidth);
  pool.ParallelFor(block_count * DivideRoundingUp(output.column_count, width), [&](size_t index) {
    const size_t row = index % block_count * kBlockRowCount;
    const size_t column = index / block_count * width;
    task(row, column, output.SliceRows(row, kBlockRowCount).SliceColumns(column, width));
  });
}

void PrefetchNextBlock(const Operand& left, MatrixView<float> output, size_t first_row) {
  const size_t next_row = first_row + kBlockRowCount;
  if (next_row >= output.row_count) return;
  const auto push_rows = [&](auto rows) {
    if (rows.stride == rows.column_count)
      GetPrefetchQueue().Push(rows.SliceRows(next_row, kBlockRowCount));
  };
  if (!left.is_transposed())
    left.is_bf16() ? push_rows(left.GetStorage<Bf16>()) : push_rows(left.GetStorage<float>());
  push_rows(output);
}

PackedMatrix::PackedMatrix(const Operand& source, ThreadPool& pool, Precision precision)
    : precision_(precision),
      row_count_(source.GetRowCount()),
      column_count_(source.GetColumnCount()),
      words_(PackOperand(precision, source, pool)) {}

PackedMatrix::PackedMatrix(size_t row_count, size_t column_count)
    : row_count_(row_count),
      column_count_(column_count),
      words_(ComputePanelWordCount(Precision::kBf16, row_count, column_count)) {}

void PackedMatrix::PackRows(size_t first_row, const Operand& rows, size_t first_column) {
  FARPIPE_CHECK(CoversWholeUnits(first_row, rows.GetRowCount(), 2, row_count_));
  FARPIPE_CHECK(CoversWholeUnits(first_column, rows.GetColumnCount(), kPanelWidth, column_count_));
  PackPanels(precision_, rows, const_cast<uint32_t*>(GetPanel(first_row, first_column)),
             ViewPanels(*this).depth * kPanelWidth);
}

size_t PackedMatrix::ComputeSizeBytes(size_t row_count, size_t column_count) {
  return ComputePanelWordCount(Precision::kBf16, row_count, column_count) * kWordBytes;
}

void MultiplyBf16(const Operand& left, const Operand& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode) {
  MultiplyBf16(left, PackedMatrix(right, pool), output, pool, mode);
}

void MultiplyBf16(const Operand& left, const PackedMatrix& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode) {
  MultiplyPacked(Precision::kBf16, left, right, output, pool, mode);
}

void MultiplyTransposedRows(const PackedMatrix& left, const PackedMatrix& right, size_t first_row,
                            MatrixView<float> output) {
  FARPIPE_CHECK(left.precision() == Precision::kBf16 && right.precision() == Precision::kBf16);
  FARPIPE_CHECK(left.row_count() == right.row_count() && first_row % kPanelWidth == 0);
  FARPIPE_CHECK(first_row + output.row_count <= left.column_count());
  FARPIPE_CHECK(output.column_count == right.column_count());
  const Panels panels = ViewPanels(left);
  MultiplyBlock(Precision::kBf16,
                LeftBlock::ViewTransposedPanels({panels.GetPanel(first_row), panels.depth}),
                ViewPanels(right), output, OutputMode::kOverwrite);
}

void MultiplyFp32(const Operand& left, const Operand& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode) {
  MultiplyFp32(left, PackedMatrix(right, pool, Precision::kFp32), output, pool, mode);
}

void MultiplyFp32(const Operand& left, const PackedMatrix& right, MatrixView<float> output,
                  ThreadPool& pool, OutputMode mode) {
  FARPIPE_CHECK(!left.is_bf16());
  MultiplyPacked(Precision::kFp32, left, right, output, pool, mode);
}

}  // namespace farpipe
