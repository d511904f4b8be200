#include "stage/sum_kernels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "stage/sum_layout.h"

#define HWY_TARGET_INCLUDE "stage/sum_kernels.cc"
#include "kernels/simd.h"

// The plain loops are exact, and the compiler vectorizes them for each instruction set.
HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

int FindMagnitudeExponent(std::span<const float> values) {
  // Magnitudes are ordered like their bit patterns, with NaN above infinity.
  const auto magnitude_mask = hn::Set(kInt32Tag, 0x7fffffff);
  auto maximum = hn::Zero(kInt32Tag);
  ForEachVector(values.size(), [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    maximum =
        hn::Max(maximum, hn::BitCast(kInt32Tag, LoadFloats(&values[i], count)) & magnitude_mask);
  });
  return (hn::GetLane(hn::MaxOfLanes(kInt32Tag, maximum)) >> 23) - 126;
}

// `values` must be within the range of int32_t.
HWY_INLINE auto RoundDown(FloatVector values) {
#if HWY_TARGET == HWY_AVX2
  return hn::Vec<decltype(kInt32Tag)>{_mm256_cvttps_epi32(hn::Floor(values).raw)};
#else
  return hn::Vec<decltype(kInt32Tag)>{_mm512_maskz_cvt_roundps_epi32(
      0xffff, values.raw, _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC)};
#endif
}

void RoundStochastically(std::span<const float> values, float scale, uint32_t key,
                         int16_t* rounded) {
  constexpr uint32_t kCounterFactor = 0x9e3779b1;
  const hn::Rebind<int16_t, hn::ScalableTag<float>> int16_tag;
  Uint32Vector product =
      (hn::Iota(kUint32Tag, 0) + hn::Set(kUint32Tag, key)) * hn::Set(kUint32Tag, kCounterFactor);
  // The hashes of a chunk come first, because the CPU's scheduler cannot hold many chains of both.
  constexpr size_t kChunkSize = 256;
  alignas(64) std::array<float, kChunkSize> fractions;
  for (size_t first = 0; first < values.size(); first += kChunkSize) {
    const size_t size = std::min(kChunkSize, values.size() - first);
    for (size_t i = 0; i < size; i += kLaneCount) {
      // Two rounds of multiply and xorshift; the upper 16 bits are the random fraction.
      Uint32Vector hash = (product ^ hn::ShiftRight<15>(product)) * hn::Set(kUint32Tag, 0x85ebca6b);
      hash = (hash ^ hn::ShiftRight<13>(hash)) * hn::Set(kUint32Tag, 0xc2b2ae35);
      product += hn::Set(kUint32Tag, static_cast<uint32_t>(kLaneCount) * kCounterFactor);
      StoreFloats(
          hn::MulAdd(hn::ConvertTo(kFloatTag, hn::BitCast(kInt32Tag, hn::ShiftRight<16>(hash))),
                     Broadcast(0x1p-16F), Broadcast(0x1p-17F)),
          &fractions[i]);
    }
    ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      const auto integers = hn::DemoteTo(
          int16_tag, RoundDown(hn::MulAdd(LoadFloats(&values[first + i], count), Broadcast(scale),
                                          LoadFloats(&fractions[i]))));
      std::memcpy(rounded + first + i, &integers, count * sizeof(int16_t));
    });
  }
}

template <typename Integer>
HWY_INLINE void AddShifted(const Integer* HWY_RESTRICT terms, int shift, int sign,
                           std::span<int64_t> sums) {
  auto* HWY_RESTRICT totals = reinterpret_cast<uint64_t*>(sums.data());
  const auto negation = static_cast<uint64_t>(sign < 0 ? -1 : 0);
  for (size_t i = 0; i < sums.size(); ++i) {
    const uint64_t term = static_cast<uint64_t>(static_cast<int64_t>(terms[i])) << shift;
    totals[i] += (term ^ negation) - negation;
  }
}

void AddRounded(const int16_t* rounded, int shift, int sign, std::span<int64_t> sums) {
  AddShifted(rounded, shift, sign, sums);
}

void AddBytes(const uint8_t* bytes, bool is_signed, int shift, std::span<int64_t> sums) {
  if (is_signed) {
    AddShifted(reinterpret_cast<const int8_t*>(bytes), shift, 1, sums);
  } else {
    AddShifted(bytes, shift, 1, sums);
  }
}

uint64_t AddValues(std::span<const int64_t> values) {
  uint64_t sum = 0;
  for (const int64_t value : values) sum += static_cast<uint64_t>(value);
  return sum;
}

uint64_t AddRoundedValues(std::span<const int16_t> values) {
  int64_t sum = 0;
  for (const int16_t value : values) sum += value;
  return static_cast<uint64_t>(sum);
}

BitRange FindBitRange(std::span<const int64_t> sums) {
  uint64_t set_bits = 0;
  uint64_t changes = 0;  // Bit k is set if some value's bits k and k - 1 differ.
  for (const int64_t sum : sums) {
    const auto bits = static_cast<uint64_t>(sum);
    set_bits |= bits;
    changes |= bits ^ (bits << 1);
  }
  if (set_bits == 0) return {};
  const int shift = std::countr_zero(set_bits);
  return {shift, 64 - std::countl_zero(changes) - shift};
}

void ExtractBytes(std::span<const int64_t> sums, int shift, uint8_t* HWY_RESTRICT bytes) {
  // AVX2 has no arithmetic 64-bit shift, which only the highest bytes need.
  if (shift <= 56) {
    for (size_t i = 0; i < sums.size(); ++i) {
      bytes[i] = static_cast<uint8_t>(static_cast<uint64_t>(sums[i]) >> shift);
    }
  } else {
    for (size_t i = 0; i < sums.size(); ++i) bytes[i] = static_cast<uint8_t>(sums[i] >> shift);
  }
}

void ConvertSums(std::span<const int64_t> sums, float* HWY_RESTRICT values) {
  constexpr float kUnit = 1 / static_cast<float>(int64_t{1} << kSumFractionBits);
  for (size_t i = 0; i < sums.size(); ++i) values[i] = static_cast<float>(sums[i]) * kUnit;
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

int FindMagnitudeExponent(std::span<const float> values) {
  return FARPIPE_DISPATCH(FindMagnitudeExponent)(values);
}

void RoundStochastically(std::span<const float> values, float scale, uint32_t key,
                         int16_t* rounded) {
  FARPIPE_DISPATCH(RoundStochastically)(values, scale, key, rounded);
}

void AddRounded(const int16_t* rounded, int shift, int sign, std::span<int64_t> sums) {
  FARPIPE_DISPATCH(AddRounded)(rounded, shift, sign, sums);
}

uint64_t AddValues(std::span<const int64_t> values) { return FARPIPE_DISPATCH(AddValues)(values); }

uint64_t AddRoundedValues(std::span<const int16_t> values) {
  return FARPIPE_DISPATCH(AddRoundedValues)(values);
}

BitRange FindBitRange(std::span<const int64_t> sums) {
  return FARPIPE_DISPATCH(FindBitRange)(sums);
}

void ExtractBytes(std::span<const int64_t> sums, int shift, uint8_t* bytes) {
  FARPIPE_DISPATCH(ExtractBytes)(sums, shift, bytes);
}

void AddBytes(const uint8_t* bytes, bool is_signed, int shift, std::span<int64_t> sums) {
  FARPIPE_DISPATCH(AddBytes)(bytes, is_signed, shift, sums);
}

void ConvertSums(std::span<const int64_t> sums, float* values) {
  FARPIPE_DISPATCH(ConvertSums)(sums, values);
}

}  // namespace farpipe
#endif
