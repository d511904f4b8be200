// Vector helpers for the formats of kernels/int8_panel.h. Include after kernels/simd.h.

#if defined(FARPIPE_KERNELS_INT8_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_INT8_INL_H_
#undef FARPIPE_KERNELS_INT8_INL_H_
#else
#define FARPIPE_KERNELS_INT8_INL_H_
#endif

#include <array>

#include "kernels/int8_panel.h"
#include "kernels/tile-inl.h"

// The name of an x86 intrinsic at the current vector length, for those that Highway lacks.
#undef FARPIPE_INTRINSIC
#if HWY_TARGET == HWY_AVX2
#define FARPIPE_INTRINSIC(name) _mm256_##name
#else
#define FARPIPE_INTRINSIC(name) _mm512_##name
#endif

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

using Int32Vector = hn::Vec<hn::ScalableTag<int32_t>>;

inline constexpr size_t kGroupVectorCount = kGroupSize / kLaneCount;
inline constexpr size_t kWordVectorCount = kGroupDepth / kLaneCount;  // Per group.
using Group = std::array<FloatVector, kGroupVectorCount>;

// Adding this to a value in [-0.5, 255.5) leaves its nearest integer in the lowest byte.
inline constexpr float kByteBias = 0x1p23F;
// The same for the byte of a left factor and a value in [-127, 127].
inline constexpr float kLeftByteBias = kByteBias + 128;
// The same for a signed byte.
inline constexpr float kSignedByteBias = kByteBias + 256;
// Converts between the bytes of a left factor and signed bytes.
inline constexpr uint32_t kByteSignBits = 0x80808080;

// The rotation multiplies by these before the Walsh-Hadamard transform. The signs are a bent
// function of the index, so that a constant group is spread evenly too.
alignas(64) inline constexpr auto kRotationFactors = [] {
  std::array<float, kGroupSize> factors{};
  for (size_t i = 0; i < kGroupSize; ++i) {
    factors[i] = __builtin_parityl(i & i >> 3 & 7) != 0 ? -0.125F : 0.125F;
  }
  return factors;
}();

// The Walsh-Hadamard transform across the elements of `vectors`, in each lane.
template <size_t kCount>
HWY_INLINE void TransformAcrossVectors(std::array<FloatVector, kCount>& vectors) {
  FARPIPE_UNROLL
  for (size_t level = 0; level < __builtin_ctzl(kCount); ++level) {
    FARPIPE_UNROLL
    for (size_t i = 0; i < kCount; ++i) {
      const size_t partner = i | size_t{1} << level;
      if (partner == i) continue;
      const FloatVector first = vectors[i];
      vectors[i] = first + vectors[partner];
      vectors[partner] = first - vectors[partner];
    }
  }
}

// One level of the transform inside a vector. Lane i of `swapped` is lane i ^ 2^kLevel of `values`.
template <int kLevel>
HWY_INLINE FloatVector CombineLanes(FloatVector values, FloatVector swapped) {
  alignas(64) static constexpr auto kSigns = [] {
    std::array<float, kLaneCount> signs{};
    for (size_t i = 0; i < kLaneCount; ++i) signs[i] = (i >> kLevel & 1) != 0 ? -1 : 1;
    return signs;
  }();
  return hn::MulAdd(values, LoadFloats(kSigns.data()), swapped);
}

// Goes level by level, because the CPU's scheduler cannot hold the dependency chains of many
// vectors.
template <size_t kCount>
HWY_INLINE void TransformGroups(std::array<Group, kCount>& groups) {
  const auto update_vectors = [&](const auto& combine) HWY_ATTR {
    FARPIPE_UNROLL
    for (Group& group : groups) {
      FARPIPE_UNROLL
      for (FloatVector& values : group) values = combine(values);
    }
  };
  update_vectors([](FloatVector x) HWY_ATTR { return CombineLanes<0>(x, hn::Shuffle2301(x)); });
  update_vectors([](FloatVector x) HWY_ATTR { return CombineLanes<1>(x, hn::Shuffle1032(x)); });
  update_vectors([](FloatVector x)
                     HWY_ATTR { return CombineLanes<2>(x, hn::SwapAdjacentBlocks(x)); });
#if HWY_TARGET != HWY_AVX2
  update_vectors([](FloatVector x) HWY_ATTR {
    return CombineLanes<3>(x, {_mm512_maskz_shuffle_f32x4(0xffff, x.raw, x.raw, 0x4e)});
  });
#endif
  FARPIPE_UNROLL
  for (Group& group : groups) TransformAcrossVectors(group);
}

