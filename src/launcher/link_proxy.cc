#include "launcher/link_proxy.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <limits>
#include <sstream>

#include "base/descriptor_limit.h"
#include "base/file_descriptor.h"
#include "base/log_output.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxRequestBytes = 1024;
constexpr int kSendBufferBytes = 256 << 10;
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

// The receive buffer of a proxy socket is its flow's queue at the bottleneck. The link of a socket
// is unknown when its window is negotiated, so all are sized for the slowest link.
int ComputeReceiveBufferBytes(const NetworkTopology& topology) {
  constexpr double kQueueSeconds = 0.005;
  constexpr double kMinBytes = 8 << 10;
  double bytes = 128 << 10;
  for (const auto& [sites, link] : topology.links) {
    bytes = std::min(bytes, link.bytes_per_second * kQueueSeconds);
  }
  return static_cast<int>(std::max(bytes, kMinBytes));
}

// Accepted sockets inherit these options from the acceptor.
template <typename Socket>
void OpenSocket(Socket& socket, int receive_buffer_bytes) {
  socket.open(tcp::v4());
  socket.set_option(tcp::no_delay(true));
  socket.set_option(asio::socket_base::receive_buffer_size(receive_buffer_bytes));
  socket.set_option(asio::socket_base::send_buffer_size(kSendBufferBytes));
  // With loopback's 64 KiB segments, a small window would reopen only on the persist timer.
  const int segment_bytes = std::min(receive_buffer_bytes / 4, 16 << 10);
  CheckSystemCall(setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes,
                             sizeof segment_bytes),
                  "set TCP_MAXSEG");
}

// A response fits in the empty send buffer. If the client is gone, its flow notices.
void SendResponse(tcp::socket& client, std::string_view status) {
  asio::error_code ignored_error;
  asio::write(client, asio::buffer(fmt::format("HTTP/1.1 {}\r\n\r\n", status)), ignored_error);
}

}  // namespace

// A connection from the CONNECT request until its flows start.
struct LinkProxy::Tunnel {
  int source = 0;
  int destination = 0;
  SocketPtr client;
  std::string request;
  asio::steady_timer timer;
};

LinkProxy::LinkProxy(asio::io_context& io_context, NetworkTopology topology)
    : io_context_(io_context),
      topology_(std::move(topology)),
      receive_buffer_bytes_(ComputeReceiveBufferBytes(topology_)) {
  for (int index = 0; index < std::ssize(topology_.endpoints); ++index) {
    endpoint_by_address_[FormatLoopbackAddress(topology_.endpoints[index].port)] = index;
    tcp::acceptor& acceptor = acceptors_.emplace_back(io_context_);
    OpenSocket(acceptor, receive_buffer_bytes_);
    acceptor.bind({asio::ip::address_v4::loopback(), 0});
    acceptor.listen();
    AcceptConnection(index);
  }
}

std::vector<uint16_t> LinkProxy::GetProxyPorts() const {
  std::vector<uint16_t> ports;
  for (const tcp::acceptor& acceptor : acceptors_)
    ports.push_back(acceptor.local_endpoint().port());
  return ports;
}

void LinkProxy::SetPartitions(std::vector<Partition> partitions) {
  partitions_ = std::move(partitions);
  for (const FlowEntry& entry : flows_) {
    if (const auto flow = entry.flow.lock()) {
      flow->SetBlocked(IsFlowBlocked(entry.source, entry.destination));
    }
  }
}

LinkByteCounts LinkProxy::GetLinkByteCounts() const {
  LinkByteCounts counts;
  for (const auto& [sites, link] : links_) counts[sites] = link.transmitted_bytes();
  return counts;
}

void LinkProxy::AcceptConnection(int source) {
  acceptors_[source].async_accept([this, source](const asio::error_code& error,
                                                 tcp::socket client) {
    if (error) {
      WarnOfSocketError(error);
      const auto timer = std::make_shared<asio::steady_timer>(io_context_, kAcceptRetryInterval);
      return timer->async_wait(
          [this, source, timer](const asio::error_code& /*error*/) { AcceptConnection(source); });
    }
    const auto tunnel =
        std::make_shared<Tunnel>(Tunnel{.source = source,
                                        .client = std::make_shared<tcp::socket>(std::move(client)),
                                        .timer = asio::steady_timer(io_context_)});
    asio::async_read_until(*tunnel->client, asio::dynamic_buffer(tunnel->request, kMaxRequestBytes),
                           "\r\n\r\n", [this, tunnel](const asio::error_code& read_error, size_t) {
                             std::erase(awaiting_request_, tunnel);
                             if (!read_error && tunnel->client->is_open()) HandleRequest(tunnel);
                           });
    // A worker sends its request at once, so the oldest of these is not a worker's.
    awaiting_request_.push_back(tunnel);
    if (awaiting_request_.size() > GetMaxAnonymousConnectionCount()) {
      awaiting_request_.front()->client->close();
      awaiting_request_.pop_front();
    }
    AcceptConnection(source);
  });
}

