#pragma once

#include <utility>

namespace farpipe {

// While it exists, RetryDuringOutage on this thread throws the first RemoteOutageError. That is for
// a check that a client waits for.
class FailOnOutageScope {
 public:
  FailOnOutageScope() = default;
  FailOnOutageScope(const FailOnOutageScope&) = delete;
  FailOnOutageScope& operator=(const FailOnOutageScope&) = delete;
  ~FailOnOutageScope() { GetFlag() = was_active_; }

  static bool IsActive() { return GetFlag(); }

 private:
  static bool& GetFlag() {
    thread_local bool is_active = false;
    return is_active;
  }

  const bool was_active_ = std::exchange(GetFlag(), true);
};

}  // namespace farpipe
