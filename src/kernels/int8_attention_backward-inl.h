// What the exact and the sampled backward pass of int8 attention share. Include after
// kernels/simd.h.

#if defined(FARPIPE_KERNELS_INT8_ATTENTION_BACKWARD_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_ATTENTION_BACKWARD_INL_H_
#undef FARPIPE_KERNELS_INT8_ATTENTION_BACKWARD_INL_H_
#else
#define FARPIPE_KERNELS_INT8_ATTENTION_BACKWARD_INL_H_
#endif

#include "kernels/int8_attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// The largest magnitude of each of kLaneCount rows. Each tile reduces its own rows, because one
// reduction of all lanes at the end would stall the next products.
class RowMaxima {
 public:
  // `rows` are the maxima by lane of the tile from `first_row` and column `lane`.
  HWY_INLINE void AddTile(const std::array<Int32Vector, kTileRowCount>& rows, size_t first_row,
                          size_t lane) {
    const auto interleave = [](Int32Vector even, Int32Vector odd) HWY_ATTR {
      return hn::Max(hn::InterleaveLower(kInt32Tag, even, odd),
                     hn::InterleaveUpper(kInt32Tag, even, odd));
    };
    Int32Vector maxima = interleave(interleave(rows[0], rows[2]), interleave(rows[1], rows[3]));
    int32_t* const tile = &tiles_[first_row / kTileRowCount * kLaneCount];
    if (kTileWidth < kSquareSize && lane > 0) maxima = hn::Max(maxima, hn::Load(kInt32Tag, tile));
    hn::Store(maxima, kInt32Tag, tile);
  }

  // Returns one lane per row.
  HWY_INLINE Int32Vector FindMaxima() const {
    const auto load_tile = [&](size_t index) HWY_ATTR {
      return hn::Load(kInt32Tag, &tiles_[index * kLaneCount]);
    };
#if HWY_TARGET == HWY_AVX2
    return hn::Max(hn::ConcatLowerLower(kInt32Tag, load_tile(1), load_tile(0)),
                   hn::ConcatUpperUpper(kInt32Tag, load_tile(1), load_tile(0)));
#else
    const auto merge_blocks = [](Int32Vector lower, Int32Vector upper) HWY_ATTR {
      return hn::Max(Int32Vector{_mm512_maskz_shuffle_i32x4(0xffff, lower.raw, upper.raw, 0x88)},
                     Int32Vector{_mm512_maskz_shuffle_i32x4(0xffff, lower.raw, upper.raw, 0xdd)});
    };
    return merge_blocks(merge_blocks(load_tile(0), load_tile(1)),
                        merge_blocks(load_tile(2), load_tile(3)));
#endif
  }

 private:
  // Lane i of each 128-bit block belongs to row i of a tile.
  alignas(64) std::array<int32_t, kLaneCount / kTileRowCount * kLaneCount> tiles_;
};

// Returns NaN if a scale is NaN.
inline float FindMaxScale(std::span<const float> scales) {
  Int32Vector maxima = hn::Zero(kInt32Tag);
  for (size_t i = 0; i < scales.size(); i += kLaneCount) {
    maxima = hn::Max(maxima, GetMagnitudeBits(LoadFloats(&scales[i])));
  }
  return std::bit_cast<float>(hn::GetLane(hn::MaxOfLanes(kInt32Tag, maxima)));
}

// The multiplier gives multiples of kDitherUnit that stay within 7 bits with their dither.
template <int kZeroByte>
HWY_INLINE Quantization ChooseDitheredQuantization(Int32Vector magnitude_bits) {
  // W and T hold products of scales, so their range reaches lower than that of the inputs.
  const Quantization quantization =
      ChooseQuantization(magnitude_bits, 126.9F - kZeroByte, /*min_magnitude=*/0x1p-118F);
  return {quantization.scale, quantization.multiplier * Broadcast(kDitherUnit)};
}

