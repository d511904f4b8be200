#pragma once

#include <memory>
#include <utility>

namespace farpipe {

// An immutable T whose copies share one allocation, so that they are made and compared in constant
// time. Serialize encodes it as a T.
template <typename T>
class SharedValue {
 public:
  using Value = T;

  SharedValue() = default;
  explicit SharedValue(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  const T& operator*() const {
    static const T default_value{};
    return value_ ? *value_ : default_value;
  }
  const T* operator->() const { return &**this; }
  bool operator==(const SharedValue& other) const {
    return value_ == other.value_ || **this == *other;
  }

 private:
  std::shared_ptr<const T> value_;
};

}  // namespace farpipe
