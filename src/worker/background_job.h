#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <memory>

#include "base/job_thread.h"
#include "transport/connection.h"

namespace farpipe {

inline constexpr std::chrono::milliseconds kEventLoopPollInterval{10};

inline Time GetMonotonicTime() {
  return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

// Runs `job` on `thread` without blocking the event loop, and returns its result or throws its
// exception.
template <typename Result>
Task<Result> RunInBackground(JobThread& thread, std::function<Result()> job) {
  const auto task = std::make_shared<std::packaged_task<Result()>>(std::move(job));
  std::future<Result> result = task->get_future();
  thread.Submit([task] { (*task)(); });
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    co_await SleepFor(kEventLoopPollInterval);
  }
  co_return result.get();
}

}  // namespace farpipe
