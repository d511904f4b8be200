#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/error.h"
#include "base/serialize.h"
#include "transport/asio.h"
#include "transport/congestion_control.h"
#include "transport/frame_codec.h"
#include "transport/tls_context.h"

namespace farpipe {

// The message of the Error for an orderly close by the peer.
inline constexpr std::string_view kEndOfFileReason = "the peer closed the connection";

// The peer has another secret, run or protocol version, so retrying cannot succeed.
class MismatchError : public Error {
 public:
  using Error::Error;
};

// The TLS handshake has failed as it does between different secrets. That is not authenticated:
// whoever answers at the address, or is on the path, can cause it.
class SecretMismatchError : public MismatchError {
 public:
  using MismatchError::MismatchError;
};

// Frames over one TLS connection. One task may read while another writes; both keep the connection
// alive with a shared_ptr. Every failure is an Error.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum class Role : uint8_t { kClient, kServer };

  // `socket` is an accepted socket, or a closed one for ConnectSocket.
  explicit Connection(asio::ip::tcp::socket socket);

  // Closes the connection after `timeout`, unless another call or ClearTimeout comes first.
  void SetTimeout(Duration timeout);
  // A new expiry also disarms a handler that is already queued, which cancel() does not.
  void ClearTimeout() { timer_.expires_at(asio::steady_timer::time_point::max()); }

  // Call it before connecting. See LimitSegmentSize.
  void set_limits_segment_size(bool value) { limits_segment_size_ = value; }
  // Connects to `address`, through the HTTP proxy at `proxy` unless that is empty. The duration of
  // the last SetTimeout applies to each IP address in turn, and not to the name lookup.
  Task<> ConnectSocket(std::string address, std::string proxy, int socket_buffer_bytes);
  // The same for the result of an earlier lookup, without a proxy.
  Task<> ConnectEndpoints(std::vector<asio::ip::tcp::endpoint> endpoints, int socket_buffer_bytes);
  // Takes the same route as `other`, which is connected, without a lookup or failed attempts.
  Task<> ConnectSocketLike(const Connection& other);
  // Throws SecretMismatchError if the secrets differ. `context` must outlive the handshake.
  Task<> Authenticate(const TlsContext& context, Role role);
  // At a server this is true from the client's first message on, a round trip before Authenticate
  // returns. That message may be a replay, so it authenticates nothing.
  bool HasVerifiedSecret() const;

  asio::any_io_executor GetExecutor() { return socket_.get_executor(); }
  // Requires that no operation and no timeout is pending. Throws Error.
  void MoveToExecutor(const asio::any_io_executor& executor);

  Task<Frame> ReadFrame();
  // Appends to the output buffer. Not allowed while Flush is running.
  void AppendFrame(const Frame& frame);
  size_t GetOutputBytes() const;
  // Returns when the kernel has accepted the whole output buffer.
  Task<> Flush();

  // A message is a frame whose header is a serialized value.
  template <typename Message>
  void AppendMessage(const Message& message) {
    AppendFrame({SharedBytes(Serialize(message)), {}});
  }
  template <typename Message>
  Task<Message> ReadMessage(std::string_view description) {
    const Frame frame = co_await ReadFrame();
    co_return Deserialize<Message>(frame.header.span(), description);
  }

  // Another thread may call these five, but not during or after Close.
  // Counts ciphertext, so it grows while a TLS record or a frame is still incomplete.
  uint64_t GetReceivedBytes() const { return read_bytes_; }
  // The kernel's smoothed estimate, which includes the time in the link's queue.
  Duration GetRoundTripTime();
  Duration GetMinRoundTripTime();
  // Whether the kernel is repairing a loss, behind which later bytes wait.
  bool IsRetransmitting();
  // Whether the kernel has repeatedly sent one packet that is still not acknowledged.
  bool IsUnacknowledged();
  bool IsOpen() const { return close_reason_.empty(); }
  // The peer reads end of file after the bytes that were flushed.
  void ShutDownOutput();
  // Pending and later operations fail with the first `reason`.
  void Close(const std::string& reason);

 private:
  struct Route {
    std::vector<asio::ip::tcp::endpoint> endpoints;  // Of the first hop.
    std::string address;
    std::string proxy;
    int socket_buffer_bytes = 0;
  };

  Task<> ConnectRoute();
  // Returns the reason of the failure, or an empty string.
  Task<std::string> ConnectEndpoint(asio::ip::tcp::endpoint endpoint);
  void CheckOpen() const;
  void Encrypt(ByteSpan plaintext);
  void EncryptStagedBytes();
  Task<> WaitForSocket(asio::socket_base::wait_type type);
  // Call after an OpenSSL function returned `result` <= 0. Throws unless it needs more input.
  void CheckNeedsInput(int result) const;

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  Duration timeout_{};
  Route route_;
  bool limits_segment_size_ = false;
  uint64_t records_per_key_ = 0;
  uint64_t key_record_count_ = 0;  // At least the records that the sending key has protected.
  Bytes output_;                   // Ciphertext.
  std::shared_ptr<SSL> ssl_;       // Reads from the socket, and writes to `output_`.
  std::atomic<uint64_t> read_bytes_ = 0;  // From the socket.
  FrameDecoder decoder_;
  Bytes staged_bytes_;  // Short pieces of plaintext that will share a TLS record.
  BbrRestarter bbr_restarter_;
  std::string close_reason_;
};

using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace farpipe