HWY_INLINE void TransformGroup(Group& group) {
  std::array<Group, 1> groups = {group};
  TransformGroups(groups);
  group = groups[0];
}

HWY_INLINE void MultiplyGroup(Group& group, const float* factors = kRotationFactors.data()) {
  FARPIPE_UNROLL
  for (size_t v = 0; v < kGroupVectorCount; ++v) {
    group[v] *= LoadFloats(factors + v * kLaneCount);
  }
}

// Loads min(count, kGroupSize) values; the other elements are zero.
template <typename T>
HWY_INLINE Group LoadGroup(const T* source, size_t count = kGroupSize) {
  std::array<T, kGroupSize> padded;
  if (HWY_UNLIKELY(count < kGroupSize)) {
    padded = {};
    std::copy_n(source, count, padded.data());
    source = padded.data();
  }
  Group group;
  FARPIPE_UNROLL
  for (size_t v = 0; v < kGroupVectorCount; ++v) group[v] = LoadFloats(source + v * kLaneCount);
  return group;
}

// Stores min(count, kGroupSize) values.
template <typename T>
HWY_INLINE void StoreGroup(const Group& group, T* destination, size_t count = kGroupSize) {
  std::array<T, kGroupSize> padded;
  T* const target = HWY_LIKELY(count >= kGroupSize) ? destination : padded.data();
  FARPIPE_UNROLL
  for (size_t v = 0; v < kGroupVectorCount; ++v) StoreFloats(group[v], target + v * kLaneCount);
  if (HWY_UNLIKELY(count < kGroupSize)) std::copy_n(padded.data(), count, destination);
}

template <typename T>
HWY_INLINE Group LoadRotatedGroup(const T* source, size_t count,
                                  const float* factors = kRotationFactors.data()) {
  Group group = LoadGroup(source, count);
  MultiplyGroup(group, factors);
  TransformGroup(group);
  return group;
}

// The bits of |values|. Their order as integers is that of the magnitudes, with NaN last.
HWY_INLINE Int32Vector GetMagnitudeBits(FloatVector values) {
  return hn::BitCast(kInt32Tag, values) & hn::Set(kInt32Tag, 0x7fffffff);
}

// What a scale must cover besides each value: nothing, or the sums that kernels/int8_panel.h names
// for a right factor of each Int8Range.
enum class SumLimit { kNone, kPairs, kHalves };

// With kHalves, the sum of the magnitudes of half a group counts as a value this many times
// smaller. Rounding adds at most 1/2 to each of them.
inline constexpr int kHalfSumDivisor = 8;
static_assert(kHalfSumDivisor * kMaxNarrowValue + kGroupSize / 4 <= kMaxNarrowHalfSum);

// Returns the largest magnitude in each lane that the scale of a rotated group must cover.
template <SumLimit kLimit>
HWY_INLINE Int32Vector FindGroupMaximum(const Group& group) {
  Int32Vector maximum = GetMagnitudeBits(group[0]);
  FARPIPE_UNROLL
  for (size_t v = 0; v < kGroupVectorCount; ++v) {
    if (v > 0) maximum = hn::Max(maximum, GetMagnitudeBits(group[v]));
    if (kLimit == SumLimit::kPairs && v / kWordVectorCount % 2 == 0) {
      maximum = hn::Max(maximum, GetMagnitudeBits(group[v] + group[v + kWordVectorCount]));
    }
    if (kLimit == SumLimit::kHalves && v % (kGroupVectorCount / 2) == 0) {
      LaneSum sum;
      FARPIPE_UNROLL
      for (size_t i = 0; i < kGroupVectorCount / 2; ++i) sum.Add(hn::Abs(group[v + i]));
      maximum = hn::Max(maximum, GetMagnitudeBits(Broadcast(sum.ComputeTotal() / kHalfSumDivisor)));
    }
  }
  return maximum;
}

