#pragma once

// The row kernels of integer gradient sums. Additions wrap around, so that no input is undefined.

#include <cstdint>
#include <span>

namespace farpipe {

// Returns the smallest e with |value| < 2^e for all values: over 128 for NaN or infinity.
int FindMagnitudeExponent(std::span<const float> values);

// rounded[i] = floor(values[i] * scale + u), with u uniform in (0, 1) and keyed by `key` and i.
void RoundStochastically(std::span<const float> values, float scale, uint32_t key,
                         int16_t* rounded);

// sums[i] += sign * (rounded[i] << shift).
void AddRounded(const int16_t* rounded, int shift, int sign, std::span<int64_t> sums);

// Returns the sum of `values` modulo 2^64.
uint64_t AddValues(std::span<const int64_t> values);
uint64_t AddRoundedValues(std::span<const int16_t> values);

// The bits [shift, shift + width) hold all values of a row in two's complement. Zeros have width 0.
struct BitRange {
  int shift = 0;
  int width = 0;
};
BitRange FindBitRange(std::span<const int64_t> sums);

// bytes[i] = the low 8 bits of sums[i] >> shift.
void ExtractBytes(std::span<const int64_t> sums, int shift, uint8_t* bytes);
// sums[i] += bytes[i] << shift, with the bytes sign-extended if `is_signed`.
void AddBytes(const uint8_t* bytes, bool is_signed, int shift, std::span<int64_t> sums);

// values[i] = sums[i] * 2^-kSumFractionBits, rounded to nearest.
void ConvertSums(std::span<const int64_t> sums, float* values);

}  // namespace farpipe
