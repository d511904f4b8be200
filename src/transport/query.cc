#include "transport/query.h"

#include <algorithm>
#include <optional>

#include "transport/handshake.h"
#include "transport/long_message.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

// How long a client may take for one block of the request or of the reply.
constexpr Duration kServerTimeout = std::chrono::minutes(2);

constexpr uint32_t kFirstStableQueryVersion = 5;
// Clients from this version on accept reports of progress in a stable query.
constexpr uint32_t kFirstStableProgressVersion = 11;

// ReplyHeader::body_bytes of a progress report. Another header follows.
constexpr uint64_t kProgressMarker = UINT64_MAX;

// Followed by frames whose payloads make up the body.
struct ReplyHeader {
  std::string error;
  uint64_t body_bytes = 0;
  FARPIPE_FIELDS(error, body_bytes)
};

Task<QueryReply> RunHandler(ConnectionPtr connection, const QueryHandler& handler,
                            SharedBytes request, bool sends_progress) {
  struct PendingReply {
    asio::steady_timer timer;
    std::optional<QueryReply> reply;
  };
  const asio::any_io_executor executor = co_await asio::this_coro::executor;
  const auto pending =
      std::make_shared<PendingReply>(PendingReply{asio::steady_timer(executor), std::nullopt});
  handler(request, [pending](QueryReply reply) {
    if (pending->reply && !pending->reply->is_progress) return;
    pending->reply = std::move(reply);
    pending->timer.cancel();
  });
  while (true) {
    if (!pending->reply) {
      asio::error_code cancelled;
      pending->timer.expires_after(kQueryHandlerTimeout);
      co_await pending->timer.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
    }
    const std::optional<QueryReply> reply = std::exchange(pending->reply, std::nullopt);
    if (!reply) throw Error("a query was not answered in time");
    if (!reply->is_progress) co_return *reply;
    if (!sends_progress) continue;
    connection->AppendMessage(ReplyHeader{"", kProgressMarker});
    connection->SetTimeout(kServerTimeout);
    co_await connection->Flush();
    connection->ClearTimeout();
  }
}

struct ClientQuery {
  std::string address;
  SharedBytes request;
  Duration timeout{};
  bool is_stable = false;
  Duration first_report_timeout{};
};

Task<> RunClient(ConnectionPtr connection, const TlsContext& context, const ClientQuery& query,
                 Bytes& body, Clock::time_point& deadline) {
  const auto set_timeout = [&](Duration timeout) {
    deadline = Clock::now() + timeout;
    connection->SetTimeout(timeout);
  };
  set_timeout(query.timeout);
  co_await connection->ConnectSocket(query.address, std::string(), /*socket_buffer_bytes=*/0);
  co_await connection->Authenticate(context, Connection::Role::kClient);
  connection->AppendMessage(Greeting{.purpose = query.is_stable ? Greeting::Purpose::kStableQuery
                                                                : Greeting::Purpose::kQuery});
  co_await WriteLongMessage(*connection, query.request, query.timeout);
  const auto version = co_await connection->ReadMessage<uint32_t>("protocol version");
  if (!query.is_stable || version < kFirstStableQueryVersion) CheckProtocolVersion(version);
  set_timeout(query.first_report_timeout);
  ReplyHeader header{"", kProgressMarker};
  while (header.body_bytes == kProgressMarker) {
    header = co_await connection->ReadMessage<ReplyHeader>("query reply");
    set_timeout(query.timeout);
  }
  if (header.error.starts_with(kNoRouteReason)) throw NoRouteError("{}", header.error);
  if (!header.error.empty()) throw QueryFailedError("{}", header.error);
  while (body.size() < header.body_bytes) {
    set_timeout(query.timeout);
    const Frame frame = co_await connection->ReadFrame();
    body.insert(body.end(), frame.payload.span().begin(), frame.payload.span().end());
  }
  connection->ClearTimeout();
}

}  // namespace

Task<> ServeQuery(ConnectionPtr connection, uint32_t client_version, QueryHandler handler) {
  Bytes request = co_await ReadLongMessage(*connection, kServerTimeout);
  connection->ClearTimeout();
  const bool sends_progress = client_version >= kFirstStableProgressVersion;
  const SharedBytes shared_request(std::move(request));
  const QueryReply reply = co_await RunHandler(connection, handler, shared_request, sends_progress);
  connection->AppendMessage(ReplyHeader{reply.error, reply.body.size()});
  size_t offset = 0;
  do {
    const size_t size = std::min(kMaxFramePayloadBytes, reply.body.size() - offset);
    if (size > 0) connection->AppendFrame({{}, reply.body.GetSlice(offset, size)});
    offset += size;
    connection->SetTimeout(kServerTimeout);
    co_await connection->Flush();
    co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  } while (offset < reply.body.size());
}

Bytes SendQuery(const std::string& address, const TlsContext& context, Bytes request,
                Duration timeout, bool is_stable, std::optional<Duration> first_report_timeout) {
  const ClientQuery query{address, SharedBytes(std::move(request)), timeout, is_stable,
                          first_report_timeout.value_or(timeout)};
  Bytes body;
  Clock::time_point deadline;  // Of the next progress.
  asio::io_context io_context;
  const auto connection = std::make_shared<Connection>(asio::ip::tcp::socket(io_context));
  SpawnTask(io_context.get_executor(), RunClient(connection, context, query, body, deadline));
  try {
    io_context.run();
  } catch (const MismatchError& error) {
    throw MismatchError("worker at {}: {}", address, error.what());
  } catch (const NoRouteError& error) {
    throw NoRouteError("worker at {}: {}", address, error.what());
  } catch (const QueryFailedError& error) {
    throw QueryFailedError("worker at {}: {}", address, error.what());
  } catch (const Error& error) {
    if (Clock::now() >= deadline) {
      throw QueryTimeoutError("worker at {}: {}", address, error.what());
    }
    throw Error("worker at {}: {}", address, error.what());
  }
  return body;
}

}  // namespace farpipe
