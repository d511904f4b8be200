#include "transport/connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cerrno>
#include <cstring>

#include "transport/output_bio.h"
#include "transport/round_trip_time.h"
#include "transport/socket.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxStagedPieceBytes = 4 << 10;
// Less leaves in TCP's initial window.
constexpr size_t kMinBurstBytes = 16 << 10;
// One recv() fetches several TLS records.
constexpr size_t kReadBufferBytes = 64 << 10;

// A server that cannot verify the client's PSK binder answers with one of the two alerts.
bool IsSecretMismatch(int openssl_reason) {
  return openssl_reason == SSL_R_BINDER_DOES_NOT_VERIFY ||
         openssl_reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
         openssl_reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
}

std::string DescribeTimeout(Duration timeout) {
  return fmt::format("no answer in {} ms", timeout.count() / 1000);
}

tcp_info GetTcpInfo(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Connection::Connection(tcp::socket socket)
    : socket_(std::move(socket)), timer_(socket_.get_executor()) {}

void Connection::SetTimeout(Duration timeout) {
  timeout_ = timeout;
  timer_.expires_after(timeout);
  timer_.async_wait([weak_self = weak_from_this(), timeout,
                     expiry = timer_.expiry()](asio::error_code cancelled) {
    // A handler that is already queued is not cancelled, and may follow MoveToExecutor.
    const ConnectionPtr self = weak_self.lock();
    if (self && !cancelled && self->timer_.expiry() == expiry)
      self->Close(DescribeTimeout(timeout));
  });
}

Task<> Connection::ConnectSocket(std::string address, std::string proxy, int socket_buffer_bytes) {
  ClearTimeout();
  route_.endpoints = co_await ResolveAddress(ParseAddress(proxy.empty() ? address : proxy));
  route_.address = address;
  route_.proxy = proxy;
  route_.socket_buffer_bytes = socket_buffer_bytes;
  co_await ConnectRoute();
}

Task<> Connection::ConnectEndpoints(std::vector<tcp::endpoint> endpoints, int socket_buffer_bytes) {
  route_ = {.endpoints = std::move(endpoints), .socket_buffer_bytes = socket_buffer_bytes};
  return ConnectRoute();
}

Task<> Connection::ConnectSocketLike(const Connection& other) {
  route_ = other.route_;
  limits_segment_size_ = other.limits_segment_size_;
  return ConnectRoute();
}

Task<std::string> Connection::ConnectEndpoint(tcp::endpoint endpoint) {
  CheckOpen();
  asio::error_code error;
  socket_.close(error);
  socket_.open(endpoint.protocol(), error);
  if (error) co_return error.message();
  ConfigureSocket(socket_.native_handle(), route_.socket_buffer_bytes);
  if (limits_segment_size_) LimitSegmentSize(socket_.native_handle());
  timer_.expires_after(timeout_);
  timer_.async_wait([weak_self = weak_from_this(), expiry = timer_.expiry()](asio::error_code) {
    // A handler that is already queued is not cancelled, so the expiry identifies the attempt.
    const ConnectionPtr self = weak_self.lock();
    asio::error_code ignored;
    if (self && self->timer_.expiry() == expiry) self->socket_.cancel(ignored);
  });
  co_await socket_.async_connect(endpoint, asio::redirect_error(asio::use_awaitable, error));
  SetTimeout(timeout_);
  CheckOpen();
  if (error == asio::error::operation_aborted) co_return DescribeTimeout(timeout_);
  co_return error ? error.message() : "";
}

Task<> Connection::ConnectRoute() {
  while (true) {
    const std::string failure = co_await ConnectEndpoint(route_.endpoints.at(0));
    if (failure.empty()) break;
    route_.endpoints.erase(route_.endpoints.begin());
    if (route_.endpoints.empty()) {
      throw Error("{}{}", route_.proxy.empty() ? "" : "proxy " + route_.proxy + ": ", failure);
    }
  }
  if (route_.proxy.empty()) co_return;
  try {
    co_await OpenProxyTunnel(socket_, route_.address);
  } catch (const Error&) {
    CheckOpen();
    throw;
  }
}

Task<> Connection::Authenticate(const TlsContext& context, Role role) {
  CheckOpen();
  socket_.non_blocking(true);
  records_per_key_ = context.records_per_key;
  ssl_.reset(SSL_new(context.get()), SSL_free);
  FARPIPE_CHECK(ssl_ != nullptr);
  // The trust store is empty, so a server that answers with a certificate is refused.
  if (role == Role::kClient) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE),
              CreateOutputBio(output_));
  while (true) {
    ERR_clear_error();
    const int result = role == Role::kClient ? SSL_connect(ssl_.get()) : SSL_accept(ssl_.get());
    std::exception_ptr failure;
    try {
      if (result <= 0) CheckNeedsInput(result);
    } catch (const Error&) {
      failure = std::current_exception();
    }
    co_await Flush();  // After a failure, this is the alert that tells the peer the cause.
    if (failure) std::rethrow_exception(failure);
    if (result == 1) break;
    co_await WaitForSocket(tcp::socket::wait_read);
  }
  if (!HasVerifiedSecret()) throw SecretMismatchError("the peer did not use the secret");
  SSL_set_default_read_buffer_len(ssl_.get(), kReadBufferBytes);
}

bool Connection::HasVerifiedSecret() const { return ssl_ && SSL_session_reused(ssl_.get()) == 1; }

