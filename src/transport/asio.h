#pragma once

// Asio 1.22 uses std::exchange without including <utility>.
#include <utility>
// clang-format off
#include <asio.hpp>
// clang-format on

#include <exception>

namespace farpipe {

template <typename T = void>
using Task = asio::awaitable<T>;

// Runs `task` concurrently. An exception that escapes it propagates out of io_context::run.
inline void SpawnTask(const asio::any_io_executor& executor, Task<> task) {
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) std::rethrow_exception(exception);
  });
}

// A condition variable for the tasks of one thread.
class TaskCondition {
 public:
  explicit TaskCondition(const asio::any_io_executor& executor)
      : timer_(executor, asio::steady_timer::time_point::max()) {}

  Task<> Wait() {
    asio::error_code cancelled;
    co_await timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
  }
  void NotifyAll() { timer_.cancel(); }

 private:
  asio::steady_timer timer_;
};

inline Task<> SleepFor(asio::steady_timer::duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(asio::use_awaitable);
}

}  // namespace farpipe
