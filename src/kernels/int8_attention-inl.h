// What the forward and backward int8 attention kernels share. Include after kernels/simd.h.
//
// As in kernels/attention-inl.h, scores have one key per row and one query per lane.

#if defined(FARPIPE_KERNELS_INT8_ATTENTION_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_ATTENTION_INL_H_
#undef FARPIPE_KERNELS_INT8_ATTENTION_INL_H_
#else
#define FARPIPE_KERNELS_INT8_ATTENTION_INL_H_
#endif

#include <algorithm>
#include <limits>

#include "kernels/int8-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

inline constexpr size_t kSquareSize = kGroupSize;
static_assert(kSquareSize == kPanelWidth);
// The squares of one call of the microkernel, whose operands then stay in L1.
inline constexpr size_t kSquaresPerProduct = 4;

struct alignas(64) Square {
  std::array<float, kSquareSize * kSquareSize> values;

  float* GetRow(size_t key) { return &values[key * kSquareSize]; }
  MatrixView<float> view() { return {values.data(), kSquareSize, kSquareSize}; }
};

// The rows of a head as a left factor, padded with zero rows to whole squares.
class QuantizedHead {
 public:
  explicit QuantizedHead(MatrixView<const Bf16> rows)
      : words_(RoundUp(rows.row_count, kSquareSize), ComputeInt8Depth(rows.column_count)),
        scales_(words_.row_count()) {
    farpipe::QuantizeRows(rows, nullptr, words_.view(), scales_.data());
    std::ranges::fill(words_.span().subspan(rows.row_count * GetDepth()), kByteSignBits);
    std::ranges::fill(scales_.span().subspan(rows.row_count), 0x1p-60F);
  }

  size_t GetDepth() const { return words_.column_count(); }
  MatrixView<const uint32_t> words() const { return words_.view(); }
  std::span<const float> scales() const { return scales_.span(); }

 private:
  Matrix<uint32_t> words_;
  Buffer<float> scales_;
};

// The transpose of kSquareSize rows of a head, as a right factor.
class TransposedRows {
 public:
  TransposedRows(const QuantizedHead& head, size_t first_token)
      : scales_(&head.scales()[first_token]), panel_(head.GetDepth(), kPanelWidth) {
    const MatrixView<const float> words{
        reinterpret_cast<const float*>(head.words().GetRow(first_token)), kSquareSize,
        head.GetDepth()};
    farpipe::PackPanels(Precision::kFp32, Transpose(words), panel_.span().data(), 0);
    for (uint32_t& word : panel_.span()) word ^= kByteSignBits;
    farpipe::ComputeColumnOffsets(panel_.span().data(), head.GetDepth(), offsets_.data());
  }

  // square[key][query] = key_scales[key] * query_scales[query] * the integer product
  void MultiplyByKeys(const QuantizedHead& keys, size_t first_key, const float* key_scales,
                      const float* query_scales, Square& square) const {
    farpipe::MultiplyInt8Panel({LeftWords::ViewRows(keys.words()).Advance(first_key, 0),
                                panel_.span().data(), keys.GetDepth(), keys.GetDepth(), key_scales,
                                0, query_scales, offsets_.data(), square.view(), false});
  }

  // Scores of keys after the query are -infinity.
  void ComputeScores(const QuantizedHead& keys, size_t first_key, bool is_diagonal,
                     Square& scores) const {
    MultiplyByKeys(keys, first_key, &keys.scales()[first_key], scales_, scores);
    for (size_t key = 1; is_diagonal && key < kSquareSize; ++key) {
      std::fill_n(scores.GetRow(key), key, -std::numeric_limits<float>::infinity());
    }
  }

 private:
  const float* scales_;
  Matrix<uint32_t> panel_;
  alignas(64) std::array<int32_t, kPanelWidth> offsets_;
};

// The integers of a head as a right factor whose inner dimension is the tokens.
class TokenPanels {
 public:
  // `has_offsets` is for left factors that store their values plus 128.
  TokenPanels(const QuantizedHead& head, bool has_offsets)
      : square_count_(head.words().row_count / kSquareSize),
        words_(head.GetDepth() / kGroupDepth * square_count_, kGroupDepth * kPanelWidth),
        offsets_(has_offsets ? words_.row_count() : 0, kPanelWidth) {
    for (size_t index = 0; index < words_.row_count(); ++index) {
      PackSquare(head.words()
                     .SliceRows(index % square_count_ * kSquareSize, kSquareSize)
                     .SliceColumns(index / square_count_ * kGroupDepth, kGroupDepth),
                 &words_(index, 0));
      if (has_offsets) {
        farpipe::ComputeColumnOffsets(&words_(index, 0), kGroupDepth, &offsets_(index, 0));
      }
    }
  }

