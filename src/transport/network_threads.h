#pragma once

#include <list>

#include "base/job_thread.h"
#include "transport/asio.h"

namespace farpipe {

// Threads that encrypt, send, receive and decrypt bulk data for an event loop. As a service of that
// loop they stop before its handlers are destroyed, and their sockets outlast those handlers.
class NetworkThreads : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit NetworkThreads(asio::execution_context& event_loop) : service(event_loop) {}

  // An exception that escapes a handler is rethrown on `event_loop`.
  void StartThreads(int thread_count, const asio::any_io_executor& event_loop);
  // Returns an executor whose handlers run one at a time, on whichever thread is free.
  asio::any_io_executor CreateStrand() { return asio::make_strand(io_context_); }

 private:
  void shutdown() override;

  asio::io_context io_context_;
  std::list<JobThread> threads_;
};

}  // namespace farpipe
