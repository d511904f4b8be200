// For kernels/sampled_int8_attention.cc. Include after kernels/simd.h.

#if defined(FARPIPE_KERNELS_INT8_CENTERED_KEYS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_CENTERED_KEYS_INL_H_
#undef FARPIPE_KERNELS_INT8_CENTERED_KEYS_INL_H_
#else
#define FARPIPE_KERNELS_INT8_CENTERED_KEYS_INL_H_
#endif

#include "kernels/int8_attention_backward-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// The keys minus their mean, as the right factor of the queries' gradients.
class CenteredKeys {
 public:
  CenteredKeys(const QuantizedHead& keys, size_t length) : keys_(keys), length_(length) {
    constexpr size_t kTokenStride = 8;  // Any vector would leave the expectation unchanged.
    const auto count = static_cast<float>(DivideRoundingUp(length, kTokenStride));
    for (size_t group = 0; group < keys.GetGroupCount(); ++group) {
      Group sums;
      sums.fill(hn::Zero(kFloatTag));
      for (size_t end = length; end > 0; end -= std::min(end, kTokenStride)) {
        const Group integers = LoadIntegers(keys.GetWords(end - 1, group));
        const FloatVector scale = Broadcast(keys.scales()[end - 1] / count);
        FARPIPE_UNROLL
        for (size_t v = 0; v < kGroupVectorCount; ++v) {
          sums[v] = hn::MulAdd(integers[v], scale, sums[v]);
        }
      }
      StoreGroup(sums, &means_[group * kGroupSize]);
    }
  }

  // Returns the scale of `right`. `scratch` has room for a square.
  float PackBlock(size_t square, size_t group, float* scratch, RightBlock& right) const {
    const Group means = LoadGroup(&means_[group * kGroupSize]);
    const size_t key_count = std::min(kSquareSize, length_ - square * kSquareSize);
    Int32Vector maxima = hn::Zero(kInt32Tag);
    for (size_t row = 0; row < key_count; ++row) {
      const size_t key = square * kSquareSize + row;
      Group values = LoadIntegers(keys_.GetWords(key, group));
      FARPIPE_UNROLL
      for (size_t v = 0; v < kGroupVectorCount; ++v) {
        values[v] = hn::MulSub(values[v], Broadcast(keys_.scales()[key]), means[v]);
        maxima = hn::Max(maxima, GetMagnitudeBits(values[v]));
      }
      StoreGroup(values, scratch + row * kGroupSize);
    }
    std::fill(scratch + key_count * kGroupSize, scratch + kSquareSize * kGroupSize, 0.0F);
    const Quantization quantization = ChooseQuantization(hn::MaxOfLanes(kInt32Tag, maxima));
    for (size_t column = 0; column < kGroupSize; column += kLaneCount) {
      ColumnWriter writer;
      for (size_t depth = 0; depth < kGroupDepth; ++depth) {
        writer.StoreWords(
            QuantizeWords(scratch + depth * kGroupSize + column, kGroupDepth * kGroupSize,
                          quantization.multiplier, kLeftByteBias),
            column, depth, right.block);
      }
      writer.StoreOffsets(kSignedZeroByte, &right.offsets[column]);
    }
    return hn::GetLane(quantization.scale);
  }

 private:
  const QuantizedHead& keys_;
  const size_t length_;
  Buffer<float> means_{keys_.GetGroupCount() * kGroupSize};
};

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
