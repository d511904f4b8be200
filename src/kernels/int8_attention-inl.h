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
#include "kernels/transpose-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// The head as a left factor of a product over features.
inline const RowBlock* GetRowBlocks(const QuantizedHead& head, size_t square) {
  return reinterpret_cast<const RowBlock*>(head.GetBlock(square, 0));
}

// Stores the words of kLaneCount columns of a right factor, and sums each column's bytes.
class ColumnWriter {
 public:
  HWY_INLINE ColumnWriter() : pair_sums_(hn::Zero(kPairTag)) {}

  // `words` holds bytes plus 128.
  HWY_INLINE void StoreWords(Uint32Vector words, size_t column, size_t depth, StripBlock& block) {
    words ^= hn::Set(kUint32Tag, kByteSignBits);
    hn::Store(words, kUint32Tag, &block.words[StripBlock::GetOffset(column, depth)]);
    pair_sums_ += decltype(pair_sums_){
        FARPIPE_INTRINSIC(maddubs_epi16)(hn::Set(kUint32Tag, 0x01010101).raw, words.raw)};
  }

  // `left_zero_byte` is what the left factors add to their values.
  HWY_INLINE void StoreOffsets(int left_zero_byte, int32_t* offsets) const {
    const auto factors = hn::Set(kPairTag, static_cast<int16_t>(-left_zero_byte));
    hn::Store(Int32Vector{FARPIPE_INTRINSIC(madd_epi16)(pair_sums_.raw, factors.raw)}, kInt32Tag,
              offsets);
  }

 private:
  static constexpr hn::ScalableTag<int16_t> kPairTag{};
  static_assert(kMaxInt8BlockSize / 2 * 128 <= 32768, "the sums must fit 16 bits");

  hn::Vec<hn::ScalableTag<int16_t>> pair_sums_;
};

// Calls visit(words, group, depth) with each word of the kLaneCount tokens from `token` of a
// square.
template <typename Visitor>
HWY_INLINE void ForEachTransposedVector(const QuantizedHead& head, size_t square, size_t token,
                                        const Visitor& visit) {
  for (size_t group = 0; group < head.GetGroupCount(); ++group) {
    const LeftWords rows = LeftWords::ViewRows(
        MatrixView<const uint32_t>{head.GetBlock(square, group), kSquareSize, kGroupDepth});
    FARPIPE_UNROLL
    for (size_t depth = 0; depth < kGroupDepth; depth += kBlockLaneCount) {
      const auto vectors = LoadTransposedWords(rows.Advance(token, depth));
      FARPIPE_UNROLL
      for (size_t i = 0; i < kBlockLaneCount; ++i) visit(vectors[i], group, depth + i);
    }
  }
}

// Packs one square of the head as a right factor of a product over features, one block per group.
// The first block has the offsets of all.
inline void PackTransposedSquare(const QuantizedHead& head, size_t square, RightBlock* blocks) {
  for (size_t token = 0; token < kSquareSize; token += kLaneCount) {
    ColumnWriter writer;
    ForEachTransposedVector(
        head, square, token,
        [&](Uint32Vector words, size_t group, size_t depth)
            FARPIPE_KERNEL_LAMBDA { writer.StoreWords(words, token, depth, blocks[group].block); });
    writer.StoreOffsets(128, &blocks->offsets[token]);
  }
}

// The tokens of word i: keys are 4 i to 4 i + 3, and queries are i, i + 16, i + 32 and i + 48. In
// both cases, a word's bytes then come from one lane of four vectors of scores.
enum class TokenKind { kKeys, kQueries };

// Transposes the 4 x 4 bytes of each lane.
HWY_INLINE void TransposeBytes(std::array<Uint32Vector, kWordBytes>& words) {
  const auto select = [](uint32_t mask, Uint32Vector set, Uint32Vector clear) HWY_ATTR {
    return (hn::Set(kUint32Tag, mask) & set) | hn::AndNot(hn::Set(kUint32Tag, mask), clear);
  };
  std::array<Uint32Vector, kWordBytes> pairs;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kWordBytes; i += 2) {
    pairs[i] = select(0x00ff00ff, words[i], hn::ShiftLeft<8>(words[i + 1]));
    pairs[i + 1] = select(0x00ff00ff, hn::ShiftRight<8>(words[i]), words[i + 1]);
  }
  FARPIPE_UNROLL
  for (size_t i = 0; i < 2; ++i) {
    words[i] = select(0x0000ffff, pairs[i], hn::ShiftLeft<16>(pairs[i + 2]));
    words[i + 2] = select(0x0000ffff, hn::ShiftRight<16>(pairs[i]), pairs[i + 2]);
  }
}