// Lane i of the result is the largest of the kLaneCount elements from rows[i * kLaneCount].
template <size_t kRowCount = kLaneCount>
HWY_INLINE Int32Vector FindRowMaxima(const int32_t* rows) {
  if constexpr (kRowCount == 1) {
    return hn::LoadU(kInt32Tag, rows);
  } else {
    const Int32Vector lower = FindRowMaxima<kRowCount / 2>(rows);
    const Int32Vector upper = FindRowMaxima<kRowCount / 2>(rows + kRowCount / 2 * kLaneCount);
    return hn::Max(hn::ConcatEven(kInt32Tag, upper, lower), hn::ConcatOdd(kInt32Tag, upper, lower));
  }
}

// value = scale * integer, and integer = round(multiplier * value).
struct Quantization {
  FloatVector scale;
  FloatVector multiplier;
};

// Maps `magnitude_bits` to `max_integer`. `min_magnitude` keeps both results normal.
HWY_INLINE Quantization ChooseQuantization(Int32Vector magnitude_bits, float max_integer = 127,
                                           float min_magnitude = 0x1p-60F) {
  const FloatVector magnitude = hn::BitCast(
      kFloatTag, hn::Max(magnitude_bits, hn::BitCast(kInt32Tag, Broadcast(min_magnitude))));
  return {magnitude * Broadcast(1 / max_integer), Broadcast(max_integer) / magnitude};
}

// For VPSHUFB: element [i][byte] moves byte kSourceByte of each word to its byte i, and clears the
// others. The last element moves it to all four.
template <size_t kSourceByte>
alignas(64) inline constexpr auto kByteSelectors = [] {
  std::array<std::array<uint8_t, HWY_MAX_BYTES>, kWordBytes + 1> selectors{};
  for (size_t i = 0; i < selectors.size(); ++i) {
    for (size_t byte = 0; byte < HWY_MAX_BYTES; ++byte) {
      const bool is_set = i == kWordBytes || byte % kWordBytes == i;
      selectors[i][byte] = is_set ? (byte & 12) + kSourceByte : 0x80;
    }
  }
  return selectors;
}();

// Sets byte `index` of each word to byte kSourceByte of that lane of `source`. The calls for one
// vector of words go from index 0 to 3.
template <size_t kSourceByte>
HWY_INLINE void InsertBytes(FloatVector source, size_t index, Uint32Vector& words) {
  const Uint32Vector bits = hn::BitCast(kUint32Tag, source);
  const auto load_selectors = [](size_t i) HWY_ATTR {
    return hn::Load(hn::ScalableTag<uint8_t>(), kByteSelectors<kSourceByte>[i].data());
  };
#if HWY_TARGET == HWY_AVX2
  const Uint32Vector bytes{_mm256_shuffle_epi8(bits.raw, load_selectors(index).raw)};
  words = index == 0 ? bytes : words | bytes;
#else
  if (index == 0 && kSourceByte == 0) {
    words = bits;
  } else if (index == 0) {
    words.raw = _mm512_shuffle_epi8(bits.raw, load_selectors(kWordBytes).raw);
  } else if (index == kSourceByte) {
    words.raw = _mm512_mask_mov_epi8(words.raw, 0x1111111111111111U << index, bits.raw);
  } else {
    words.raw = _mm512_mask_shuffle_epi8(words.raw, 0x1111111111111111U << index, bits.raw,
                                         load_selectors(kWordBytes).raw);
  }
#endif
}

// Returns words of the bytes round(multiplier * source[i * stride] + bias), for i from 0 to 3.
HWY_INLINE Uint32Vector QuantizeWords(const float* source, size_t stride, FloatVector multiplier,
                                      float bias) {
  Uint32Vector words = hn::Zero(kUint32Tag);
  FARPIPE_UNROLL
  for (size_t i = 0; i < kWordBytes; ++i) {
    InsertBytes<0>(hn::MulAdd(LoadFloats(source + i * stride), multiplier, Broadcast(bias)), i,
                   words);
  }
  return words;
}

// Writes the kGroupDepth words of the consecutive values at `source`.
HWY_INLINE void QuantizeGroup(const float* source, FloatVector multiplier, float bias,
                              uint32_t* words) {
  FARPIPE_UNROLL
  for (size_t i = 0; i < kGroupDepth; i += kLaneCount) {
    hn::StoreU(QuantizeWords(source + i, kGroupDepth, multiplier, bias), kUint32Tag, words + i);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
