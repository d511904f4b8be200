#include "monitor/http_server.h"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/listener.h>
#include <fcntl.h>

#include <csignal>

#include "base/descriptor_limit.h"
#include "base/error.h"
#include "transport/socket.h"

namespace farpipe {
namespace {

constexpr int kIdleTimeoutSeconds = 10;
constexpr int kMaxHeaderBytes = 32 << 10;
constexpr size_t kMaxUnparsedBytes = size_t{4} * kMaxHeaderBytes;
constexpr int kHttpForbidden = 403;
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};
constexpr timeval kStopPollInterval{0, 100'000};

void SendResponse(evhttp_request* request, int status, const char* content_type,
                  std::string_view body) {
  evkeyvalq* const headers = evhttp_request_get_output_headers(request);
  evhttp_add_header(headers, "Content-Type", content_type);
  evhttp_add_header(headers, "Cache-Control", "no-store");
  evhttp_add_header(headers, "Content-Security-Policy", "default-src 'self'; img-src data:");
  evhttp_add_header(headers, "X-Content-Type-Options", "nosniff");
  evbuffer_add(evhttp_request_get_output_buffer(request), body.data(), body.size());
  evhttp_send_reply(request, status, /*reason=*/nullptr, /*databuf=*/nullptr);
}

void SendError(evhttp_request* request, int status, std::string_view message) {
  SendResponse(request, status, "text/plain; charset=utf-8", fmt::format("{}\n", message));
}

// A web site can make its own name resolve to 127.0.0.1, but cannot change the Host header.
bool HasLoopbackHost(evhttp_request* request) {
  const char* const header = evhttp_request_get_host(request);
  const std::string host = header != nullptr ? header : "localhost";
  asio::error_code error;
  return host == "localhost" || host == "[::1]" ||
         asio::ip::make_address(host, error).is_loopback();
}

// libevent keeps reading while a response is unsent, and its limits cover only what it has parsed.
void CloseIfInputExceedsLimit(evbuffer* input, const evbuffer_cb_info* /*change*/, void* context) {
  if (evbuffer_get_length(input) <= kMaxUnparsedBytes) return;
  bufferevent_trigger_event(static_cast<bufferevent*>(context), BEV_EVENT_READING | BEV_EVENT_ERROR,
                            BEV_TRIG_DEFER_CALLBACKS);
}

// Removes the descriptor's events before closing it, because another thread may reuse its number.
// libevent would close it only after a burst of accepts, which could exhaust the descriptors.
void ReleaseConnection(bufferevent* connection) {
  const evutil_socket_t descriptor = bufferevent_getfd(connection);
  bufferevent_setfd(connection, -1);
  evutil_closesocket(descriptor);
  bufferevent_decref(connection);
}

}  // namespace

HttpServer::HttpServer(const Address& address)
    : event_base_(event_base_new(), event_base_free),
      server_(evhttp_new(event_base_.get()), evhttp_free) {
  asio::io_context io_context;
  asio::ip::tcp::acceptor acceptor =
      OpenListener(io_context.get_executor(), address, /*socket_buffer_bytes=*/0);
  port_ = acceptor.local_endpoint().port();
  is_loopback_ = acceptor.local_endpoint().address().is_loopback();
  acceptor.native_non_blocking(true);
  fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  evhttp_bound_socket* const socket =
      evhttp_accept_socket_with_handle(server_.get(), acceptor.release());
  FARPIPE_CHECK(socket != nullptr);
  // By default, a lack of descriptors prints a warning in a busy loop.
  evconnlistener_set_error_cb(evhttp_bound_socket_get_listener(socket), [](evconnlistener*, void*) {
    std::this_thread::sleep_for(kAcceptRetryInterval);
  });
  evhttp_set_bevcb(
      server_.get(),
      [](event_base* /*base*/, void* self) {
        return static_cast<HttpServer*>(self)->AddConnection();
      },
      this);
  evhttp_set_allowed_methods(server_.get(), EVHTTP_REQ_GET);
  evhttp_set_timeout(server_.get(), kIdleTimeoutSeconds);
  evhttp_set_max_headers_size(server_.get(), kMaxHeaderBytes);
  evhttp_set_max_body_size(server_.get(), 0);
  evhttp_set_gencb(
      server_.get(),
      [](evhttp_request* request, void* self) {
        static_cast<HttpServer*>(self)->HandleRequest(request);
      },
      this);
}

HttpServer::~HttpServer() {
  is_stopping_ = true;
  if (thread_.joinable()) thread_.join();
}

void HttpServer::Start(std::map<std::string, Route> routes) {
  routes_ = std::move(routes);
  thread_ = std::thread([this] {
    // Signals belong to the other threads, and a client that disconnects must not raise SIGPIPE.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (!is_stopping_) {
      event_base_loopexit(event_base_.get(), &kStopPollInterval);
      do {
        event_base_loop(event_base_.get(), EVLOOP_ONCE);
        ReleaseEndedConnections();
      } while (event_base_got_exit(event_base_.get()) == 0);
    }
  });
}

void HttpServer::ReleaseEndedConnections() {
  std::erase_if(connections_, [](const std::shared_ptr<bufferevent>& connection) {
    bufferevent_event_cb on_event = nullptr;  // Null once the server has freed the connection.
    bufferevent_getcb(connection.get(), nullptr, nullptr, &on_event, nullptr);
    return on_event == nullptr;
  });
}

bufferevent* HttpServer::AddConnection() {
  ReleaseEndedConnections();
  if (connections_.size() >= GetMaxAnonymousConnectionCount()) {
    bufferevent_trigger_event(connections_.front().get(), BEV_EVENT_READING | BEV_EVENT_EOF, 0);
    ReleaseEndedConnections();
  }
  bufferevent* const connection =
      bufferevent_socket_new(event_base_.get(), -1, BEV_OPT_CLOSE_ON_FREE);
  evbuffer_add_cb(bufferevent_get_input(connection), CloseIfInputExceedsLimit, connection);
  bufferevent_incref(connection);
  connections_.emplace_back(connection, ReleaseConnection);
  return connection;
}

void HttpServer::HandleRequest(evhttp_request* request) const {
  const evhttp_uri* const uri = evhttp_request_get_evhttp_uri(request);
  const char* const path = evhttp_uri_get_path(uri);
  const char* const query = evhttp_uri_get_query(uri);
  const auto route = routes_.find(path != nullptr ? path : "");
  if (is_loopback_ && !HasLoopbackHost(request)) {
    return SendError(request, kHttpForbidden, "the host must be localhost or a loopback address");
  }
  if (route == routes_.end()) return SendError(request, HTTP_NOTFOUND, "no such page");
  try {
    SendResponse(request, HTTP_OK, route->second.content_type,
                 route->second.create_body(query != nullptr ? query : ""));
  } catch (const std::exception& error) {
    SendError(request, HTTP_SERVUNAVAIL, error.what());
  }
}

}  // namespace farpipe
