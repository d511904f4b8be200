#include "transport/test_peer.h"

namespace farpipe {
namespace {

// The timeout of a handshake is then far longer than kMaxHelloDelay.
TransportOptions CreateLongTimeoutOptions(const std::string& name) {
  TransportOptions options = CreateOptions(name);
  options.peer_timeout = std::chrono::seconds(60);
  return options;
}

// The server's hello is created when it is sent, so it has what the client has waited for.
TEST_F(TransportTest, ADelayedHelloHasTheLaterStateAndOpensASession) {
  TestPeer& client = AddPeer(CreateLongTimeoutOptions("a"));
  TestPeer& server = AddPeer(CreateLongTimeoutOptions("b"));
  client.join_state.join_addresses = {server.GetAddress()};
  ASSERT_TRUE(client.join_state.IsLikelyDeclined());
  server.delays_hellos = true;
  client.transport.Connect(server.GetAddress());
  ASSERT_TRUE(RunUntil([&] { return server.delayed_hello_count > 0; }));
  EXPECT_THAT(client.hellos, testing::IsEmpty());
  server.join_state.is_running = true;
  server.delays_hellos = false;
  ASSERT_TRUE(RunUntil([&] { return client.open_peers.contains("b"); }));
  EXPECT_TRUE(client.hellos.at(0).join_state.is_running);
}

TEST_F(TransportTest, AHelloIsDelayedOnlyForALimitedTime) {
  TestPeer& client = AddPeer(CreateLongTimeoutOptions("a"));
  TestPeer& server = AddPeer(CreateLongTimeoutOptions("b"));
  server.delays_hellos = true;
  ConnectPeers(client, server);
  EXPECT_GT(server.delayed_hello_count, 0);
}

}  // namespace
}  // namespace farpipe
