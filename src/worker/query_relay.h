#pragma once

#include <map>
#include <optional>
#include <random>

#include "protocol/messages/query.h"
#include "transport/query.h"

namespace farpipe {

// Carries clients' queries over the sessions between workers, to a worker that accepts no
// connection. The request and the reply travel one block at a time. The relay, which has the
// client's connection, polls a silent worker, and repeats what the answer shows to be lost. So a
// worker that restarts handles the request again.
class QueryRelay {
 public:
  // Returns false if the destination is unreachable.
  using Sender = std::function<bool(const WorkerName&, RelayedQuery)>;

  QueryRelay(asio::io_context& io_context, Sender send_message, QueryHandler handle_request,
             Duration poll_interval = std::chrono::seconds(1))
      : io_context_(io_context),
        send_message_(std::move(send_message)),
        handle_request_(std::move(handle_request)),
        poll_interval_(poll_interval) {}

  // Fails after `timeout` without progress, so no request is repeated once its client has left.
  void ForwardRequest(const WorkerName& destination, Bytes request, Duration timeout,
                      const QueryResponder& respond);
  void OnMessage(const WorkerName& source, const RelayedQuery& message);

 private:
  using Clock = std::chrono::steady_clock;

  // A query of this worker's client.
  struct OutgoingQuery {
    WorkerName destination;
    Bytes request;
    Duration timeout{};
    QueryResponder respond;
    Clock::time_point progress_time = Clock::now();
    uint64_t sequence = 0;
    uint64_t reply_id = 0;
    Bytes reply_body;  // As far as it has arrived.
  };
  // A query that this worker answers.
  struct IncomingQuery {
    asio::steady_timer expiry_timer;
    uint64_t reply_id = 0;
    Bytes request;  // As far as it has arrived.
    std::optional<QueryReply> reply;
  };

  bool SendToDestination(uint64_t id, RelayedQuery::Kind kind, uint64_t offset = 0);
  Task<> PollDestination(uint64_t id);
  void OnDestinationMessage(const RelayedQuery& message);
  void FinishQuery(uint64_t id, QueryReply reply);

  // Creates the query if it is new, and erases it once its relay falls silent.
  IncomingQuery& RenewIncomingQuery(uint64_t id);
  void OnRelayMessage(const WorkerName& relay, const RelayedQuery& message);
  void OnHandlerReply(const WorkerName& relay, uint64_t id, const QueryReply& reply);
  void SendReplyBlock(const WorkerName& relay, uint64_t id, uint64_t offset);
  uint64_t GenerateId() { return std::uniform_int_distribution<uint64_t>()(random_device_); }

  asio::io_context& io_context_;
  const Sender send_message_;
  const QueryHandler handle_request_;
  const Duration poll_interval_;
  std::map<uint64_t, OutgoingQuery> outgoing_queries_;
  std::map<uint64_t, IncomingQuery> incoming_queries_;
  std::random_device random_device_;
};

}  // namespace farpipe