void Connection::MoveToExecutor(const asio::any_io_executor& executor) {
  CheckOpen();
  try {
    const tcp protocol = socket_.local_endpoint().protocol();
    socket_ = tcp::socket(executor, protocol, socket_.release());
    socket_.non_blocking(true);
  } catch (const asio::system_error& error) {
    throw Error("cannot pass the connection to a network thread: {}", error.code().message());
  }
  timer_ = asio::steady_timer(executor);
}

// SO_RCVLOWAT would save wake-ups, but makes the kernel acknowledge every second packet instead of
// every read, which costs more (journal/traffic-cpu-time.md).
Task<Frame> Connection::ReadFrame() {
  while (true) {
    CheckOpen();
    const std::span<uint8_t> buffer = decoder_.GetInputBuffer();
    ERR_clear_error();
    const int result = SSL_read(ssl_.get(), buffer.data(), static_cast<int>(buffer.size()));
    read_bytes_.store(BIO_number_read(SSL_get_rbio(ssl_.get())), std::memory_order_relaxed);
    if (result <= 0) {
      CheckNeedsInput(result);
      co_await WaitForSocket(tcp::socket::wait_read);
    } else if (std::optional<Frame> frame = decoder_.CommitInput(result)) {
      co_return *std::move(frame);
    }
  }
}

void Connection::AppendFrame(const Frame& frame) {
  const FramePrefix prefix = EncodeFramePrefix(frame);
  for (const ByteSpan piece : {ByteSpan(prefix), frame.header.span(), frame.payload.span()}) {
    if (piece.size() <= kMaxStagedPieceBytes) {
      staged_bytes_.insert(staged_bytes_.end(), piece.begin(), piece.end());
    } else {
      EncryptStagedBytes();
      Encrypt(piece);
    }
  }
}

size_t Connection::GetOutputBytes() const { return staged_bytes_.size() + output_.size(); }

Task<> Connection::Flush() {
  EncryptStagedBytes();
  if (output_.size() >= kMinBurstBytes) {
    bbr_restarter_.OnBurst(socket_.native_handle(), BbrRestarter::Clock::now());
  }
  size_t sent_bytes = 0;
  while (true) {
    CheckOpen();
    // Read in every iteration, because the reading task may append a TLS alert.
    const size_t total_bytes = output_.size();
    if (sent_bytes == total_bytes) break;
    asio::error_code error;
    sent_bytes += socket_.send(asio::buffer(output_) + sent_bytes, 0, error);
    if (error && error != asio::error::would_block) throw Error("{}", error.message());
    if (sent_bytes == total_bytes) continue;
    bbr_restarter_.OnBlocked(socket_.native_handle(), BbrRestarter::Clock::now());
    co_await WaitForSocket(tcp::socket::wait_write);
    bbr_restarter_.OnUnblocked(BbrRestarter::Clock::now());
  }
  output_.clear();
}

Duration Connection::GetRoundTripTime() { return Duration(GetTcpInfo(socket_).tcpi_rtt); }

Duration Connection::GetMinRoundTripTime() {
  return farpipe::GetMinRoundTripTime(socket_.native_handle());
}

bool Connection::IsRetransmitting() { return GetTcpInfo(socket_).tcpi_ca_state >= TCP_CA_Recovery; }

bool Connection::IsUnacknowledged() {
  constexpr int kMinRetransmissionCount = 3;
  return GetTcpInfo(socket_).tcpi_retransmits >= kMinRetransmissionCount;
}

void Connection::ShutDownOutput() {
  asio::error_code ignored;
  socket_.shutdown(tcp::socket::shutdown_send, ignored);
}

void Connection::Close(const std::string& reason) {
  if (!IsOpen()) return;
  close_reason_ = reason;
  asio::error_code ignored;
  socket_.close(ignored);
  timer_.cancel();
}

void Connection::CheckOpen() const {
  if (!IsOpen()) throw Error("{}", close_reason_);
}

void Connection::Encrypt(ByteSpan plaintext) {
  if (key_record_count_ >= records_per_key_) {
    // The next SSL_write sends the update. The peer updates its own key on its own count.
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      throw Error("TLS: cannot update the key of a failed connection");
    }
    key_record_count_ = 0;
  }
  key_record_count_ += plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  if (SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) {
    throw Error("TLS: cannot write to a failed connection");
  }
}

void Connection::EncryptStagedBytes() {
  if (!staged_bytes_.empty()) Encrypt(staged_bytes_);
  staged_bytes_.clear();
}

Task<> Connection::WaitForSocket(asio::socket_base::wait_type type) {
  asio::error_code error;
  co_await socket_.async_wait(type, asio::redirect_error(asio::use_awaitable, error));
  CheckOpen();
  if (error) throw Error("{}", error.message());
}

void Connection::CheckNeedsInput(int result) const {
  const int system_error = errno;
  const int ssl_error = SSL_get_error(ssl_.get(), result);
  if (ssl_error == SSL_ERROR_WANT_READ) return;
  if (ssl_error == SSL_ERROR_SYSCALL) throw Error("{}", std::strerror(system_error));
  if (ssl_error != SSL_ERROR_SSL) throw Error("{}", kEndOfFileReason);
  const auto code = ERR_peek_error();
  if (IsSecretMismatch(ERR_GET_REASON(code))) throw SecretMismatchError("the secrets differ");
  const char* const reason = ERR_reason_error_string(code);
  throw Error("TLS: {}", reason != nullptr ? reason : "unknown error");
}

}  // namespace farpipe
