#pragma once

#include <thread>

#include "transport/query.h"

namespace farpipe {

// Returns the result of `send_query`, which is repeated while its connection fails or its relay has
// no route. After `timeout` of such failures it throws QueryTimeoutError, as for a silent worker.
template <typename Function>
auto RetryWhileUnreachable(Function send_query, Duration timeout = std::chrono::seconds(10)) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds kRetryInterval{200};
  std::optional<Clock::time_point> deadline;
  const auto wait_for_retry = [&](const Error& error) {
    if (!deadline) deadline = Clock::now() + timeout;
    if (Clock::now() >= *deadline) throw QueryTimeoutError("{}", error.what());
    std::this_thread::sleep_for(kRetryInterval);
  };
  while (true) {
    try {
      return send_query();
    } catch (const NoRouteError& error) {
      wait_for_retry(error);
    } catch (const MismatchError&) {
      throw;
    } catch (const QueryFailedError&) {
      throw;
    } catch (const QueryTimeoutError&) {
      throw;
    } catch (const Error& error) {
      wait_for_retry(error);
    }
  }
}

}  // namespace farpipe
