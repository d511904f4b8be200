// The operands of the int8 attention kernels. Include after kernels/simd.h.
//
// As in kernels/attention-inl.h, scores have one key per row and one query per lane.

#if defined(FARPIPE_KERNELS_INT8_ATTENTION_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_ATTENTION_INL_H_
#undef FARPIPE_KERNELS_INT8_ATTENTION_INL_H_
#else
#define FARPIPE_KERNELS_INT8_ATTENTION_INL_H_
#endif

#include <algorithm>

#include "kernels/int8_attention.h"
#include "kernels/int8_attention_tile-inl.h"
#include "kernels/prefetch.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// The head as a left factor of a product over features.
inline const RowBlock* GetRowBlocks(const QuantizedHead& head, size_t square) {
  return reinterpret_cast<const RowBlock*>(head.GetBlock(square, 0));
}

// `panel` is kGroupDepth x kPanelWidth words of bytes plus 128. `left_zero_byte` is what the left
// factors add to their values. Adds to the offsets of `total`.
inline void StorePanel(const uint32_t* panel, int left_zero_byte, StripBlock& block,
                       RightBlock& total) {
  const hn::ScalableTag<int16_t> pair_tag;
  const auto ones = hn::Set(kUint32Tag, 0x01010101).raw;
  const auto factors = hn::Set(pair_tag, static_cast<int16_t>(-left_zero_byte)).raw;
  for (size_t column = 0; column < kPanelWidth; column += kLaneCount) {
    auto sums = hn::Zero(pair_tag);
    FARPIPE_UNROLL
    for (size_t depth = 0; depth < kGroupDepth; ++depth) {
      const Uint32Vector words = hn::Load(kUint32Tag, panel + depth * kPanelWidth + column) ^
                                 hn::Set(kUint32Tag, kByteSignBits);
      hn::Store(words, kUint32Tag, &block.words[StripBlock::GetOffset(column, depth)]);
      sums += decltype(sums){FARPIPE_INTRINSIC(maddubs_epi16)(ones, words.raw)};
    }
    int32_t* const offsets = &total.offsets[column];
    hn::Store(hn::Load(kInt32Tag, offsets) +
                  Int32Vector{FARPIPE_INTRINSIC(madd_epi16)(sums.raw, factors)},
              kInt32Tag, offsets);
  }
}

// Packs one square of the head as a right factor of a product over features, one block per group.
// The first block has the offsets of all.
inline void PackTransposedSquare(const QuantizedHead& head, size_t square, RightBlock* blocks) {
  blocks->offsets = {};
  for (size_t group = 0; group < head.GetGroupCount(); ++group) {
    alignas(64) std::array<uint32_t, kGroupDepth * kPanelWidth> panel;
    const MatrixView<const float> words{
        reinterpret_cast<const float*>(head.GetBlock(square, group)), kSquareSize, kGroupDepth};
    farpipe::PackPanels(Precision::kFp32, Transpose(words), panel.data(), 0);
    StorePanel(panel.data(), 128, blocks[group].block, *blocks);
  }
}

// The tokens of word i: keys are 4 i to 4 i + 3, and queries are i, i + 16, i + 32 and i + 48. In
// both cases, a word's bytes then come from one lane of four vectors of scores.
enum class TokenKind { kKeys, kQueries };

// Writes kGroupDepth x kPanelWidth words whose inner dimension is the tokens.
inline void TransposeBytes(MatrixView<const uint32_t> rows, TokenKind kind, uint32_t* panel) {
  const size_t word_stride = kind == TokenKind::kKeys ? kWordBytes : 1;
  const size_t byte_stride = kind == TokenKind::kKeys ? 1 : kGroupDepth;
  const Uint32Vector even_bytes = hn::Set(kUint32Tag, 0x00ff00ff);
  const Uint32Vector lower_half = hn::Set(kUint32Tag, 0x0000ffff);
  const auto select = [](Uint32Vector mask, Uint32Vector set, Uint32Vector clear)
                          HWY_ATTR { return (mask & set) | hn::AndNot(mask, clear); };
  for (size_t depth = 0; depth < kGroupDepth; ++depth) {
    for (size_t lane = 0; lane < kGroupDepth; lane += kLaneCount) {
      std::array<Uint32Vector, kWordBytes> pairs;
      FARPIPE_UNROLL
      for (size_t i = 0; i < kWordBytes; i += 2) {
        const size_t token = depth * word_stride + i * byte_stride;
        const Uint32Vector first = hn::LoadU(kUint32Tag, &rows(token, lane));
        const Uint32Vector second = hn::LoadU(kUint32Tag, &rows(token + byte_stride, lane));
        pairs[i] = select(even_bytes, first, hn::ShiftLeft<8>(second));
        pairs[i + 1] = select(even_bytes, hn::ShiftRight<8>(first), second);
      }
      const auto store = [&](size_t byte, Uint32Vector words) HWY_ATTR {
        hn::StoreU(words, kUint32Tag, panel + depth * kPanelWidth + byte * kGroupDepth + lane);
      };
      FARPIPE_UNROLL
      for (size_t i = 0; i < 2; ++i) {
        store(i, select(lower_half, pairs[i], hn::ShiftLeft<16>(pairs[i + 2])));
        store(i + 2, select(lower_half, hn::ShiftRight<16>(pairs[i]), pairs[i + 2]));
      }
    }
  }
}

