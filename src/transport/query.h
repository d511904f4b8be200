#pragma once

// The client channel: one request and one reply, each of any size, per connection.

#include <functional>
#include <optional>
#include <string>

#include "transport/connection.h"

namespace farpipe {

struct QueryReply {
  std::string error;  // Empty on success.
  SharedBytes body;
  // The reply follows later, and the client's timeout restarts.
  bool is_progress = false;
  std::shared_ptr<void> completion_token;  // Released once the reply is sent, or cannot be.
};

// Must be called once without `is_progress`, on the transport's thread.
using QueryResponder = std::function<void(QueryReply)>;
using QueryHandler = std::function<void(const SharedBytes& request, QueryResponder respond)>;

// The longest that a handler may go without a reply or a report of progress. No client waits
// longer.
inline constexpr Duration kQueryHandlerTimeout = std::chrono::minutes(2);

// Answers the request that follows the greeting on `connection`.
Task<> ServeQuery(ConnectionPtr connection, uint32_t client_version, QueryHandler handler);

// The worker neither answered nor refused the connection.
class QueryTimeoutError : public Error {
 public:
  using Error::Error;
};

// The worker has answered with an error.
class QueryFailedError : public Error {
 public:
  using Error::Error;
};

// Begins the error of a relay that cannot reach the worker now. The worker's name follows.
inline constexpr std::string_view kNoRouteReason = "it has no route to worker";

class NoRouteError : public QueryFailedError {
 public:
  using QueryFailedError::QueryFailedError;
};

// Blocks until the reply is complete. Throws Error, naming `address`, if the worker is unreachable,
// has another secret, reports an error, or makes no progress for `timeout`. Only a stable query
// works between protocol versions. `first_report_timeout` replaces `timeout` from the worker's
// protocol version to its first reply or progress, for workers of releases that report none.
Bytes SendQuery(const std::string& address, const TlsContext& context, Bytes request,
                Duration timeout, bool is_stable = false,
                std::optional<Duration> first_report_timeout = std::nullopt);

}  // namespace farpipe
