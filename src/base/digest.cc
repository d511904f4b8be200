#include "base/digest.h"

#include <xxhash.h>

#include <charconv>

namespace farpipe {

std::string Digest::ToHex() const { return fmt::format("{:016x}{:016x}", high, low); }

Digest Digest::ParseHex(std::string_view hex) {
  const auto parse_word = [](std::string_view digits, uint64_t& word) {
    return std::from_chars(digits.begin(), digits.end(), word, 16).ptr == digits.end();
  };
  Digest digest;
  if (hex.size() != 32 || !parse_word(hex.substr(0, 16), digest.high) ||
      !parse_word(hex.substr(16), digest.low)) {
    throw Error("expected a digest of 32 hexadecimal digits, got \"{}\"", hex);
  }
  return digest;
}

Digest ComputeDigest(ByteSpan bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

DigestBuilder::DigestBuilder() : state_(XXH3_createState()) {
  if (!state_) throw std::bad_alloc();
  XXH3_128bits_reset(state_.get());
}

void DigestBuilder::Deleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

void DigestBuilder::Append(ByteSpan bytes) {
  XXH3_128bits_update(state_.get(), bytes.data(), bytes.size());
  size_bytes_ += bytes.size();
}

Digest DigestBuilder::GetDigest() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {hash.high64, hash.low64};
}

}  // namespace farpipe
