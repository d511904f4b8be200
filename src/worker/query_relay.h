#pragma once

#include <map>
#include <random>

#include "protocol/messages/query.h"
#include "transport/query.h"

namespace farpipe {

// Carries clients' queries over the sessions between workers, to a worker that accepts no
// connection. The reply is pulled one block at a time. If a message is lost, the client times out.
class QueryRelay {
 public:
  // Returns false if the destination is unreachable.
  using Sender = std::function<bool(const WorkerName&, RelayedQuery)>;

  QueryRelay(asio::io_context& io_context, Sender send_message, QueryHandler handle_request)
      : io_context_(io_context),
        send_message_(std::move(send_message)),
        handle_request_(std::move(handle_request)) {}

  void ForwardRequest(const WorkerName& destination, Bytes request, const QueryResponder& respond);
  void OnMessage(const WorkerName& source, const RelayedQuery& message);

 private:
  struct Exchange {
    asio::steady_timer expiry_timer;
    QueryResponder respond;  // Set on the worker that has the client's connection.
    Bytes received_bytes;
    SharedBytes reply_body;  // Set on the worker that answers.
  };

  // Creates the exchange if it is new, and erases it after `lifetime`.
  Exchange& RenewExchange(uint64_t id, Duration lifetime);
  void SendReply(const WorkerName& destination, uint64_t id, const QueryReply& reply);
  void SendBlock(const WorkerName& destination, uint64_t id, uint64_t offset);
  void ReceiveReply(const WorkerName& source, const RelayedQuery& message);

  asio::io_context& io_context_;
  const Sender send_message_;
  const QueryHandler handle_request_;
  std::map<uint64_t, Exchange> exchanges_;
  std::random_device random_device_;
};

}  // namespace farpipe
