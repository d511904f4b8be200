// Times are asserted only as lower bounds, which no load on the machine can violate.

#include <gmock/gmock.h>
#include <poll.h>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <future>

#include "base/bytes.h"
#include "launcher/proxy_process.h"

namespace farpipe {
namespace {

using asio::ip::tcp;
using ::testing::HasSubstr;
using Clock = std::chrono::steady_clock;

constexpr double kBytesPerSecond = 4e6;
constexpr double kDelaySeconds = 0.02;

double GetSecondsSince(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

Bytes CreatePattern(size_t size) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = index % 251;
  return bytes;
}

Bytes ReadBytes(tcp::socket& socket, size_t size) {
  Bytes bytes(size);
  asio::read(socket, asio::buffer(bytes));
  return bytes;
}

bool StaysSilent(tcp::socket& socket) {
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLIN};
  return poll(&descriptor, 1, 200) == 0;
}

struct Connection {
  tcp::socket client;
  tcp::socket server;
};

// Endpoints 0 and 1 are in the east, and endpoint 2 in the west.
class LinkProxyTest : public ::testing::Test {
 protected:
  LinkProxyTest() {
    for (const char* site : {"east", "east", "west"}) {
      acceptors_.emplace_back(io_context_, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
      topology_.endpoints.push_back({site, acceptors_.back().local_endpoint().port()});
    }
    topology_.links[{"east", "west"}] =
        topology_.links[{"west", "east"}] = {kBytesPerSecond, kDelaySeconds};
    proxy_.emplace(topology_);
  }

  tcp::socket SendRequest(int source, uint16_t port) {
    tcp::socket client(io_context_);
    client.connect({asio::ip::address_v4::loopback(), proxy_->proxy_ports()[source]});
    asio::write(client, asio::buffer(fmt::format("CONNECT 127.0.0.1:{} HTTP/1.1\r\n\r\n", port)));
    return client;
  }

  static std::string ReadResponse(tcp::socket& client) {
    std::string response;
    asio::read_until(client, asio::dynamic_buffer(response), "\r\n\r\n");
    return response;
  }

  Connection OpenConnection(int source, int destination) {
    tcp::socket client = SendRequest(source, topology_.endpoints[destination].port);
    EXPECT_THAT(ReadResponse(client), HasSubstr(" 200 "));
    return {std::move(client), acceptors_[destination].accept()};
  }

  asio::io_context io_context_;
  std::vector<tcp::acceptor> acceptors_;
  NetworkTopology topology_;
  std::optional<ProxyProcess> proxy_;
};

TEST_F(LinkProxyTest, ConnectionsShareTheRateAndAreCounted) {
  const Bytes payload = CreatePattern(1 << 20);
  std::array<Connection, 2> connections = {OpenConnection(0, 2), OpenConnection(1, 2)};
  const Clock::time_point start = Clock::now();
  std::vector<std::future<void>> transfers;
  for (Connection& connection : connections) {
    transfers.push_back(std::async(std::launch::async,
                                   [&] { asio::write(connection.client, asio::buffer(payload)); }));
    transfers.push_back(std::async(std::launch::async, [&] {
      EXPECT_EQ(ReadBytes(connection.server, payload.size()), payload);
    }));
  }
  transfers.clear();
  EXPECT_GE(GetSecondsSince(start), 2.0 * payload.size() / kBytesPerSecond + kDelaySeconds);
  EXPECT_EQ((proxy_->GetLinkByteCounts()[{"east", "west"}]), 2 * payload.size());
  EXPECT_EQ((proxy_->GetLinkByteCounts()[{"west", "east"}]), 0);
}

TEST_F(LinkProxyTest, DelaysBothDirectionsAndForwardsTheEndOfStream) {
  Connection connection = OpenConnection(0, 2);
  const Clock::time_point start = Clock::now();
  asio::write(connection.client, asio::buffer("a", 1));
  asio::write(connection.server, asio::buffer(ReadBytes(connection.server, 1)));
  EXPECT_EQ(ReadBytes(connection.client, 1), Bytes{'a'});
  EXPECT_GE(GetSecondsSince(start), 2 * kDelaySeconds);
  connection.client.close();
  EXPECT_THROW(ReadBytes(connection.server, 1), asio::system_error);
}

TEST_F(LinkProxyTest, BoundsItsBuffersWhenTheReceiverDoesNotRead) {
  Connection connection = OpenConnection(0, 1);
  connection.client.non_blocking(true);
  const Bytes payload(1 << 16);
  size_t sent_bytes = 0;
  pollfd descriptor{.fd = connection.client.native_handle(), .events = POLLOUT};
  while (poll(&descriptor, 1, 300) == 1) {
    sent_bytes += connection.client.write_some(asio::buffer(payload));
    ASSERT_LT(sent_bytes, 64 << 20);
  }
  EXPECT_EQ(ReadBytes(connection.server, sent_bytes), Bytes(sent_bytes));
}

TEST_F(LinkProxyTest, OneWayPartitionHoldsBytesUntilItHeals) {
  Connection connection = OpenConnection(0, 1);
  proxy_->SetPartitions({{{0}, {1}, Partition::Mode::kOneWay}});
  asio::write(connection.client, asio::buffer("a", 1));
  asio::write(connection.server, asio::buffer("b", 1));
  EXPECT_EQ(ReadBytes(connection.client, 1), Bytes{'b'});
  EXPECT_TRUE(StaysSilent(connection.server));
  proxy_->SetPartitions({});
  EXPECT_EQ(ReadBytes(connection.server, 1), Bytes{'a'});
}

TEST_F(LinkProxyTest, TwoWayPartitionHidesClosesAndConnectsButSparesOtherPairs) {
  Connection connection = OpenConnection(0, 2);
  proxy_->SetPartitions({{{0}, {2}, Partition::Mode::kTwoWay}});
  connection.server.close();
  EXPECT_TRUE(StaysSilent(connection.client));
  tcp::socket client = SendRequest(2, topology_.endpoints[0].port);
  EXPECT_TRUE(StaysSilent(client));
  OpenConnection(1, 2);
}

TEST_F(LinkProxyTest, FirewallBlocksOnlyConnectsFromItsSources) {
  proxy_->SetPartitions({{{0}, {2}, Partition::Mode::kFirewall}});
  tcp::socket client = SendRequest(0, topology_.endpoints[2].port);
  EXPECT_TRUE(StaysSilent(client));
  Connection connection = OpenConnection(2, 0);
  asio::write(connection.server, asio::buffer("a", 1));
  EXPECT_EQ(ReadBytes(connection.client, 1), Bytes{'a'});
}

TEST_F(LinkProxyTest, RefusesAnAddressOutsideTheTopology) {
  const tcp::acceptor other(io_context_, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  tcp::socket client = SendRequest(0, other.local_endpoint().port());
  EXPECT_THAT(ReadResponse(client), HasSubstr(" 403 "));
}

}  // namespace
}  // namespace farpipe
