// Histories and requests that exceed the sockets' buffers and the limit of a frame.

#include "transport/long_message.h"

#include <future>
#include <random>

#include "transport/test_peer.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;

std::string GenerateText(size_t size_bytes, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string text(size_bytes, ' ');
  for (char& character : text) character = static_cast<char>('0' + random() % 64);
  return text;
}

// The last record, whose content depends on `seed`, and the definition each exceed a frame.
TransportOptions CreateForkedOptions(const std::string& name, uint64_t run_count, uint64_t seed) {
  TransportOptions options = CreateOptions(name);
  options.peer_timeout = 60s;
  for (uint64_t index = 0; index < run_count; ++index) {
    options.run.history.push_back(
        {.run_id = Digest{index, 0}, .definition = {GenerateText(2000, index)}});
  }
  options.run.definition = {GenerateText(kMaxFrameHeaderBytes + 1, seed)};
  options.run.history.back() = {.run_id = Digest{run_count, seed},
                                .data_overrides = options.run.definition};
  return options;
}

class LongMessageTest : public TransportTest {
 protected:
  static void ExpectOneHelloOf(const TestPeer& sender, const TestPeer& receiver) {
    ASSERT_EQ(receiver.hellos.size(), 1);
    EXPECT_TRUE(Serialize(receiver.hellos.front().run) ==
                Serialize(sender.transport.GetRunIdentity()));
  }
};

TEST_F(LongMessageTest, WorkersWithOneLongHistoryOpenASession) {
  TestPeer& client = AddPeer(CreateForkedOptions("a", 1000, 1));
  TestPeer& server = AddPeer(CreateForkedOptions("b", 1000, 1));
  ConnectPeers(client, server);
  ExpectOneHelloOf(client, server);
  ExpectOneHelloOf(server, client);
}

TEST_F(LongMessageTest, EachEndReceivesTheWholeHistoryOfTheOther) {
  const TransportOptions options = CreateForkedOptions("a", 1000, 1);
  for (const TransportOptions& other :
       {CreateOptions("b"), CreateForkedOptions("b", 500, 2), CreateForkedOptions("b", 1000, 2)}) {
    for (const bool is_dialled : {false, true}) {
      TestPeer& client = AddPeer(is_dialled ? options : other);
      TestPeer& server = AddPeer(is_dialled ? other : options);
      EXPECT_EQ(ConnectAndGetFailure(client, server.GetAddress()), ConnectFailure::kMismatch);
      ASSERT_TRUE(RunUntil([&] { return !server.hellos.empty(); }));
      ExpectOneHelloOf(client, server);
      ExpectOneHelloOf(server, client);
      KillPeer(client);
      KillPeer(server);
    }
  }
}

// One worker may know a mixture or a flag that the other's record lacks.
TEST_F(LongMessageTest, RecordsOfOneRunThatDifferArriveUnchanged) {
  TransportOptions options = CreateForkedOptions("a", 10, 1);
  options.run.history[3].is_from_archive = true;
  TestPeer& client = AddPeer(options);
  TestPeer& server = AddPeer(CreateForkedOptions("b", 10, 1));
  ConnectPeers(client, server);
  ExpectOneHelloOf(client, server);
  ExpectOneHelloOf(server, client);
}

TEST_F(LongMessageTest, ARequestMayHaveAnySize) {
  TestPeer& server = AddPeer("a");
  server.query_handler = [](const SharedBytes& request, const QueryResponder& respond) {
    respond({"", request});
  };
  const TlsContext context(kTestSecret);
  for (const size_t size : {size_t{0}, size_t{64} << 10, 3 * kMaxFrameHeaderBytes + 1}) {
    const std::string text = GenerateText(size, size);
    std::future<Bytes> reply = std::async(std::launch::async, [&] {
      return SendQuery(server.GetAddress(), context, Bytes(text.begin(), text.end()), 30s);
    });
    RunUntil([&] { return reply.wait_for(0s) == std::future_status::ready; });
    EXPECT_TRUE(AsText(reply.get()) == text);
  }
}

TEST(LongMessageCodingTest, ARepeatedListOfFilesIsSentOnce) {
  const std::string list = GenerateText(size_t{4} << 20, 1);
  const std::string message = list + list + list + list;
  Bytes compressed = CompressLongMessage(AsBytes(message));
  EXPECT_LT(compressed.size(), list.size());
  EXPECT_TRUE(AsText(DecompressLongMessage(compressed)) == message);
  compressed.pop_back();
  EXPECT_THROW(DecompressLongMessage(compressed), Error);
}

}  // namespace
}  // namespace farpipe
