// Transposition of 32-bit words in registers. Include after kernels/simd.h.

#if defined(FARPIPE_KERNELS_TRANSPOSE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_TRANSPOSE_INL_H_
#undef FARPIPE_KERNELS_TRANSPOSE_INL_H_
#else
#define FARPIPE_KERNELS_TRANSPOSE_INL_H_
#endif

#include <array>

#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// The words of a 128-bit block.
inline constexpr size_t kBlockLaneCount = 4;

// Lane i of vector j is word j of row i of `source`, whose words are consecutive.
HWY_INLINE std::array<Uint32Vector, kBlockLaneCount> LoadTransposedWords(const LeftWords& source) {
  std::array<Uint32Vector, kBlockLaneCount> rows;
  FARPIPE_UNROLL
  for (size_t i = 0; i < kBlockLaneCount; ++i) {
    const auto load_block = [&](size_t block) HWY_ATTR {
      return _mm_loadu_si128(
          reinterpret_cast<const __m128i*>(source.Advance(block * kBlockLaneCount + i, 0).data));
    };
#if HWY_TARGET == HWY_AVX2
    rows[i].raw = _mm256_set_m128i(load_block(1), load_block(0));
#else
    rows[i].raw = _mm512_castsi128_si512(load_block(0));
    FARPIPE_UNROLL
    for (size_t block = 1; block < kLaneCount / kBlockLaneCount; ++block) {
      rows[i].raw = _mm512_mask_broadcast_i32x4(rows[i].raw, 0xf << 4 * block, load_block(block));
    }
#endif
  }
  const Uint32Vector lower_even = hn::InterleaveLower(kUint32Tag, rows[0], rows[2]);
  const Uint32Vector upper_even = hn::InterleaveUpper(kUint32Tag, rows[0], rows[2]);
  const Uint32Vector lower_odd = hn::InterleaveLower(kUint32Tag, rows[1], rows[3]);
  const Uint32Vector upper_odd = hn::InterleaveUpper(kUint32Tag, rows[1], rows[3]);
  return {hn::InterleaveLower(kUint32Tag, lower_even, lower_odd),
          hn::InterleaveUpper(kUint32Tag, lower_even, lower_odd),
          hn::InterleaveLower(kUint32Tag, upper_even, upper_odd),
          hn::InterleaveUpper(kUint32Tag, upper_even, upper_odd)};
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
