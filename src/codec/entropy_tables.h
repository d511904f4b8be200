#pragma once

#include <array>
#include <cstdint>

#include "codec/entropy_coder.h"

namespace farpipe {

inline constexpr int kProbabilityBits = 12;
inline constexpr int kSlotCount = 1 << kProbabilityBits;
// Stands for any value outside the context's range, which is then stored raw.
inline constexpr int kEscape = -128;

// The distributions of all contexts. An entry is symbol << 24 | frequency << 12 | offset.
struct EntropyTables {
  // At context * 256 + value + 128. The offset is the symbol's first slot.
  std::array<int32_t, (kMaxContext + 1) * 256> encoder;
  // At context * kSlotCount + slot. The offset is the slot's index within the symbol.
  std::array<int32_t, (kMaxContext + 1) * kSlotCount> decoder;
  std::array<double, kMaxContext + 1> entropies;
};

// Built on first use, identically on every CPU.
const EntropyTables& GetEntropyTables();

}  // namespace farpipe
