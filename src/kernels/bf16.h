#pragma once

#include <bit>
#include <cstdint>

namespace farpipe {

// The upper 16 bits of an IEEE binary32 value.
struct Bf16 {
  uint16_t bits;
  bool operator==(const Bf16&) const = default;
};

constexpr float ConvertToFloat(Bf16 value) {
  return std::bit_cast<float>(static_cast<uint32_t>(value.bits) << 16);
}

// Rounds as VCVTNEPS2BF16 does: to nearest with ties to even, subnormals to zero of the same sign,
// and NaN to a quiet NaN.
constexpr Bf16 RoundToBf16(float value) {
  const auto bits = std::bit_cast<uint32_t>(value);
  const uint32_t magnitude = bits & 0x7fffffffU;
  if (magnitude < 0x00800000U) return {static_cast<uint16_t>((bits >> 16) & 0x8000U)};
  if (magnitude > 0x7f800000U) return {static_cast<uint16_t>((bits >> 16) | 0x40U)};
  return {static_cast<uint16_t>((bits + 0x7fffU + ((bits >> 16) & 1U)) >> 16)};
}

}  // namespace farpipe
