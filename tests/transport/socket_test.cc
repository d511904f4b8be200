#include "transport/socket.h"

#include <gmock/gmock.h>

#include <climits>

#include "transport/congestion_control.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

TEST(SocketTest, QueuedConnectionsAreAcceptedInBatchesWithoutTheClosedOnes) {
  asio::io_context io_context;
  tcp::acceptor acceptor = OpenListener(io_context.get_executor(), ParseAddress("127.0.0.1:0"), 0);
  std::vector<tcp::socket> clients;
  for (int index = 0; index < 5; ++index) {
    clients.emplace_back(io_context).connect(acceptor.local_endpoint());
  }
  // With this option, `close` returns once the listener's side has acknowledged it.
  clients[1].set_option(tcp::socket::linger(true, 60));
  clients[1].close();

  const std::vector<tcp::socket> batch = AcceptQueuedConnections(acceptor, 3);
  ASSERT_EQ(batch.size(), 2);
  EXPECT_EQ(batch[0].remote_endpoint(), clients[0].local_endpoint());
  EXPECT_EQ(batch[1].remote_endpoint(), clients[2].local_endpoint());
  EXPECT_EQ(AcceptQueuedConnections(acceptor, 3).size(), 2);
  EXPECT_TRUE(AcceptQueuedConnections(acceptor, 3).empty());
}

TEST(SocketTest, AReducedBufferSizeIsReportedWithTheKernelsLimit) {
  EXPECT_THAT(ListSocketWarnings(0, false), testing::IsEmpty());
  EXPECT_THAT(ListSocketWarnings(16 << 10, false), testing::IsEmpty());
  EXPECT_THAT(ListSocketWarnings(INT_MAX, false),
              testing::ElementsAre(testing::HasSubstr("net.core.wmem_max"),
                                   testing::HasSubstr("net.core.rmem_max")));
}

TEST(SocketTest, ARefusalOfBbrHasAReason) {
  asio::io_context io_context;
  asio::ip::udp::socket socket(io_context, asio::ip::udp::v4());
  EXPECT_NE(SelectBbr(socket.native_handle()), "");
}

}  // namespace
}  // namespace farpipe