  // output (+)= left * the rows of `square_count` squares from `first_token`. `row_scales` is
  // [square][kSquareSize], and `output` has a whole number of groups of columns.
  void MultiplyFromLeft(LeftWords left, const float* row_scales, size_t first_token,
                        size_t square_count, MatrixView<float> output, bool accumulate) const {
    for (size_t column = 0; column < output.column_count; column += kPanelWidth) {
      const size_t index = column / kPanelWidth * square_count_ + first_token / kSquareSize;
      farpipe::MultiplyInt8Panel({left, &words_(index, 0), square_count * kGroupDepth, kGroupDepth,
                                  row_scales, kSquareSize, nullptr,
                                  offsets_.row_count() != 0 ? &offsets_(index, 0) : nullptr,
                                  output.SliceColumns(column, kPanelWidth), accumulate});
    }
  }

 private:
  // Transposes the bytes of the words of tokens i, i + 16, i + 32 and i + 48.
  static void PackSquare(MatrixView<const uint32_t> rows, uint32_t* panel) {
    const Uint32Vector even_bytes = hn::Set(kUint32Tag, 0x00ff00ff);
    const Uint32Vector lower_half = hn::Set(kUint32Tag, 0x0000ffff);
    const auto select = [](Uint32Vector mask, Uint32Vector set, Uint32Vector clear)
                            HWY_ATTR { return (mask & set) | hn::AndNot(mask, clear); };
    for (size_t depth = 0; depth < kGroupDepth; ++depth) {
      for (size_t lane = 0; lane < kGroupDepth; lane += kLaneCount) {
        std::array<Uint32Vector, kWordBytes> pairs;
        FARPIPE_UNROLL
        for (size_t i = 0; i < kWordBytes; i += 2) {
          const Uint32Vector first = hn::LoadU(kUint32Tag, &rows(depth + i * kGroupDepth, lane));
          const Uint32Vector second =
              hn::LoadU(kUint32Tag, &rows(depth + (i + 1) * kGroupDepth, lane));
          pairs[i] = select(even_bytes, first, hn::ShiftLeft<8>(second));
          pairs[i + 1] = select(even_bytes, hn::ShiftRight<8>(first), second);
        }
        const auto store = [&](size_t byte, Uint32Vector words) HWY_ATTR {
          hn::StoreU(words ^ hn::Set(kUint32Tag, kByteSignBits), kUint32Tag,
                     panel + depth * kPanelWidth + byte * kGroupDepth + lane);
        };
        FARPIPE_UNROLL
        for (size_t i = 0; i < 2; ++i) {
          store(i, select(lower_half, pairs[i], hn::ShiftLeft<16>(pairs[i + 2])));
          store(i + 2, select(lower_half, hn::ShiftRight<16>(pairs[i]), pairs[i + 2]));
        }
      }
    }
  }

  size_t square_count_;
  // One row per group of features and square of tokens.
  Matrix<uint32_t> words_;
  Matrix<int32_t> offsets_;
};

// The fp32 bits of 2^x are about x * kExponentUnit + kExponentBias.
inline constexpr float kExponentUnit = 0x1p23F;
inline constexpr float kExponentBias = 127 * kExponentUnit;

// Returns 2^x, with a relative error below 0.18%, for bits = x * kExponentUnit + kExponentBias.
// Returns 0 for x <= -127 and for NaN.
HWY_INLINE FloatVector ComputeExp2FromBits(FloatVector bits) {
  // The conversion gives INT_MIN for every value that is out of range.
  const Int32Vector integer =
      hn::Max(Int32Vector{FARPIPE_INTRINSIC(cvttps_epi32)(bits.raw)}, hn::Zero(kInt32Tag));
  const FloatVector mantissa = hn::BitCast(
      kFloatTag, hn::OrAnd(hn::Set(kInt32Tag, 0x3f800000), integer, hn::Set(kInt32Tag, 0x7fffff)));
  FloatVector power = hn::MulAdd(Broadcast(0.3371894F), mantissa, Broadcast(-0.0167425F));
  power = hn::MulAdd(power, mantissa, Broadcast(0.6812778F));
  return power * hn::BitCast(kFloatTag, integer & hn::Set(kInt32Tag, 0x7f800000));
}

// Undoes the rotation of a row, whose size is a whole number of groups, and multiplies by `scale`.
template <typename T>
HWY_INLINE void RotateRowBack(const float* rotated, float scale, std::span<T> destination) {
  for (size_t i = 0; i < destination.size(); i += kGroupSize) {
    Group group = LoadGroup(rotated + i);
    TransformGroup(group);
    MultiplyGroup(group);
    FARPIPE_UNROLL
    for (FloatVector& values : group) values *= Broadcast(scale);
    StoreGroup(group, &destination[i], destination.size() - i);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
