// What the forward and backward attention kernels share. Include after kernels/simd.h.
//
// Scores are computed transposed, with one key per row and one query per lane. Softmax statistics
// are then per lane, which needs no horizontal operation and cannot depend on the vector length.

#if defined(FARPIPE_KERNELS_ATTENTION_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_ATTENTION_INL_H_
#undef FARPIPE_KERNELS_ATTENTION_INL_H_
#else
#define FARPIPE_KERNELS_ATTENTION_INL_H_
#endif

#include <algorithm>
#include <limits>

#include "kernels/gemm.h"
#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// 4 rows leave half of the AVX-512 registers to the softmax.
inline constexpr size_t kTileKeyCount = 4;
using ScoreTile = Tile<kTileKeyCount, kTileVectorCount>;

// Storage for a contiguous copy of `head`, padded with zero rows to whole tiles.
inline Matrix<Bf16> CreateKeyRows(MatrixView<const Bf16> head) {
  Matrix<Bf16> rows(RoundUp(head.row_count, kTileKeyCount), head.column_count);
  std::ranges::fill(rows.span().subspan(head.row_count * head.column_count), Bf16{});
  return rows;
}

inline PackedMatrix PackOnThisThread(const Operand& source) {
  PackedMatrix packed(source.GetRowCount(), source.GetColumnCount());
  packed.PackRows(0, source);
  return packed;
}

// A finished tile waits here, so that its softmax can run between the next tile's multiplications.
// The softmax alone is bound by latency and would leave the multipliers half idle.
class StoredTile {
 public:
  HWY_INLINE void Store(const ScoreTile& tile) {
    FARPIPE_UNROLL
    for (size_t row = 0; row < kTileKeyCount; ++row) {
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        StoreFloats(tile[row][v], &values_[row * kTileWidth + v * kLaneCount]);
      }
    }
  }

  HWY_INLINE FloatVector Load(size_t row, size_t v) const {
    return LoadFloats(&values_[row * kTileWidth + v * kLaneCount]);
  }

 private:
  alignas(64) std::array<float, kTileKeyCount * kTileWidth> values_;
};

// tile[i][lane] = keys[first_key + i] . transposed_queries[:, first_column + lane]
// The product has kPartCount parts, and `interleave(part)` is called before each.
template <size_t kPartCount, typename Interleave>
HWY_INLINE void MultiplyKeyTile(const Matrix<Bf16>& keys, size_t first_key,
                                const PackedMatrix& transposed_queries, size_t first_column,
                                ScoreTile& tile, const Interleave& interleave) {
  const size_t depth = keys.column_count() / 2;
  const size_t lane = first_column % kPanelWidth;
  const uint32_t* const panel = transposed_queries.GetPanel(0, first_column - lane) + lane;
  const uint32_t* right = panel;
  LeftWords left = LeftWords::ViewRows(keys.view()).Advance(first_key, 0);
  ClearTile(tile);
  FARPIPE_UNROLL
  for (size_t part = 0; part < kPartCount; ++part) {
    interleave(part);
    const uint32_t* const end = panel + depth * (part + 1) / kPartCount * kPanelWidth;
#pragma GCC unroll 2
    for (; right != end; right += kPanelWidth) {
      AccumulateWord<Precision::kBf16>(left, right, tile);
      left.data += kWordBytes;
    }
  }
}

// Sets the scores to -infinity where the key is after the query.
HWY_INLINE void MaskLaterKeys(size_t first_key, size_t first_query, ScoreTile& tile) {
  if (HWY_LIKELY(first_key + kTileKeyCount <= first_query)) return;
  const auto offset = static_cast<int32_t>(first_key - first_query);
  FARPIPE_UNROLL
  for (size_t row = 0; row < kTileKeyCount; ++row) {
    FARPIPE_UNROLL
    for (size_t v = 0; v < kTileVectorCount; ++v) {
      const auto key_lane = hn::Set(kInt32Tag, offset + static_cast<int32_t>(row - v * kLaneCount));
      tile[row][v] =
          hn::IfThenElse(hn::RebindMask(kFloatTag, hn::Iota(kInt32Tag, 0) < key_lane),
                         Broadcast(-std::numeric_limits<float>::infinity()), tile[row][v]);
    }
  }
}

// products[row] = left[row] . right[row]
inline void ComputeRowProducts(MatrixView<const Bf16> left, MatrixView<const Bf16> right,
                               std::span<float> products) {
  for (size_t row = 0; row < left.row_count; ++row) {
    LaneSum sum;
    for (size_t i = 0; i < left.column_count; i += kLaneCount) {
      const size_t count = left.column_count - i;
      sum.AddProduct(LoadFloats(&left(row, i), count), LoadFloats(&right(row, i), count));
    }
    products[row] = sum.ComputeTotal();
  }
}

// output (+)= left * right[first_row : first_row + row_count]
inline void MultiplyByRows(LeftWords left, const PackedMatrix& right, size_t first_row,
                           size_t row_count, MatrixView<float> output, bool accumulate) {
  for (size_t column = 0; column < output.column_count; column += kPanelWidth) {
    farpipe::MultiplyPanel(
        Precision::kBf16,
        {left, right.GetPanel(first_row, column), ComputeDepth(Precision::kBf16, row_count),
         output.SliceColumns(column, kPanelWidth), accumulate});
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
