#pragma once

#include <cstdint>
#include <initializer_list>

namespace farpipe {

// A counter-based random stream: value i depends only on the key and on i. Integer arithmetic
// only, so every CPU yields the same values.
class RandomStream {
 public:
  // Each distinct key, such as {seed, purpose, step, microbatch}, names an independent stream.
  constexpr RandomStream(std::initializer_list<uint64_t> key) {
    for (const uint64_t part : key) key_ = GetBits(part);
  }

  // The SplitMix64 output function, applied to the counter.
  constexpr uint64_t GetBits(uint64_t counter) const {
    uint64_t bits = key_ + (counter + 1) * 0x9e3779b97f4a7c15ULL;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9ULL;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111ebULL;
    return bits ^ (bits >> 31);
  }

  // Uniform in [0, bound).
  constexpr uint64_t GetBelow(uint64_t counter, uint64_t bound) const {
    return static_cast<uint64_t>((static_cast<__uint128_t>(GetBits(counter)) * bound) >> 64);
  }

  // Uniform in [0, 1).
  constexpr float GetUniform(uint64_t counter) const {
    return static_cast<float>(GetBits(counter) >> 40) * 0x1p-24F;
  }

  // Bell-shaped with mean 0 and variance 1: the sum of four uniform values, within +-3.47.
  constexpr float GetNormal(uint64_t counter) const {
    const uint64_t bits = GetBits(counter);
    const auto sum = static_cast<int>((bits & 0xffff) + ((bits >> 16) & 0xffff) +
                                      ((bits >> 32) & 0xffff) + (bits >> 48));
    return static_cast<float>(sum - 2 * 0xffff) * (1.7320508F * 0x1p-16F);
  }

 private:
  uint64_t key_ = 0;
};

}  // namespace farpipe
