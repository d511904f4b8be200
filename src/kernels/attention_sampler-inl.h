// Vector helpers for kernels/attention_sampler.h. Include after kernels/simd.h.
//
// The importance of a square of keys for a query is the geometric mean of the sum and the largest
// of its normalized weights there, which bounds their norm. It is stored as an unsigned float of
// one byte, from 2^-15 to 2.

#if defined(FARPIPE_KERNELS_ATTENTION_SAMPLER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_ATTENTION_SAMPLER_INL_H_
#undef FARPIPE_KERNELS_ATTENTION_SAMPLER_INL_H_
#else
#define FARPIPE_KERNELS_ATTENTION_SAMPLER_INL_H_
#endif

#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "kernels/attention_sampler.h"
#include "kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

inline constexpr hn::Rebind<uint8_t, hn::ScalableTag<float>> kImportanceTag;
inline constexpr int kImportanceShift = 19;
inline constexpr int32_t kMinImportanceBits = std::bit_cast<int32_t>(0x1p-15F);

// Stores min(count, kLaneCount) importances. NaN becomes the largest.
HWY_INLINE void StoreImportances(FloatVector weight_sum, FloatVector max_weight,
                                 uint8_t* destination, size_t count) {
  const auto bits = hn::BitCast(kInt32Tag, hn::Abs(hn::Sqrt(weight_sum * max_weight)));
  const auto codes =
      hn::DemoteTo(kImportanceTag,
                   hn::ShiftRight<kImportanceShift>(bits - hn::Set(kInt32Tag, kMinImportanceBits)));
  if (HWY_LIKELY(count >= kLaneCount)) return hn::StoreU(codes, kImportanceTag, destination);
  std::array<uint8_t, kLaneCount> lanes;
  hn::StoreU(codes, kImportanceTag, lanes.data());
  std::memcpy(destination, lanes.data(), count);
}

// Loads min(count, kLaneCount) importances; the other lanes have the smallest.
HWY_INLINE FloatVector LoadImportances(const uint8_t* source, size_t count) {
  std::array<uint8_t, kLaneCount> lanes;
  if (HWY_UNLIKELY(count < kLaneCount)) {
    lanes = {};
    std::memcpy(lanes.data(), source, count);
    source = lanes.data();
  }
  const auto codes = hn::PromoteTo(kInt32Tag, hn::LoadU(kImportanceTag, source));
  return hn::BitCast(kFloatTag,
                     hn::ShiftLeft<kImportanceShift>(codes) +
                         hn::Set(kInt32Tag, kMinImportanceBits + (1 << (kImportanceShift - 1))));
}

// For the sampled kernels, which have one key per lane. Returns -infinity in the lanes of keys
// after `query`, and `scores` in the others.
HWY_INLINE FloatVector MaskKeysAfter(FloatVector scores, size_t first_key, size_t query) {
  const auto query_lane = hn::Set(kInt32Tag, static_cast<int32_t>(query - first_key));
  return hn::IfThenElse(hn::RebindMask(kFloatTag, query_lane < hn::Iota(kInt32Tag, 0)),
                        Broadcast(-std::numeric_limits<float>::infinity()), scores);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
