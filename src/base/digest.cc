#include "base/digest.h"

#include <xxhash.h>

#include <array>
#include <charconv>

#include "base/digest_avx2.h"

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

// Commands that run no kernels also work without AVX2, and the others must be able to say so.
Digest ComputeDigest(ByteSpan bytes) {
  if (__builtin_cpu_supports("avx2")) {
    std::array<uint64_t, 2> words{};
    HashWithAvx2(bytes.data(), bytes.size(), words.data());
    return {words[0], words[1]};
  }
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

DigestBuilder::DigestBuilder() : state_(XXH3_createState()) {
  if (!state_) throw std::bad_alloc();
  XXH3_128bits_reset(state_.get());
}

void DigestBuilder::Deleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

void DigestBuilder::Append(ByteSpan bytes) {
  if (__builtin_cpu_supports("avx2")) {
    UpdateHashWithAvx2(state_.get(), bytes.data(), bytes.size());
  } else {
    XXH3_128bits_update(state_.get(), bytes.data(), bytes.size());
  }
  size_bytes_ += bytes.size();
}

Digest DigestBuilder::GetDigest() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {hash.high64, hash.low64};
}

}  // namespace farpipe
