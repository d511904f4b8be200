// Vector helpers whose results are the same on every instruction set. Included by kernels/simd.h.

#if defined(FARPIPE_KERNELS_VECTOR_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_VECTOR_INL_H_
#undef FARPIPE_KERNELS_VECTOR_INL_H_
#else
#define FARPIPE_KERNELS_VECTOR_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numbers>

#include "kernels/bf16.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::ScalableTag<float> kFloatTag;
inline constexpr hn::ScalableTag<uint32_t> kUint32Tag;
inline constexpr hn::ScalableTag<int32_t> kInt32Tag;
inline constexpr hn::Rebind<uint16_t, hn::ScalableTag<float>> kBf16Tag;
inline constexpr size_t kLaneCount = HWY_MAX_BYTES / sizeof(float);
using FloatVector = hn::Vec<hn::ScalableTag<float>>;
using Uint32Vector = hn::Vec<hn::ScalableTag<uint32_t>>;

HWY_INLINE FloatVector Broadcast(float value) { return hn::Set(kFloatTag, value); }

// RoundToBf16 of each lane, in the upper 16 bits. The lower 16 bits are unspecified.
HWY_INLINE Uint32Vector RoundToUpperBf16(FloatVector values) {
  const Uint32Vector bits = hn::BitCast(kUint32Tag, values);
  const Uint32Vector odd = hn::ShiftRight<16>(bits) & hn::Set(kUint32Tag, 1);
  const Uint32Vector rounded = bits + hn::Set(kUint32Tag, 0x7fff) + odd;
  const auto subnormal = (bits & hn::Set(kUint32Tag, 0x7f800000)) == hn::Zero(kUint32Tag);
  return hn::IfThenElse(hn::RebindMask(kUint32Tag, hn::IsNaN(values)),
                        bits | hn::Set(kUint32Tag, 0x400000),
                        hn::IfThenElse(subnormal, bits & hn::Set(kUint32Tag, 0x80000000), rounded));
}

HWY_INLINE FloatVector LoadFloats(const float* source) { return hn::LoadU(kFloatTag, source); }
HWY_INLINE FloatVector LoadFloats(const Bf16* source) {
  const auto bits = hn::LoadU(kBf16Tag, reinterpret_cast<const uint16_t*>(source));
  return hn::BitCast(kFloatTag, hn::ShiftLeft<16>(hn::PromoteTo(kUint32Tag, bits)));
}

HWY_INLINE void StoreFloats(FloatVector values, float* destination) {
  hn::StoreU(values, kFloatTag, destination);
}
HWY_INLINE void StoreFloats(FloatVector values, Bf16* destination) {
  hn::Vec<decltype(kBf16Tag)> bits;
#if HWY_TARGET == HWY_AVX3_DL
  asm("vcvtneps2bf16 %1, %0" : "=v"(bits.raw) : "v"(values.raw));
#else
  bits = hn::TruncateTo(kBf16Tag, hn::ShiftRight<16>(RoundToUpperBf16(values)));
#endif
  hn::StoreU(bits, kBf16Tag, reinterpret_cast<uint16_t*>(destination));
}

// Loads min(count, kLaneCount) floats or Bf16 values; the other lanes are zero.
template <typename T>
HWY_INLINE FloatVector LoadFloats(const T* source, size_t count) {
  if (HWY_LIKELY(count >= kLaneCount)) return LoadFloats(source);
  std::array<T, kLaneCount> lanes{};
  std::memcpy(lanes.data(), source, count * sizeof(T));
  return LoadFloats(lanes.data());
}

// Stores min(count, kLaneCount) floats or Bf16 values.
template <typename T>
HWY_INLINE void StoreFloats(FloatVector values, T* destination, size_t count) {
  if (HWY_LIKELY(count >= kLaneCount)) return StoreFloats(values, destination);
  std::array<T, kLaneCount> lanes;
  StoreFloats(values, lanes.data());
  std::memcpy(destination, lanes.data(), count * sizeof(T));
}

// For a lambda that must be inlined, so that its vectors stay in registers.
#undef FARPIPE_KERNEL_LAMBDA
#define FARPIPE_KERNEL_LAMBDA HWY_ATTR __attribute__((always_inline))

// Calls visit(index, count) for each vector of `size` elements, where `count` is its lane count.
// Whole vectors get a loop of their own, without the tests for a partial one.
template <typename Visitor>
HWY_INLINE void ForEachVector(size_t size, const Visitor& visit) {
  size_t index = 0;
#pragma GCC unroll 2
  for (; index + kLaneCount <= size; index += kLaneCount) visit(index, kLaneCount);
  if (HWY_UNLIKELY(index < size)) visit(index, size % kLaneCount);
}

// Stores 2 * kLaneCount values: `first`, then `second`.
HWY_INLINE void StoreTwoVectors(FloatVector first, FloatVector second, Bf16* destination) {
#if HWY_TARGET == HWY_AVX3_DL
  FloatVector packed;
  asm("vcvtne2ps2bf16 %1, %2, %0" : "=v"(packed.raw) : "v"(first.raw), "v"(second.raw));
  StoreFloats(packed, reinterpret_cast<float*>(destination));
#else
  StoreFloats(first, destination);
  StoreFloats(second, destination + kLaneCount);
#endif
}

