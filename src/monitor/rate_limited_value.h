#pragma once

#include <algorithm>
#include <chrono>
#include <exception>
#include <functional>
#include <optional>

namespace farpipe {

// A costly value that anyone may request. Each request computes it anew, up to ten times per second
// and half of the thread's time. Further requests get the last result, for at most a second.
template <typename Value, typename Clock = std::chrono::steady_clock>
class RateLimitedValue {
 public:
  explicit RateLimitedValue(std::function<Value()> compute_value)
      : compute_value_(std::move(compute_value)) {}

  // Rethrows the exception of the last computation. The result is valid until the next call.
  const Value& GetValue() {
    constexpr typename Clock::duration kMinInterval = std::chrono::milliseconds(100);
    constexpr typename Clock::duration kMaxAge = std::chrono::seconds(1);
    if (const auto start_time = Clock::now(); start_time >= next_time_) {
      error_ = nullptr;
      try {
        value_ = compute_value_();
      } catch (const std::exception&) {
        error_ = std::current_exception();
      }
      const auto end_time = Clock::now();
      // The unused time of the last second allows a burst.
      next_time_ = std::min(std::max(next_time_, start_time - kMaxAge) +
                                std::max(kMinInterval, 2 * (end_time - start_time)),
                            end_time + kMaxAge);
    }
    if (error_) std::rethrow_exception(error_);
    return value_.value();
  }

 private:
  const std::function<Value()> compute_value_;
  typename Clock::time_point next_time_ = Clock::time_point::min();
  std::optional<Value> value_;
  std::exception_ptr error_;
};

}  // namespace farpipe
