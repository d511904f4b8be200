#pragma once

// An interleaved rANS coder for small signed integers. Each value has a context, known to both
// ends, that selects a fixed bell-shaped distribution, so no frequency table is ever sent.

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "codec/byte_stream.h"

namespace farpipe {

// Context c suits values of deviation 2^((c - kUnitContext) / 4), from 1/8 to 32.
inline constexpr int kUnitContext = 12;
inline constexpr int kMaxContext = 32;
inline constexpr size_t kStateCount = 16;  // Interleaved, for SIMD.
// A stream's length and final states. The states hold about one byte of its content each.
inline constexpr size_t kStreamOverheadBytes = (1 + kStateCount) * sizeof(uint32_t);

// The mean bits per value of the context's own distribution.
double GetContextEntropy(int context);

// One call codes this many streams faster than separate calls.
inline constexpr size_t kInterleavedStreamCount = 4;

// Appends one stream per `max_stream_size` values, and at least one. Any value is allowed; one far
// outside its distribution costs 28 bits.
void EncodeIntegers(std::span<const int16_t> values, std::span<const uint8_t> contexts,
                    Bytes& output, size_t max_stream_size = SIZE_MAX);
// Returns the next stream without decoding it, so that streams can be decoded in parallel.
ByteSpan ReadStream(ByteReader& reader);
// The inverse of EncodeIntegers. Throws RefusalError unless each stream holds exactly its values.
void DecodeIntegers(std::span<const ByteSpan> streams, std::span<const uint8_t> contexts,
                    std::span<int16_t> values, size_t max_stream_size = SIZE_MAX);

}  // namespace farpipe