void LinkProxy::WarnOfSocketError(const asio::error_code& error) {
  if (std::exchange(has_warned_, true)) return;
  LogToStderr(
      "farpipe: warning: the link proxy cannot open a connection: {}; `ulimit "
      "-Hn` must allow two descriptors per connection between sites",
      error.message());
}

void LinkProxy::HandleRequest(const TunnelPtr& tunnel) {
  if (tunnel->request.find(topology_.proxy_token) == std::string::npos) {
    SendResponse(*tunnel->client, "407 Proxy Authentication Required");
    return;
  }
  std::string method;
  std::string address;
  std::istringstream(tunnel->request) >> method >> address;
  const auto endpoint = endpoint_by_address_.find(address);
  if (method != "CONNECT" || endpoint == endpoint_by_address_.end()) {
    SendResponse(*tunnel->client, "403 Not a worker of this launch");
    return;
  }
  tunnel->destination = endpoint->second;
  if (IsConnectBlocked(tunnel->source, tunnel->destination)) {
    // Never answers, and holds the socket until the client gives up.
    asio::async_read(*tunnel->client, asio::dynamic_buffer(tunnel->request, kMaxRequestBytes),
                     [tunnel](const asio::error_code& /*error*/, size_t) {});
    return;
  }
  // TCP's handshake takes one round trip.
  tunnel->timer.expires_after(GetLink(tunnel->source, tunnel->destination).delay() +
                              GetLink(tunnel->destination, tunnel->source).delay());
  tunnel->timer.async_wait(
      [this, tunnel](const asio::error_code& /*error*/) { ConnectToDestination(tunnel); });
}

void LinkProxy::ConnectToDestination(const TunnelPtr& tunnel) {
  const auto server = std::make_shared<tcp::socket>(io_context_);
  try {
    OpenSocket(*server, receive_buffer_bytes_);
  } catch (const asio::system_error& error) {
    return WarnOfSocketError(error.code());  // The client's connection closes, and it dials again.
  }
  server->async_connect(
      {asio::ip::address_v4::loopback(), topology_.endpoints[tunnel->destination].port},
      [this, tunnel, server](const asio::error_code& error) {
        SendResponse(*tunnel->client,
                     error ? "502 Bad Gateway\r\nDestination-Error: " + error.message() : "200 OK");
        if (error) return;
        StartFlow(tunnel->source, tunnel->destination, tunnel->client, server);
        StartFlow(tunnel->destination, tunnel->source, server, tunnel->client);
      });
}

void LinkProxy::StartFlow(int source, int destination, SocketPtr source_socket,
                          SocketPtr destination_socket) {
  source_socket->non_blocking(true);
  const auto flow = std::make_shared<EmulatedFlow>(
      GetLink(source, destination), std::move(source_socket), std::move(destination_socket));
  flow->SetBlocked(IsFlowBlocked(source, destination));
  flow->WaitForInput();
  if (flows_.size() == flows_.capacity()) {
    std::erase_if(flows_, [](const FlowEntry& entry) { return entry.flow.expired(); });
  }
  flows_.push_back({source, destination, flow});
}

EmulatedLink& LinkProxy::GetLink(int source, int destination) {
  const SitePair sites{topology_.endpoints[source].site, topology_.endpoints[destination].site};
  const auto listed = topology_.links.find(sites);
  const LinkProperties properties = listed != topology_.links.end()
                                        ? listed->second
                                        : LinkProperties{std::numeric_limits<double>::infinity()};
  const auto delay = std::chrono::duration_cast<LinkClock::duration>(
      std::chrono::duration<double>(properties.delay_seconds));
  return links_.try_emplace(sites, io_context_, properties.bytes_per_second, delay).first->second;
}

bool LinkProxy::IsFlowBlocked(int source, int destination) const {
  return std::any_of(partitions_.begin(), partitions_.end(), [&](const Partition& partition) {
    return (partition.mode != Partition::Mode::kFirewall &&
            partition.Separates(source, destination)) ||
           (partition.mode == Partition::Mode::kTwoWay && partition.Separates(destination, source));
  });
}

bool LinkProxy::IsConnectBlocked(int source, int destination) const {
  return IsFlowBlocked(destination, source) ||
         std::any_of(partitions_.begin(), partitions_.end(), [&](const Partition& partition) {
           return partition.Separates(source, destination);
         });
}

}  // namespace farpipe
