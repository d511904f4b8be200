#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>

namespace farpipe {

// An integer that does not convert to an integer with another tag.
template <typename Tag, typename Integer>
class TypedIndex {
 public:
  constexpr TypedIndex() = default;
  constexpr explicit TypedIndex(Integer value) : value_(value) {}

  constexpr Integer value() const { return value_; }

  constexpr TypedIndex& operator++() {
    ++value_;
    return *this;
  }
  constexpr TypedIndex operator+(Integer offset) const { return TypedIndex(value_ + offset); }
  constexpr TypedIndex operator-(Integer offset) const { return TypedIndex(value_ - offset); }
  constexpr Integer operator-(TypedIndex other) const { return value_ - other.value_; }
  constexpr auto operator<=>(const TypedIndex&) const = default;

 private:
  Integer value_ = 0;
};

// Training steps count from 1. "State n" is the state after step n; state 0 is the initial state.
using Step = TypedIndex<struct StepTag, int64_t>;
// Stages count from 0. Boundary p lies between stages p and p + 1, and is named by Stage(p).
using Stage = TypedIndex<struct StageTag, int>;
// The index of a microbatch in its step, from 0.
using Microbatch = TypedIndex<struct MicrobatchTag, int>;

// What a message between neighbouring stages carries.
enum class MessageKind : uint8_t { kActivation, kGradient, kValidation };

}  // namespace farpipe

template <typename Tag, typename Integer>
struct fmt::formatter<farpipe::TypedIndex<Tag, Integer>> : fmt::formatter<Integer> {
  template <typename Context>
  auto format(farpipe::TypedIndex<Tag, Integer> index, Context& context) const {
    return fmt::formatter<Integer>::format(index.value(), context);
  }
};