// Rounds to bf16, and returns words with `even` in the lower half and `odd` in the upper.
HWY_INLINE Uint32Vector RoundToPairs(FloatVector even, FloatVector odd) {
#if HWY_TARGET == HWY_AVX3_DL
  const Uint32Vector indices =
      hn::Iota(kUint32Tag, 0) * hn::Set(kUint32Tag, 0x10001) + hn::Set(kUint32Tag, 16 << 16);
  Uint32Vector packed;
  asm("vcvtne2ps2bf16 %1, %2, %0" : "=v"(packed.raw) : "v"(even.raw), "v"(odd.raw));
  return Uint32Vector{_mm512_permutexvar_epi16(indices.raw, packed.raw)};
#else
  return hn::ShiftRight<16>(RoundToUpperBf16(even)) |
         (RoundToUpperBf16(odd) & hn::Set(kUint32Tag, 0xffff0000));
#endif
}

// A sum over 16 logical lanes, whatever the vector length: element i goes to lane i % 16. Add the
// vectors of an array in ascending order, with zeros past its end.
class LaneSum {
 public:
  HWY_INLINE LaneSum() : next_(hn::Zero(kFloatTag)), other_(next_) {}

  HWY_INLINE void Add(FloatVector values) { Advance(next_ + values); }
  HWY_INLINE void AddProduct(FloatVector left, FloatVector right) {
    Advance(hn::MulAdd(left, right, next_));
  }

  // Adds lanes i and i + 8, then i and i + 4, and so on.
  HWY_INLINE float ComputeTotal() const {
#if HWY_TARGET == HWY_AVX2
    const auto eight = next_ + other_;
#else
    const hn::FixedTag<float, 8> eight_tag;
    const auto eight = hn::LowerHalf(eight_tag, next_) + hn::UpperHalf(eight_tag, next_);
#endif
    const hn::FixedTag<float, 4> four_tag;
    const auto four = hn::LowerHalf(four_tag, eight) + hn::UpperHalf(four_tag, eight);
    const auto two = four + hn::Shuffle1032(four);
    return hn::GetLane(two + hn::Shuffle2301(two));
  }

 private:
  HWY_INLINE void Advance(FloatVector sum) {
    next_ = kLaneCount == 16 ? sum : other_;
    other_ = sum;
  }

  // With 8 lanes, the two halves of the logical vector take turns.
  FloatVector next_;
  FloatVector other_;
};

// Returns 2^x with a relative error below 3e-7, or below 1.1e-4 if kCoarse. Requires flush-to-zero.
// NaN propagates. For x > 127 the result is at least 2^126 but depends on the instruction set.
template <bool kCoarse = false>
HWY_INLINE FloatVector ComputeExp2(FloatVector x) {
#if HWY_TARGET == HWY_AVX2
  // MINPS and MAXPS return their second operand if it is NaN.
  x = hn::Min(Broadcast(127.0F), hn::Max(Broadcast(-127.0F), x));
  const FloatVector fraction = x - hn::Round(x);
#else
  const FloatVector fraction{_mm512_reduce_ps(x.raw, _MM_FROUND_NO_EXC)};
#endif
  FloatVector power;
  if constexpr (kCoarse) {
    power = hn::MulAdd(Broadcast(5.5008931e-2F), fraction, Broadcast(2.4221096e-1F));
    power = hn::MulAdd(power, fraction, Broadcast(6.9328293e-1F));
  } else {
    power = hn::MulAdd(Broadcast(1.3264727e-3F), fraction, Broadcast(9.6715129e-3F));
    power = hn::MulAdd(power, fraction, Broadcast(5.5507336e-2F));
    power = hn::MulAdd(power, fraction, Broadcast(2.4022242e-1F));
    power = hn::MulAdd(power, fraction, Broadcast(6.9314698e-1F));
  }
  power = hn::MulAdd(power, fraction, Broadcast(1.0F));
  const FloatVector integer = x - fraction;
#if HWY_TARGET == HWY_AVX2
  const auto exponent = hn::BitCast(kUint32Tag, integer + Broadcast(0x1p23F + 127.0F));
  return power * hn::BitCast(kFloatTag, hn::ShiftLeft<23>(exponent));
#else
  return FloatVector{_mm512_maskz_scalef_ps(0xffff, power.raw, integer.raw)};
#endif
}

// Returns log2(x) for a positive, normal, finite x, within 2 units in the last place or 2e-7.
HWY_INLINE FloatVector ComputeLog2(FloatVector x) {
  const auto bits = hn::BitCast(kInt32Tag, x);
  const auto exponent = hn::ShiftRight<23>(bits - hn::BitCast(kInt32Tag, Broadcast(0.70710678F)));
  const FloatVector mantissa = hn::BitCast(kFloatTag, bits - hn::ShiftLeft<23>(exponent));
  // log(mantissa) = 2 atanh(ratio).
  const FloatVector ratio = (mantissa - Broadcast(1)) / (mantissa + Broadcast(1));
  const FloatVector square = ratio * ratio;
  FloatVector series = hn::MulAdd(Broadcast(1.0F / 7), square, Broadcast(1.0F / 5));
  series = hn::MulAdd(hn::MulAdd(series, square, Broadcast(1.0F / 3)), square, Broadcast(1));
  return hn::MulAdd(series * ratio, Broadcast(2 * std::numbers::log2e_v<float>),
                    hn::ConvertTo(kFloatTag, exponent));
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
