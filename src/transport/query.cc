#include "transport/query.h"

#include <algorithm>
#include <optional>

#include "transport/handshake.h"

namespace farpipe {
namespace {

// How long a client may leave one frame of the reply unread.
constexpr Duration kServerTimeout = std::chrono::minutes(2);

constexpr uint32_t kFirstStableQueryVersion = 5;

// ReplyHeader::body_bytes of a progress report. Another header follows.
constexpr uint64_t kProgressMarker = UINT64_MAX;

// Followed by frames whose payloads make up the body.
struct ReplyHeader {
  std::string error;
  uint64_t body_bytes = 0;
  FARPIPE_FIELDS(error, body_bytes)
};

Task<QueryReply> RunHandler(ConnectionPtr connection, const QueryHandler& handler,
                            SharedBytes request) {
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
    connection->AppendMessage(ReplyHeader{"", kProgressMarker});
    connection->SetTimeout(kServerTimeout);
    co_await connection->Flush();
    connection->ClearTimeout();
  }
}

Task<> RunClient(ConnectionPtr connection, const std::string& address, const TlsContext& context,
                 const Frame& request, Duration timeout, bool is_stable, Bytes& body) {
  connection->SetTimeout(timeout);
  co_await connection->ConnectSocket(address, std::string(), /*socket_buffer_bytes=*/0);
  co_await connection->Authenticate(context, Connection::Role::kClient);
  connection->AppendMessage(
      Greeting{.purpose = is_stable ? Greeting::Purpose::kStableQuery : Greeting::Purpose::kQuery});
  connection->AppendFrame(request);
  co_await connection->Flush();
  const auto version = co_await connection->ReadMessage<uint32_t>("protocol version");
  if (!is_stable || version < kFirstStableQueryVersion) CheckProtocolVersion(version);
  ReplyHeader header{"", kProgressMarker};
  while (header.body_bytes == kProgressMarker) {
    header = co_await connection->ReadMessage<ReplyHeader>("query reply");
    connection->SetTimeout(timeout);
  }
  if (!header.error.empty()) throw QueryFailedError("{}", header.error);
  while (body.size() < header.body_bytes) {
    connection->SetTimeout(timeout);
    const Frame frame = co_await connection->ReadFrame();
    body.insert(body.end(), frame.payload.span().begin(), frame.payload.span().end());
  }
  connection->ClearTimeout();
}

}  // namespace

Task<> ServeQuery(ConnectionPtr connection, QueryHandler handler) {
  const Frame request = co_await connection->ReadFrame();
  connection->ClearTimeout();
  const QueryReply reply = co_await RunHandler(connection, handler, request.header);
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
                Duration timeout, bool is_stable) {
  const Frame frame{SharedBytes(std::move(request)), {}};
  Bytes body;
  const auto start_time = std::chrono::steady_clock::now();
  asio::io_context io_context;
  const auto connection = std::make_shared<Connection>(asio::ip::tcp::socket(io_context));
  SpawnTask(io_context.get_executor(),
            RunClient(connection, address, context, frame, timeout, is_stable, body));
  try {
    io_context.run();
  } catch (const MismatchError& error) {
    throw MismatchError("worker at {}: {}", address, error.what());
  } catch (const QueryFailedError& error) {
    throw QueryFailedError("worker at {}: {}", address, error.what());
  } catch (const Error& error) {
    if (std::chrono::steady_clock::now() - start_time >= timeout) {
      throw QueryTimeoutError("worker at {}: {}", address, error.what());
    }
    throw Error("worker at {}: {}", address, error.what());
  }
  return body;
}

}  // namespace farpipe
