#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/fields.h"

struct XXH3_state_s;

namespace farpipe {

// A 128-bit XXH3 hash. It detects damage and divergence; peers are authenticated by TLS instead.
struct Digest {
  uint64_t high = 0;
  uint64_t low = 0;
  FARPIPE_FIELDS(high, low)

  auto operator<=>(const Digest&) const = default;

  // Wrapping sums of digests identify a multiset of values, in any order.
  Digest operator+(const Digest& other) const { return {high + other.high, low + other.low}; }
  Digest operator-(const Digest& other) const { return {high - other.high, low - other.low}; }

  // Returns 32 lowercase hexadecimal digits.
  std::string ToHex() const;
  // Throws Error unless `hex` is 32 hexadecimal digits.
  static Digest ParseHex(std::string_view hex);
};

Digest ComputeDigest(ByteSpan bytes);

// Computes the ComputeDigest of a byte sequence that arrives in parts.
class DigestBuilder {
 public:
  DigestBuilder();

  void Append(ByteSpan bytes);
  uint64_t GetSize() const { return size_bytes_; }
  Digest GetDigest() const;

 private:
  struct Deleter {
    void operator()(XXH3_state_s* state) const;
  };

  std::unique_ptr<XXH3_state_s, Deleter> state_;
  uint64_t size_bytes_ = 0;
};

}  // namespace farpipe
