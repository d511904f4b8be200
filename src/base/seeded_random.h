#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "base/random.h"

namespace farpipe {

// Sequential draws from a RandomStream.
class SeededRandom {
 public:
  SeededRandom(std::initializer_list<uint64_t> key) : stream_(key) {}

  uint64_t DrawBits() { return stream_.GetBits(counter_++); }
  // Uniform in [minimum, maximum].
  template <typename Integer>
  Integer DrawInteger(Integer minimum, Integer maximum) {
    return minimum + static_cast<Integer>(stream_.GetBelow(counter_++, maximum - minimum + 1));
  }
  bool DrawBool(double probability) { return stream_.GetUniform(counter_++) < probability; }
  template <typename T>
  T DrawElement(const std::vector<T>& values) {
    return values.at(stream_.GetBelow(counter_++, values.size()));
  }

 private:
  RandomStream stream_;
  uint64_t counter_ = 0;
};

}  // namespace farpipe
