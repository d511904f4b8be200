#pragma once

// Little-endian arrays without framing, for formats in which every byte counts against the ratio.

#include <algorithm>
#include <cstring>
#include <span>
#include <type_traits>

#include "base/bytes.h"
#include "codec/errors.h"
#include "kernels/matrix.h"

namespace farpipe {

template <typename Range>
void AppendValues(Bytes& output, const Range& values) {
  const ByteSpan bytes = AsBytes(std::span(values));
  output.resize(output.size() + bytes.size());
  std::copy(bytes.begin(), bytes.end(), output.end() - std::ssize(bytes));
}

template <typename T>
void AppendValue(Bytes& output, const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  AppendValues(output, std::span(&value, 1));
}

// Every method throws RefusalError instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remaining_(bytes) {}

  ByteSpan ReadBytes(size_t size) {
    if (size > remaining_.size()) {
      throw RefusalError("truncated codec data: expected {} more bytes, found {}", size,
                         remaining_.size());
    }
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  template <typename Range>
  void ReadValues(Range&& range) {
    const std::span values(range);
    const ByteSpan bytes = ReadBytes(values.size_bytes());
    if (!bytes.empty()) std::memcpy(values.data(), bytes.data(), bytes.size());
  }

  template <typename T>
  T ReadValue() {
    T value;
    ReadValues(std::span(&value, 1));
    return value;
  }

  void RequireEnd() const {
    if (remaining_.empty()) return;
    throw RefusalError("codec data has {} trailing bytes", remaining_.size());
  }

 private:
  ByteSpan remaining_;
};

constexpr size_t ComputePackedSizeBytes(size_t count, int bit_count) {
  return DivideRoundingUp(count * bit_count, 8);
}

// Writes the low `bit_count` (at most 31) bits of each value, least significant first, to
// ComputePackedSizeBytes bytes at `output`. No value may have a higher bit set.
template <typename T>
void PackBits(std::span<const T> values, int bit_count, uint8_t* output) {
  uint64_t pending = 0;
  int pending_count = 0;
  for (const T value : values) {
    pending |= static_cast<uint64_t>(value) << pending_count;
    pending_count += bit_count;
    if (pending_count < 32) continue;
    std::memcpy(output, &pending, 4);
    output += 4;
    pending >>= 32;
    pending_count -= 32;
  }
  std::memcpy(output, &pending, DivideRoundingUp(pending_count, 8));
}

// The inverse of PackBits. `packed` must have ComputePackedSizeBytes bytes.
template <typename T>
void UnpackBits(ByteSpan packed, int bit_count, std::span<T> values) {
  const uint64_t mask = (uint64_t{1} << bit_count) - 1;
  size_t position = 0;
  for (T& value : values) {
    uint64_t word = 0;
    const size_t available = packed.size() - position / 8;
    if (available >= sizeof(word)) {
      std::memcpy(&word, &packed[position / 8], sizeof(word));
    } else {
      std::memcpy(&word, &packed[position / 8], available);
    }
    value = static_cast<T>((word >> (position % 8)) & mask);
    position += bit_count;
  }
}

}  // namespace farpipe
