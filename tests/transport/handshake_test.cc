#include "base/descriptor_limit.h"
#include "base/text_file.h"
#include "transport/address.h"
#include "transport/test_peer.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(TransportTest, SimultaneousDialsOpenOneSession) {
  for (int iteration = 0; iteration < 10; ++iteration) {
    TestPeer& first = AddPeer("a");
    TestPeer& second = AddPeer("b");
    first.transport.Connect(second.GetAddress());
    RunFor(iteration * 200us);
    second.transport.Connect(first.GetAddress());
    ASSERT_TRUE(RunUntil([&] { return !first.events.empty() && !second.events.empty(); }));
    RunFor(120ms);
    EXPECT_THAT(first.events, ElementsAre("opened b"));
    EXPECT_THAT(second.events, ElementsAre("opened a"));
    EXPECT_THAT(first.failures, IsEmpty());
    EXPECT_THAT(second.failures, IsEmpty());
    KillPeer(first);
    KillPeer(second);
  }
}

TEST_F(TransportTest, RestartedPeerReplacesItsSilentPredecessor) {
  for (const char* name : {"a", "z"}) {  // Either end is the arbiter once.
    TestPeer& survivor = AddPeer("m");
    TestPeer& predecessor = AddPeer(name);
    ConnectPeers(predecessor, survivor);
    predecessor.is_paused = true;
    TestPeer& successor = AddPeer(name);
    successor.transport.Connect(survivor.GetAddress());
    ASSERT_TRUE(
        RunUntil([&] { return survivor.events.size() == 3 && !successor.open_peers.empty(); }));
    EXPECT_FALSE(successor.is_name_taken);
  }
}

TEST_F(TransportTest, DialsAnAddressThatAConnectedPeerHadEarlier) {
  TestPeer& client = AddPeer("m");
  TestPeer& predecessor = AddPeer("a");
  ConnectPeers(client, predecessor);
  TransportOptions options = CreateOptions("b");
  options.listen_address = predecessor.GetAddress();
  KillPeer(predecessor);
  ASSERT_TRUE(RunUntil([&] { return client.open_peers.empty(); }));
  TestPeer& new_owner = AddPeer(options);
  ConnectPeers(AddPeer("a"), client);
  ConnectPeers(client, new_owner);
}

TEST_F(TransportTest, NewerOfTwoLiveWorkersWithOneNameIsRefused) {
  for (const char* name : {"a", "z"}) {
    TestPeer& witness = AddPeer("m");
    TestPeer& original = AddPeer(name);
    ConnectPeers(original, witness);
    RunFor(300ms);
    for (const TestPeer* target : {&witness, &original}) {
      TestPeer& duplicate = AddPeer(name);
      ConnectAndGetFailure(duplicate, target->GetAddress());
      EXPECT_TRUE(duplicate.is_name_taken);
    }
    EXPECT_FALSE(original.is_name_taken);
    EXPECT_THAT(original.events, ElementsAre("opened m"));
  }
}

TEST_F(TransportTest, MismatchIsNamedOnBothSides) {
  const std::map<std::string, std::function<void(TransportOptions&)>> changes = {
      {"the secrets differ", [](TransportOptions& options) { options.secret += "x"; }},
      {"training.seed = 2",
       [](TransportOptions& options) { options.run.definition = {"training.seed = 2"}; }},
      {"data.train", [](TransportOptions& options) { options.run.data_digest = Digest(); }},
      {"numerics fingerprint",
       [](TransportOptions& options) { options.run.numerics_fingerprint = Digest(); }},
  };
  TestPeer& server = AddPeer("a");
  for (const auto& [expected_text, change_options] : changes) {
    TransportOptions options = CreateOptions("b");
    change_options(options);
    TestPeer& client = AddPeer(options);
    server.refusals.clear();
    EXPECT_EQ(
        ConnectAndGetFailure(client, server.GetAddress()),
        options.secret == kTestSecret ? ConnectFailure::kMismatch : ConnectFailure::kOtherSecret);
    EXPECT_THAT(client.last_reason, HasSubstr(expected_text));
    ASSERT_TRUE(RunUntil([&] { return !server.refusals.empty(); }));
    EXPECT_THAT(server.refusals[0], HasSubstr(expected_text));
  }
  EXPECT_THAT(server.events, IsEmpty());
}