// Packs one block of the head as a right factor of a product over tokens.
inline void PackTokenBlock(const QuantizedHead& head, size_t square, size_t group, TokenKind kind,
                           int left_zero_byte, RightBlock& right) {
  alignas(64) std::array<uint32_t, kGroupDepth * kPanelWidth> panel;
  TransposeBytes({head.GetBlock(square, group), kSquareSize, kGroupDepth}, kind, panel.data());
  right.offsets = {};
  StorePanel(panel.data(), left_zero_byte, right.block, right);
}

// Returns all blocks of keys or values: [group][square].
inline Matrix<RightBlock> PackKeyBlocks(const QuantizedHead& head, int left_zero_byte) {
  Matrix<RightBlock> blocks(head.GetGroupCount(), head.GetSquareCount());
  for (size_t group = 0; group < blocks.row_count(); ++group) {
    for (size_t square = 0; square < blocks.column_count(); ++square) {
      PackTokenBlock(head, square, group, TokenKind::kKeys, left_zero_byte, blocks(group, square));
    }
  }
  return blocks;
}

// MultiplyTokens for every group of features. `right` is [group][square] from `first_square`.
template <typename Block>
void MultiplyGroups(std::span<const ScaledBlock<Block>> left, const Matrix<RightBlock>& right,
                    size_t first_square, size_t first_row, MatrixView<float> output,
                    bool accumulate) {
  for (size_t group = 0; group < right.row_count(); ++group) {
    MultiplyTokens(left, &right(group, first_square), first_row,
                   output.SliceColumns(group * kGroupSize, kGroupSize), accumulate);
  }
}

// The rows that are rotated together, as many as the registers hold.
inline constexpr size_t kRotatedRowCount = HWY_TARGET == HWY_AVX2 ? 1 : 4;
using RowGroups = std::array<Group, kRotatedRowCount>;

// Rotates the group from `column` of the rows from `first_row`. Rows past the end are zero.
HWY_INLINE RowGroups LoadRotatedRows(MatrixView<const Bf16> rows, size_t first_row, size_t column) {
  alignas(64) std::array<Bf16, kRotatedRowCount * kGroupSize> padded;
  if (HWY_UNLIKELY(first_row + kRotatedRowCount > rows.row_count ||
                   column + kGroupSize > rows.column_count)) {
    padded = {};
    if (first_row < rows.row_count) {
      CopyMatrix(rows.SliceRows(first_row, kRotatedRowCount).SliceColumns(column, kGroupSize),
                 {padded.data(), kRotatedRowCount, kGroupSize});
    }
    rows = {padded.data(), kRotatedRowCount, kGroupSize};
    first_row = column = 0;
  }
  RowGroups groups;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kRotatedRowCount; ++i) {
    groups[i] = LoadGroup(&rows(first_row + i, column));
    MultiplyGroup(groups[i]);
  }
  TransformGroups(groups);
  return groups;
}

// destination[row] = get_scale(row) * rotated[row] with the rotation undone, from `first_row` on.
// `rotated` is padded to whole squares and groups, and may be the destination.
template <typename T, typename GetScale>
HWY_INLINE void RotateRowsBack(MatrixView<const float> rotated, size_t first_row,
                               const GetScale& get_scale, MatrixView<T> destination) {
  for (size_t first = first_row / kRotatedRowCount * kRotatedRowCount;
       first < destination.row_count; first += kRotatedRowCount) {
    for (size_t column = 0; column < destination.column_count; column += kGroupSize) {
      RowGroups groups;
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRotatedRowCount; ++i)
        groups[i] = LoadGroup(&rotated(first + i, column));
      TransformGroups(groups);
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRotatedRowCount; ++i) {
        const size_t row = first + i;
        if (row < first_row || row >= destination.row_count) continue;
        MultiplyGroup(groups[i]);
        const FloatVector scale = Broadcast(get_scale(row));
        FARPIPE_UNROLL
        for (FloatVector& values : groups[i]) values *= scale;
        StoreGroup(groups[i], &destination(row, column), destination.column_count - column);
      }
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
