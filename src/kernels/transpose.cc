#include "kernels/transpose.h"

#include <algorithm>
#include <cstring>

#define HWY_TARGET_INCLUDE "kernels/transpose.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/transpose-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

constexpr size_t kLineWordCount = 16;

// Transposes kLineWordCount words of kLaneCount rows. All loads precede the stores, because with
// strides that are powers of 2 the lines of both evict each other from L1.
HWY_INLINE void TransposeLines(const LeftWords& source, uint32_t* destination, size_t stride) {
  std::array<std::array<Uint32Vector, kBlockLaneCount>, kLineWordCount / kBlockLaneCount> vectors;
  FARPIPE_UNROLL
  for (size_t i = 0; i < vectors.size(); ++i) {
    vectors[i] = LoadTransposedWords(source.Advance(0, i * kBlockLaneCount));
  }
  FARPIPE_UNROLL
  for (size_t i = 0; i < kLineWordCount; ++i) {
    hn::StoreU(vectors[i / kBlockLaneCount][i % kBlockLaneCount], kUint32Tag,
               destination + i * stride);
  }
}

// Goes one cache line of each source row at a time.
void TransposeWords(LeftWords source, MatrixView<uint32_t> destination) {
  for (size_t first = 0; first < destination.row_count; first += kLineWordCount) {
    const size_t end = std::min(first + kLineWordCount, destination.row_count);
    for (size_t column = 0; column < destination.column_count; column += kLaneCount) {
      const size_t end_column = std::min(column + kLaneCount, destination.column_count);
      size_t row = first;
      if (end_column - column == kLaneCount && end - first == kLineWordCount) {
        TransposeLines(source.Advance(column, first), &destination(first, column),
                       destination.stride);
        continue;
      }
      for (; end_column - column == kLaneCount && row + kBlockLaneCount <= end;
           row += kBlockLaneCount) {
        const auto vectors = LoadTransposedWords(source.Advance(column, row));
        FARPIPE_UNROLL
        for (size_t i = 0; i < kBlockLaneCount; ++i) {
          hn::StoreU(vectors[i], kUint32Tag, &destination(row + i, column));
        }
      }
      for (; row < end; ++row) {
        for (size_t i = column; i < end_column; ++i) {
          std::memcpy(&destination(row, i), source.Advance(i, row).data, kWordBytes);
        }
      }
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void TransposeWords(const LeftWords& source, MatrixView<uint32_t> destination) {
  FARPIPE_DISPATCH(TransposeWords)(source, destination);
}

void TransposeMatrix(ConstMatrixView<float> source, MatrixView<float> destination) {
  TransposeWords(LeftWords::ViewRows(source),
                 {reinterpret_cast<uint32_t*>(destination.data), source.column_count,
                  source.row_count, destination.stride});
}

}  // namespace farpipe
#endif