// Packs a right factor of a product over tokens. load_words(depth, i, lane) returns the words from
// `lane` of the token that becomes byte i of word `depth`.
template <typename LoadWords>
HWY_INLINE void PackTokenWords(const LoadWords& load_words, int left_zero_byte, RightBlock& right) {
  for (size_t lane = 0; lane < kGroupDepth; lane += kLaneCount) {
    // std::array would construct them without the target's attributes.
    ColumnWriter writers[kWordBytes];
    for (size_t depth = 0; depth < kGroupDepth; ++depth) {
      std::array<Uint32Vector, kWordBytes> words;
      FARPIPE_UNROLL
      for (size_t i = 0; i < kWordBytes; ++i) words[i] = load_words(depth, i, lane);
      TransposeBytes(words);
      FARPIPE_UNROLL
      for (size_t i = 0; i < kWordBytes; ++i) {
        writers[i].StoreWords(words[i], i * kGroupDepth + lane, depth, right.block);
      }
    }
    FARPIPE_UNROLL
    for (size_t i = 0; i < kWordBytes; ++i) {
      writers[i].StoreOffsets(left_zero_byte, &right.offsets[i * kGroupDepth + lane]);
    }
  }
}

// The same for one block of the head.
inline void PackTokenBlock(const QuantizedHead& head, size_t square, size_t group, TokenKind kind,
                           int left_zero_byte, RightBlock& right) {
  const size_t word_stride = kind == TokenKind::kKeys ? kWordBytes : 1;
  const size_t byte_stride = kind == TokenKind::kKeys ? 1 : kGroupDepth;
  const MatrixView<const uint32_t> rows{head.GetBlock(square, group), kSquareSize, kGroupDepth};
  PackTokenWords(
      [&](size_t depth, size_t i, size_t lane) FARPIPE_KERNEL_LAMBDA {
        return hn::Load(kUint32Tag, &rows(depth * word_stride + i * byte_stride, lane));
      },
      left_zero_byte, right);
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

template <typename T>
HWY_INLINE RowGroups LoadRowGroups(const T* source, size_t stride) {
  RowGroups groups;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kRotatedRowCount; ++i, source += stride) {
    // Keeps GCC from computing each vector's address in advance, and spilling it.
    asm("" : "+r"(source));
    groups[i] = LoadGroup(source);
  }
  return groups;
}

// Copies what exists of a RowGroups at `first_row` and `column`.
inline HWY_NOINLINE void PadRows(MatrixView<const Bf16> rows, size_t first_row, size_t column,
                                 Bf16* padded) {
  std::fill_n(padded, kRotatedRowCount * kGroupSize, Bf16{});
  if (first_row >= rows.row_count) return;
  CopyMatrix(rows.SliceRows(first_row, kRotatedRowCount).SliceColumns(column, kGroupSize),
             {padded, kRotatedRowCount, kGroupSize});
}

// Rotates the group from `column` of the rows from `first_row`. Rows past the end are zero.
HWY_INLINE RowGroups LoadRotatedRows(MatrixView<const Bf16> rows, size_t first_row, size_t column) {
  alignas(64) std::array<Bf16, kRotatedRowCount * kGroupSize> padded;
  const bool is_whole =
      first_row + kRotatedRowCount <= rows.row_count && column + kGroupSize <= rows.column_count;
  if (HWY_UNLIKELY(!is_whole)) PadRows(rows, first_row, column, padded.data());
  RowGroups groups = LoadRowGroups(is_whole ? &rows(first_row, column) : padded.data(),
                                   is_whole ? rows.stride : kGroupSize);
  FARPIPE_UNROLL
  for (Group& group : groups) MultiplyGroup(group);
  TransformGroups(groups);
  return groups;
}

// destination[row] = get_scale(row) * rotated[row] with the rotation undone, from `first_row` on.
// `rotated` is padded to whole squares and groups, and may be the destination.
template <typename T, typename GetScale>
HWY_INLINE void RotateRowsBack(MatrixView<const float> rotated, size_t first_row,
                               const GetScale& get_scale, MatrixView<T> destination) {
  alignas(64) std::array<T, kRotatedRowCount * kGroupSize> padded;
  for (size_t column = 0; column < destination.column_count; column += kGroupSize) {
    for (size_t first = first_row / kRotatedRowCount * kRotatedRowCount;
         first < destination.row_count; first += kRotatedRowCount) {
      RowGroups groups = LoadRowGroups(&rotated(first, column), rotated.stride);
      TransformGroups(groups);
      const bool is_whole = first >= first_row &&
                            first + kRotatedRowCount <= destination.row_count &&
                            column + kGroupSize <= destination.column_count;
      T* target = is_whole ? &destination(first, column) : padded.data();
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRotatedRowCount; ++i) {
        MultiplyGroup(groups[i]);
        const FloatVector scale = Broadcast(get_scale(first + i));
        FARPIPE_UNROLL
        for (FloatVector& values : groups[i]) values *= scale;
        asm("" : "+r"(target));  // As in LoadRowGroups.
        StoreGroup(groups[i], target);
        target += is_whole ? destination.stride : kGroupSize;
      }
      if (HWY_LIKELY(is_whole)) continue;
      const size_t skipped_count = std::max(first, first_row) - first;
      const MatrixView<T> rows =
          destination.SliceRows(first + skipped_count, kRotatedRowCount - skipped_count)
              .SliceColumns(column, kGroupSize);
      CopyMatrix<T>(
          {&padded[skipped_count * kGroupSize], rows.row_count, rows.column_count, kGroupSize},
          rows);
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