TEST_F(TransportTest, DataDigestIsAdoptedInEitherDirection) {
  TransportOptions options = CreateOptions("inbound");
  options.run.data_digest.reset();
  TestPeer& inbound = AddPeer(options);
  options.name = "outbound";
  TestPeer& outbound = AddPeer(options);
  EXPECT_EQ(ConnectAndGetFailure(outbound, inbound.GetAddress()), ConnectFailure::kUnreachable);
  EXPECT_THAT(outbound.last_reason, HasSubstr("stage 0"));

  TestPeer& source = AddPeer("source");
  ConnectPeers(source, inbound);
  ConnectPeers(outbound, inbound);
  EXPECT_EQ(outbound.transport.GetRunIdentity().data_digest,
            source.transport.GetRunIdentity().data_digest);
}

TEST_F(TransportTest, ReportsRefusedAndOwnAddresses) {
  TestPeer& client = AddPeer("a");
  const tcp::socket bound_socket(client.io_context, {asio::ip::address_v4::loopback(), 0});
  const std::string address = fmt::format("127.0.0.1:{}", bound_socket.local_endpoint().port());
  EXPECT_EQ(ConnectAndGetFailure(client, address), ConnectFailure::kUnreachable);
  EXPECT_THAT(client.last_reason, HasSubstr("refused"));
  EXPECT_EQ(ConnectAndGetFailure(client, client.GetAddress()), ConnectFailure::kSelf);
}

TEST_F(TransportTest, IdleAndMalformedClientsDoNotLockOutWorkers) {
  RaiseDescriptorLimit();
  TestPeer& server = AddPeer("a");
  const tcp::endpoint endpoint(asio::ip::address_v4::loopback(), server.transport.GetListenPort());
  asio::io_context client_context;
  std::list<tcp::socket> clients;
  for (int index = 0; index < 1200; ++index) {
    clients.emplace_back(client_context).connect(endpoint);
    if (index % 10 == 9) clients.back().send(asio::buffer("GET / HTTP/1.1\r\n\r\n"));
    server.io_context.poll();
  }
  ConnectPeers(AddPeer("b"), server);
  std::array<char, 1> byte{};
  asio::error_code error;
  clients.front().non_blocking(true);
  clients.front().read_some(asio::buffer(byte), error);
  EXPECT_EQ(error, asio::error::eof);
}

TEST_F(TransportTest, AcceptsManyPeersAtOnce) {
  const auto add_peer = [this](const std::string& name) -> TestPeer& {
    TransportOptions options = CreateOptions(name);
    options.peer_timeout = 10s;
    return AddPeer(options);
  };
  TestPeer& hub = add_peer("hub");
  constexpr size_t kPeerCount = 110;  // Two connections each; fits in 1024 descriptors.
  for (size_t index = 0; index < kPeerCount; ++index) {
    add_peer(fmt::format("{}{}", index % 2 == 0 ? 'a' : 'z', index))
        .transport.Connect(hub.GetAddress());
  }
  ASSERT_TRUE(RunUntil([&] { return hub.open_peers.size() == kPeerCount; }));
  EXPECT_EQ(hub.events.size(), kPeerCount);
}

TEST(AddressTest, ParsesHostsAndRefusesMalformedText) {
  for (const char* text : {"10.0.0.1:7000", "[::1]:0", "node-3.example:65535"}) {
    EXPECT_EQ(FormatAddress(ParseAddress(text)), text);
  }
  for (const char* text : {"", "host", "host:", ":1", "host:65536", "host:1x", "::1:7", "a b:1"}) {
    EXPECT_THROW(ParseAddress(text), Error) << text;
  }
}

TEST(SecretFileTest, IgnoresByteOrderMarkAndLineEndings) {
  const std::string path = fmt::format("{}/secret_{}", testing::TempDir(), getpid());
  WriteTextFile(path, "\xEF\xBB\xBF two words\r\n\r\n");
  std::filesystem::permissions(path, static_cast<std::filesystem::perms>(0644));
  EXPECT_THAT([&] { ReadSecretFile(path); },
              testing::ThrowsMessage<Error>(HasSubstr("world-readable")));
  std::filesystem::permissions(path, static_cast<std::filesystem::perms>(0640));
  EXPECT_EQ(ReadSecretFile(path), "two words");
  WriteTextFile(path, "\n");
  EXPECT_THAT([&] { ReadSecretFile(path); },
              testing::ThrowsMessage<Error>(AllOf(HasSubstr(path), HasSubstr("empty"))));
  std::filesystem::remove(path);
  EXPECT_THROW(ReadSecretFile(path), Error);
}

}  // namespace
}  // namespace farpipe
