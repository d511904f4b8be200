#include "transport/socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/error.h"
#include "transport/congestion_control.h"
#include "transport/proxy_token.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

// Bytes that the kernel has accepted cannot be overtaken by a frame of higher priority. This much
// keeps a 200 Mbit/s link busy for 5 ms while the event loop waits for a core.
constexpr int kMaxUnsentBytes = 128 << 10;

// Autotuning stops at 4 MiB, which cannot fill 200 Mbit/s at 90 ms while a lost packet is being
// repaired. The kernel doubles this value.
constexpr int kSendBufferBytes = 4 << 20;

constexpr std::chrono::milliseconds kLookupPollInterval{2};

// SO_SNDBUF turns autotuning off, even if the kernel then grants far less than was asked for.
bool AllowsLargeSendBuffers() {
  int max_bytes = 0;
  std::ifstream("/proc/sys/net/core/wmem_max") >> max_bytes;
  return max_bytes >= kSendBufferBytes;
}

void SetSocketOption(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

tcp::acceptor OpenListener(const asio::any_io_executor& executor, const Address& address,
                           int socket_buffer_bytes) {
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(executor).resolve(address.host, std::to_string(address.port)).begin();
    tcp::acceptor acceptor(executor, endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    // Accepted sockets inherit the options.
    ConfigureSocket(acceptor.native_handle(), socket_buffer_bytes);
    acceptor.bind(endpoint);
    acceptor.listen();
    acceptor.non_blocking(true);
    return acceptor;
  } catch (const asio::system_error& error) {
    throw Error("cannot listen on {}: {}", FormatAddress(address), error.code().message());
  }
}

tcp::acceptor AdoptListener(const asio::any_io_executor& executor, int descriptor) {
  int family = AF_INET;
  socklen_t size_bytes = sizeof(family);
  getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &family, &size_bytes);
  tcp::acceptor acceptor(executor, family == AF_INET6 ? tcp::v6() : tcp::v4(), descriptor);
  acceptor.non_blocking(true);
  return acceptor;
}

std::vector<tcp::socket> AcceptQueuedConnections(tcp::acceptor& acceptor, int max_count) {
  std::vector<tcp::socket> sockets;
  for (int count = 0; count < max_count; ++count) {
    asio::error_code error;
    tcp::socket socket = acceptor.accept(error);
    if (error) break;
    pollfd hangup{.fd = socket.native_handle(), .events = POLLRDHUP};
    if (poll(&hangup, 1, 0) <= 0) sockets.push_back(std::move(socket));
  }
  return sockets;
}

void ConfigureSocket(int descriptor, int socket_buffer_bytes) {
  // A kernel that refuses BBR keeps its default; see ListSocketWarnings.
  SelectBbr(descriptor);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  if (socket_buffer_bytes > 0) {
    SetSocketOption(descriptor, SOL_SOCKET, SO_SNDBUF, socket_buffer_bytes);
    SetSocketOption(descriptor, SOL_SOCKET, SO_RCVBUF, socket_buffer_bytes);
  } else if (AllowsLargeSendBuffers()) {
    SetSocketOption(descriptor, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
  }
}

void LimitSegmentSize(int descriptor) {
  constexpr int kSegmentBytes = 1200;  // With its headers, below the minimum MTU of IPv6.
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_MAXSEG, kSegmentBytes);
}

std::vector<std::string> ListSocketWarnings(int socket_buffer_bytes, bool needs_bbr) {
  asio::io_context io_context;
  tcp::socket socket(io_context, tcp::v4());
  ConfigureSocket(socket.native_handle(), socket_buffer_bytes);
  std::vector<std::string> warnings;
  if (const std::string reason = SelectBbr(socket.native_handle()); needs_bbr && !reason.empty()) {
    warnings.push_back(fmt::format(
        "the kernel refuses BBR congestion control ({}), so lossy links will be slow; load the "
        "module tcp_bbr and add bbr to net.ipv4.tcp_allowed_congestion_control",
        reason));
  }
  const auto check_size = [&](auto option, const char* limit_name) {
    socket.get_option(option);
    if (option.value() >= socket_buffer_bytes) return;
    warnings.push_back(fmt::format(
        "the kernel reduces runtime.socket_buffer_bytes from {} to {}, and does not tune such a "
        "buffer; raise {}, or remove the setting",
        socket_buffer_bytes, option.value(), limit_name));
  };
  check_size(tcp::socket::send_buffer_size(), "net.core.wmem_max");
  check_size(tcp::socket::receive_buffer_size(), "net.core.rmem_max");
  return warnings;
}

Task<std::vector<tcp::endpoint>> ResolveAddress(Address address) {
  asio::error_code error;
  const asio::ip::address ip_address = asio::ip::make_address(address.host, error);
  if (!error) co_return std::vector<tcp::endpoint>(1, tcp::endpoint(ip_address, address.port));

  // A lookup blocks for 5 s per dead nameserver, and cannot be cancelled. Asio's resolver runs one
  // at a time, so each gets a thread of its own, which may outlive the event loop.
  std::packaged_task<std::vector<tcp::endpoint>()> lookup([address] {
    asio::io_context io_context;
    asio::error_code lookup_error;
    const auto results =
        tcp::resolver(io_context).resolve(address.host, std::to_string(address.port), lookup_error);
    if (lookup_error) throw Error("cannot resolve {}: {}", address.host, lookup_error.message());
    return std::vector<tcp::endpoint>(results.begin(), results.end());
  });
  std::future<std::vector<tcp::endpoint>> endpoints = lookup.get_future();
  try {
    std::thread(std::move(lookup)).detach();
  } catch (const std::system_error& thread_error) {
    throw Error("cannot create a thread to resolve {}: {}", address.host, thread_error.what());
  }
  while (endpoints.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    co_await SleepFor(kLookupPollInterval);
  }
  co_return endpoints.get();
}

Task<> OpenProxyTunnel(tcp::socket& socket, std::string address) {
  constexpr size_t kMaxResponseBytes = 8192;
  std::string request = fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", address);
  if (const char* const proxy_token = std::getenv(kProxyTokenVariable)) {
    request += fmt::format("Proxy-Authorization: Bearer {}\r\n", proxy_token);
  }
  request += "\r\n";
  asio::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  co_await asio::async_write(socket, asio::buffer(request), token);
  // A TLS server sends nothing before the client does, so this cannot read into the tunnel.
  std::string response;
  if (!error) {
    co_await asio::async_read_until(socket, asio::dynamic_buffer(response, kMaxResponseBytes),
                                    "\r\n\r\n", token);
  }
  if (error) throw Error("the proxy did not answer: {}", error.message());
  // The proxy of `launch` emulates a network, and must not appear in its errors.
  constexpr std::string_view kErrorHeader = "\r\nDestination-Error: ";
  if (const size_t offset = response.find(kErrorHeader); offset != std::string::npos) {
    const std::string value = response.substr(offset + kErrorHeader.size());
    throw Error("{}", value.substr(0, value.find('\r')));
  }
  const std::string status_line = response.substr(0, response.find('\r'));
  if (!status_line.starts_with("HTTP/1.1 200") && !status_line.starts_with("HTTP/1.0 200")) {
    throw Error("the proxy answered: {}", status_line);
  }
}

}  // namespace farpipe
