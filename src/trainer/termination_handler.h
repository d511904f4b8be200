#pragma once

#include <functional>
#include <future>

namespace farpipe {

// While it exists, SIGTERM calls `save` on another thread, and then ends the process by that
// signal. A second SIGTERM, or the end of the grace period, does not wait for `save`. At most one
// may exist.
class TerminationHandler {
 public:
  TerminationHandler(int grace_period_ms, std::function<void()> save);
  ~TerminationHandler();

 private:
  const std::function<void()> save_;
  std::future<void> waiter_;
};

}  // namespace farpipe
