#include "transport/network_threads.h"

namespace farpipe {

void NetworkThreads::StartThreads(int thread_count, const asio::any_io_executor& event_loop) {
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back("network").Submit([this, event_loop] {
      const auto work = asio::make_work_guard(io_context_);
      try {
        io_context_.run();
      } catch (...) {
        asio::post(event_loop,
                   [exception = std::current_exception()] { std::rethrow_exception(exception); });
      }
    });
  }
}

void NetworkThreads::shutdown() {
  io_context_.stop();
  threads_.clear();
}

}  // namespace farpipe
