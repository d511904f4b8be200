// Clients without the secret do not close the handshakes of workers.

#include "transport/pending_handshakes.h"

#include "transport/test_peer.h"

namespace farpipe {
namespace {

using asio::ip::tcp;

class PendingHandshakesTest : public testing::Test {
 protected:
  static constexpr size_t kMaxCount = 8;

  ConnectionPtr AddIdleConnection(const std::string& host) {
    auto connection = std::make_shared<Connection>(tcp::socket(io_context_));
    handshakes_.AddConnection(connection, host, kMaxCount);
    return connection;
  }

  asio::io_context io_context_;
  PendingHandshakes handshakes_;
};

TEST_F(PendingHandshakesTest, AHostWithManyConnectionsEvictsOnlyItsOwnOldest) {
  const ConnectionPtr worker = AddIdleConnection("worker");
  std::vector<ConnectionPtr> others;
  for (size_t count = 0; count < 10 * kMaxCount; ++count) {
    others.push_back(AddIdleConnection("other"));
  }
  EXPECT_TRUE(worker->IsOpen());
  for (size_t index = 0; index < others.size(); ++index) {
    EXPECT_EQ(others[index]->IsOpen(), index > others.size() - kMaxCount);
  }
}

Task<> RunHandshake(ConnectionPtr connection, const TlsContext& context, Connection::Role role,
                    bool& has_finished) {
  co_await connection->Authenticate(context, role);
  has_finished = true;
}

TEST_F(PendingHandshakesTest, AClientWithTheSecretSurvivesItsRoundTrip) {
  const TlsContext context{std::string(kTestSecret)};
  tcp::acceptor acceptor(io_context_, {asio::ip::address_v4::loopback(), 0});
  asio::io_context client_context;
  tcp::socket socket(client_context);
  socket.connect(acceptor.local_endpoint());
  const auto client = std::make_shared<Connection>(std::move(socket));
  const auto server = std::make_shared<Connection>(acceptor.accept());
  handshakes_.AddConnection(server, "gateway", kMaxCount);
  bool has_client_finished = false;
  bool has_server_finished = false;
  SpawnTask(client_context.get_executor(),
            RunHandshake(client, context, Connection::Role::kClient, has_client_finished));
  SpawnTask(io_context_.get_executor(),
            RunHandshake(server, context, Connection::Role::kServer, has_server_finished));
  client_context.poll();
  while (!server->HasVerifiedSecret()) io_context_.run_one();
  ASSERT_FALSE(has_server_finished);

  for (size_t index = 0; index < 10 * kMaxCount; ++index) {
    AddIdleConnection(index % 2 == 0 ? "gateway" : std::to_string(index));
  }
  ASSERT_TRUE(server->IsOpen());
  client_context.run();
  io_context_.run();
  EXPECT_TRUE(has_client_finished && has_server_finished);
}

}  // namespace
}  // namespace farpipe
