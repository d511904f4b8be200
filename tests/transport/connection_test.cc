#include "transport/connection.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "transport/socket.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

constexpr int kFrameCount = 20;

Task<> SendFrames(ConnectionPtr connection, std::string address, const TlsContext& context) {
  connection->SetTimeout(std::chrono::minutes(1));
  co_await connection->ConnectSocket(address, std::string(), 0);
  co_await connection->Authenticate(context, Connection::Role::kClient);
  for (int index = 0; index < kFrameCount; ++index) {
    connection->AppendMessage(index);
    co_await connection->Flush();
  }
  connection->ClearTimeout();
}

Task<> ReceiveFrames(tcp::acceptor& acceptor, const TlsContext& context, std::vector<int>& values) {
  tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
  const auto connection = std::make_shared<Connection>(std::move(socket));
  co_await connection->Authenticate(context, Connection::Role::kServer);
  while (values.size() < kFrameCount) {
    const int value = co_await connection->ReadMessage<int>("index");
    values.push_back(value);
  }
}

TEST(ConnectionTest, TheSendingKeyIsUpdatedAfterItsLimitOfRecords) {
  TlsContext context("a secret for the connection test");
  context.records_per_key = 4;
  int update_count = 0;
  SSL_CTX_set_msg_callback_arg(context.get(), &update_count);
  SSL_CTX_set_msg_callback(context.get(), [](int is_sent, int /*version*/, int content_type,
                                             const void* bytes, size_t, SSL*, void* count) {
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(bytes) == SSL3_MT_KEY_UPDATE) {
      ++*static_cast<int*>(count);
    }
  });
  asio::io_context io_context;
  tcp::acceptor acceptor = OpenListener(io_context.get_executor(), ParseAddress("127.0.0.1:0"), 0);
  const auto client = std::make_shared<Connection>(tcp::socket(io_context));
  std::vector<int> values;
  SpawnTask(io_context.get_executor(), ReceiveFrames(acceptor, context, values));
  SpawnTask(
      io_context.get_executor(),
      SendFrames(client, fmt::format("localhost:{}", acceptor.local_endpoint().port()), context));
  io_context.run();

  ASSERT_EQ(values.size(), kFrameCount);
  for (int index = 0; index < kFrameCount; ++index) EXPECT_EQ(values[index], index);
  EXPECT_EQ(update_count, 4);
}

// Both timers have expired when the loop starts, so both handlers are queued at once.
TEST(ConnectionTest, ClearTimeoutDisarmsAHandlerThatIsAlreadyQueued) {
  asio::io_context io_context;
  const auto connection = std::make_shared<Connection>(tcp::socket(io_context));
  asio::steady_timer earlier_timer(io_context, std::chrono::seconds(-2));
  earlier_timer.async_wait([&](asio::error_code) { connection->ClearTimeout(); });
  connection->SetTimeout(std::chrono::seconds(-1));
  io_context.run();
  EXPECT_TRUE(connection->IsOpen());
}

}  // namespace
}  // namespace farpipe
