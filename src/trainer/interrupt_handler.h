#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <future>

namespace farpipe {

// While it exists, the first SIGINT only requests a stop, and a second one ends the process. If the
// step in progress is stalled, another thread calls `save` and ends the process by that signal. At
// most one may exist.
class InterruptHandler {
 public:
  explicit InterruptHandler(std::function<void()> save);
  ~InterruptHandler();

  // Call it after each step. Returns whether a stop is requested.
  bool FinishStep();

 private:
  using Clock = std::chrono::steady_clock;

  void WaitForStall();

  const std::function<void()> save_;
  Clock::time_point step_start_time_ = Clock::now();
  std::atomic<Clock::duration> step_duration_{};
  std::atomic<bool> is_stopping_ = false;
  std::promise<void> destruction_;
  const std::future<void> is_destroyed_ = destruction_.get_future();
  std::future<void> waiter_;
};

}  // namespace farpipe
