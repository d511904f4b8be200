#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace farpipe {

// A failure caused by input or by the environment. The message is shown to the user: it names the
// operation, the expectation and the value received.
class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// Thrown by FARPIPE_CHECK. It is a bug in farpipe, so only main() and tests catch it.
class InvariantViolation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

[[noreturn]] void ThrowInvariantViolation(const char* condition, const char* file, int line);

}  // namespace farpipe

// Asserts an invariant, in release builds too.
#define FARPIPE_CHECK(condition) \
  ((condition) ? void() : ::farpipe::ThrowInvariantViolation(#condition, __FILE__, __LINE__))