// Of one group of a QuantizedHead's token.
HWY_INLINE Group LoadIntegers(const uint32_t* words) {
  Group integers;
  FARPIPE_UNROLL
  for (size_t v = 0; v < kGroupVectorCount; ++v) {
    const Uint32Vector bytes =
        hn::ShiftRightSame(hn::LoadU(kUint32Tag, words + v % kWordVectorCount * kLaneCount),
                           static_cast<int>(8 * (v / kWordVectorCount))) &
        hn::Set(kUint32Tag, 0xff);
    integers[v] = hn::ConvertTo(kFloatTag, hn::BitCast(kInt32Tag, bytes)) - Broadcast(128);
  }
  return integers;
}

// means[row] = output[row] . int(output gradient)[row], the weighted mean of the integer products
// dO V^T, for one square. With the quantized dO, each query's score gradients still add up to zero.
inline void ComputeMeanWeightGradients(MatrixView<const Bf16> output, const RowBlock* gradients,
                                       float* means) {
  for (size_t first = 0; first < kSquareSize; first += kRotatedRowCount) {
    LaneSum
        sums[kRotatedRowCount];  // std::array would construct them without the target's attributes.
    for (size_t column = 0; column < output.column_count; column += kGroupSize) {
      const RowGroups groups = LoadRotatedRows(output, first, column);
      FARPIPE_UNROLL
      for (size_t i = 0; i < kRotatedRowCount; ++i) {
        const Group integers =
            LoadIntegers(&gradients[column / kGroupSize].words[RowBlock::GetOffset(first + i)]);
        FARPIPE_UNROLL
        for (size_t v = 0; v < kGroupVectorCount; ++v)
          sums[i].AddProduct(groups[i][v], integers[v]);
      }
    }
    FARPIPE_UNROLL
    for (size_t i = 0; i < kRotatedRowCount; ++i) means[first + i] = sums[i].ComputeTotal();
  }
}

// Rounds a square of signed values per row and per column in one pass, which loads each value and
// its dither once. `column_maxima` holds the bits of magnitudes.
inline HWY_NOINLINE void QuantizeRowsAndColumns(const float* square, const float* dither,
                                                const float* row_multipliers,
                                                const int32_t* column_maxima, RowBlock& row_block,
                                                ScaledBlock<StripBlock>& column_factor) {
  for (size_t lane = 0; lane < kGroupDepth; lane += kLaneCount) {
    std::array<FloatVector, kWordBytes> column_multipliers;
    FARPIPE_UNROLL
    for (size_t j = 0; j < kWordBytes; ++j) {
      const size_t column = lane + j * kGroupDepth;
      const Quantization quantization =
          ChooseDitheredQuantization<kSignedZeroByte>(hn::Load(kInt32Tag, &column_maxima[column]));
      StoreFloats(quantization.scale, &column_factor.scales[column]);
      column_multipliers[j] = quantization.multiplier;
    }
    for (size_t depth = 0; depth < kGroupDepth; ++depth) {
      std::array<Uint32Vector, kWordBytes> column_words;
      FARPIPE_UNROLL
      for (size_t i = 0; i < kWordBytes; ++i) {
        const size_t row = depth * kWordBytes + i;
        const FloatVector row_multiplier = Broadcast(row_multipliers[row]);
        Uint32Vector row_words = hn::Zero(kUint32Tag);
        FARPIPE_UNROLL
        for (size_t j = 0; j < kWordBytes; ++j) {
          const size_t column = lane + j * kGroupDepth;
          const FloatVector values = LoadFloats(&square[row * kSquareSize + column]);
          FloatVector offsets = LoadFloats(dither + row + column);
          asm("" : "+v"(offsets.raw));  // Keeps GCC from repeating the unaligned load.
          InsertBytes<kDitheredByte>(hn::MulAdd(values, row_multiplier, offsets), j, row_words);
          InsertBytes<kDitheredByte>(hn::MulAdd(values, column_multipliers[j], offsets), i,
                                     column_words[j]);
        }
        row_block.Store(row_words, row, lane);
      }
      FARPIPE_UNROLL
      for (size_t j = 0; j < kWordBytes; ++j) {
        column_factor.block.Store(column_words[j], lane + j * kGroupDepth, depth);
      }
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
