#pragma once

// The client channel: one request and one reply of any size per connection.

#include <functional>
#include <string>

#include "transport/connection.h"

namespace farpipe {

struct QueryReply {
  std::string error;  // Empty on success.
  SharedBytes body;
  // The reply follows later, and the client's timeout restarts. Not for a stable query.
  bool is_progress = false;
  std::shared_ptr<void> completion_token;  // Released once the reply is sent, or cannot be.
};

// Must be called once without `is_progress`, on the transport's thread.
using QueryResponder = std::function<void(QueryReply)>;
using QueryHandler = std::function<void(const SharedBytes& request, QueryResponder respond)>;

// The longest that a handler may take, such as one that saves a step or reads a corpus.
inline constexpr Duration kQueryHandlerTimeout = std::chrono::hours(2);

// Answers the request that follows the greeting on `connection`.
Task<> ServeQuery(ConnectionPtr connection, QueryHandler handler);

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

// Blocks until the reply is complete. Throws Error, naming `address`, if the worker is unreachable,
// has another secret, reports an error, or makes no progress for `timeout`. Only a stable query
// works between protocol versions.
Bytes SendQuery(const std::string& address, const TlsContext& context, Bytes request,
                Duration timeout, bool is_stable = false);

}  // namespace farpipe
