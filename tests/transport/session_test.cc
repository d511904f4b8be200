#include <linux/filter.h>
#include <netinet/tcp.h>

#include <future>

#include "transport/test_peer.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

Frame CreateFrame(int identifier, size_t payload_bytes = 0) {
  return {SharedBytes(Serialize(identifier)), SharedBytes(Bytes(payload_bytes, identifier))};
}

int GetIdentifier(const Frame& frame) { return Deserialize<int>(frame.header.span(), "header"); }

class SocketBufferTest : public TransportTest, public testing::WithParamInterface<int> {};

TEST_P(SocketBufferTest, BothSidesSendAtOnceAndFramesArriveInOrder) {
  std::array<TestPeer*, 2> peers{};
  for (size_t index = 0; index < peers.size(); ++index) {
    TransportOptions options = CreateOptions(std::to_string(index));
    options.socket_buffer_bytes = GetParam();
    peers[index] = &AddPeer(options);
  }
  ConnectPeers(*peers[0], *peers[1]);
  constexpr int kFrameCount = 33;
  for (int identifier = 0; identifier < kFrameCount; ++identifier) {
    peers[0]->transport.Send("1", Priority::kData, CreateFrame(identifier, identifier * 4096));
    peers[1]->transport.Send("0", Priority::kControl, CreateFrame(identifier, identifier * 4096));
  }
  for (TestPeer* peer : peers) {
    ASSERT_TRUE(RunUntil([&] { return peer->frames.size() == kFrameCount; })) << peer->last_reason;
    for (int identifier = 0; identifier < kFrameCount; ++identifier) {
      const Frame& frame = peer->frames[identifier];
      EXPECT_EQ(GetIdentifier(frame), identifier);
      EXPECT_TRUE(AsText(frame.payload.span()) == std::string(identifier * 4096UL, identifier));
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Sizes, SocketBufferTest, testing::Values(0, 1, 4096));

class NetworkThreadsTest : public TransportTest {
 protected:
  TestPeer& AddThreadedPeer(const std::string& name) {
    TransportOptions options = CreateOptions(name);
    options.network_thread_count = 2;
    options.peer_timeout = std::chrono::seconds(20);
    return AddPeer(options);
  }
};

TEST_F(NetworkThreadsTest, ThreePeersExchangeFramesInOrder) {
  const std::array<TestPeer*, 3> peers{&AddThreadedPeer("0"), &AddThreadedPeer("1"),
                                       &AddThreadedPeer("2")};
  for (size_t index = 0; index < peers.size(); ++index)
    ConnectPeers(*peers[index], *peers[(index + 1) % 3]);
  constexpr int kFrameCount = 100;
  for (int count = 0; count < kFrameCount; ++count) {
    for (int source = 0; source < 3; ++source) {
      for (const WorkerName& target : peers[source]->open_peers) {
        peers[source]->transport.Send(
            target, Priority::kData,
            CreateFrame(source * kFrameCount + count, kMaxFramePayloadBytes - count));
      }
    }
  }
  for (TestPeer* peer : peers) {
    ASSERT_TRUE(RunUntil([&] { return peer->frames.size() == size_t{2} * kFrameCount; }))
        << peer->last_reason;
    std::map<int, int> counts;
    for (const Frame& frame : peer->frames) {
      const int identifier = GetIdentifier(frame);
      const int count = counts[identifier / kFrameCount]++;
      EXPECT_EQ(identifier % kFrameCount, count);
      EXPECT_TRUE(AsText(frame.payload.span()) ==
                  std::string(kMaxFramePayloadBytes - count, identifier));
    }
  }
}

TEST_F(NetworkThreadsTest, ABlockedSenderLearnsOnItsEventLoopThatItCanWrite) {
  TestPeer& sender = AddThreadedPeer("a");
  TestPeer& receiver = AddThreadedPeer("b");
  ConnectPeers(sender, receiver);
  constexpr int kFrameCount = 500;
  int sent_count = 0;
  sender.writable_handler = [&] {
    EXPECT_TRUE(sender.io_context.get_executor().running_in_this_thread());
    while (sent_count < kFrameCount && sender.transport.IsWritable("b")) {
      sender.transport.Send("b", Priority::kBackground, CreateFrame(sent_count++, 30000));
    }
  };
  asio::post(sender.io_context, sender.writable_handler);
  EXPECT_TRUE(RunUntil([&] { return receiver.frames.size() == kFrameCount; }));
}

TEST_F(NetworkThreadsTest, ASessionEndsDuringATransfer) {
  TestPeer& sender = AddThreadedPeer("a");
  for (const bool kills_receiver : {false, true}) {
    TestPeer& receiver = AddThreadedPeer(kills_receiver ? "b" : "c");
    ConnectPeers(sender, receiver);
    const WorkerName name = *sender.open_peers.begin();
    for (int identifier = 0; identifier < 200; ++identifier) {
      sender.transport.Send(name, Priority::kData, CreateFrame(identifier, kMaxFramePayloadBytes));
    }
    ASSERT_TRUE(RunUntil([&] { return !receiver.frames.empty(); }));
    kills_receiver ? KillPeer(receiver) : receiver.transport.Disconnect("a");
    EXPECT_TRUE(RunUntil([&] { return sender.open_peers.empty(); }));
  }
}

TEST_F(TransportTest, HigherPrioritiesOvertakeQueuedFrames) {
  TestPeer& sender = AddPeer("a");
  TestPeer& receiver = AddPeer("b");
  ConnectPeers(sender, receiver);
  receiver.is_paused = true;
  constexpr int kBackgroundCount = 200;
  for (int index = 0; index < kBackgroundCount; ++index) {
    sender.transport.Send("b", Priority::kBackground, CreateFrame(2, kMaxFramePayloadBytes));
  }
  sender.io_context.poll();  // Fills the socket.
  sender.transport.Send("b", Priority::kData, CreateFrame(1));
  sender.transport.Send("b", Priority::kControl, CreateFrame(0));
  receiver.is_paused = false;
  ASSERT_TRUE(RunUntil([&] { return receiver.frames.size() == kBackgroundCount + 2; }));
  std::map<int, int> last_index;
  for (int index = 0; index < kBackgroundCount + 2; ++index) {
    last_index[GetIdentifier(receiver.frames[index])] = index;
  }
  EXPECT_LT(last_index[0], 20);
  EXPECT_LT(last_index[1], 20);
}

TEST_F(TransportTest, ASmallBackgroundFrameStopsFurtherDataUntilItHasLeft) {
  TestPeer& sender = AddPeer("a");
  TestPeer& receiver = AddPeer("b");
  ConnectPeers(sender, receiver);
  sender.transport.Send("b", Priority::kData, CreateFrame(0, 100));
  EXPECT_TRUE(sender.transport.IsWritable("b"));
  sender.transport.Send("b", Priority::kBackground, CreateFrame(1, 100));
  EXPECT_FALSE(sender.transport.IsWritable("b"));
  ASSERT_TRUE(RunUntil([&] { return receiver.frames.size() == 2; }));
  EXPECT_TRUE(sender.transport.IsWritable("b"));
}

TEST_F(TransportTest, IdleSessionStaysOpenAndSilentOneCloses) {
  TestPeer& first = AddPeer("a");
  TestPeer& second = AddPeer("b");
  ConnectPeers(first, second);
  RunFor(1s);
  EXPECT_THAT(first.events, ElementsAre("opened b"));
  second.is_paused = true;
  ASSERT_TRUE(RunUntil([&] { return first.open_peers.empty(); }));
  EXPECT_THAT(first.last_reason, HasSubstr("no input for"));
  second.is_paused = false;
  ASSERT_TRUE(RunUntil([&] { return second.open_peers.empty(); }));
  ConnectPeers(second, first);
}

// Returns the connected sockets of this process whose local port is `port`.
std::vector<int> ListAcceptedSockets(uint16_t port) {
  std::vector<int> descriptors;
  for (int descriptor = 0; descriptor < FD_SETSIZE; ++descriptor) {
    asio::ip::tcp::endpoint endpoint;
    auto size = static_cast<socklen_t>(endpoint.capacity());
    if (getpeername(descriptor, endpoint.data(), &size) == 0 &&
        getsockname(descriptor, endpoint.data(), &size) == 0 && endpoint.port() == port) {
      descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

TEST_F(TransportTest, APathThatDropsLargePacketsGetsANewSessionWithSmallOnes) {
  constexpr int kPathMtu = 1280;
  TransportOptions first_options = CreateOptions("a");
  TransportOptions second_options = CreateOptions("b");
  first_options.peer_timeout = second_options.peer_timeout = 1500ms;
  TestPeer& first = AddPeer(first_options);
  TestPeer& second = AddPeer(second_options);
  ConnectPeers(first, second);
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_LEN, 0),
                                           BPF_JUMP(BPF_JMP | BPF_JGT, kPathMtu, 0, 1),
                                           BPF_STMT(BPF_RET, 0), BPF_STMT(BPF_RET, kPathMtu)}};
  const sock_fprog filter{instructions.size(), instructions.data()};
  for (const int descriptor : ListAcceptedSockets(second.transport.GetListenPort())) {
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  }
  first.transport.Send("b", Priority::kData, CreateFrame(1, size_t{4} * kPathMtu));
  ASSERT_TRUE(RunUntil([&] { return first.open_peers.empty() && second.open_peers.empty(); }));
  EXPECT_THAT(first.last_reason, HasSubstr("check its MTU"));

  ConnectPeers(first, second);
  int limited_count = 0;
  for (const int descriptor : ListAcceptedSockets(second.transport.GetListenPort())) {
    int segment_bytes = 0;
    socklen_t size = sizeof(segment_bytes);
    ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &size), 0);
    limited_count += segment_bytes < kPathMtu ? 1 : 0;
  }
  EXPECT_EQ(limited_count, 2);
}

TEST_F(TransportTest, OwnPauseIsNotThePeersSilence) {
  TestPeer& first = AddPeer("a");
  TestPeer& second = AddPeer("b");
  ConnectPeers(first, second);
  std::this_thread::sleep_for(1s);
  RunFor(200ms);
  EXPECT_THAT(first.events, ElementsAre("opened b"));
  EXPECT_THAT(second.events, ElementsAre("opened a"));
}

TEST_F(TransportTest, QueuePastItsLimitClosesTheSession) {
  TestPeer& sender = AddPeer("a");
  TestPeer& receiver = AddPeer("b");
  ConnectPeers(sender, receiver);
  const Frame frame = CreateFrame(0, kMaxFramePayloadBytes);
  for (size_t bytes = 0; bytes < kMaxQueuedBytes; bytes += kMaxFramePayloadBytes) {
    sender.transport.Send("b", Priority::kData, frame);
  }
  EXPECT_THAT(sender.events, ElementsAre("opened b"));  // No call from inside Send.
  ASSERT_TRUE(RunUntil([&] { return sender.open_peers.empty() && receiver.open_peers.empty(); }));
  EXPECT_THAT(sender.last_reason, HasSubstr("waiting to be sent"));
}

TEST_F(TransportTest, FinishDeliversQueuedControlFrames) {
  TestPeer& sender = AddPeer("a");
  TestPeer& receiver = AddPeer("b");
  ConnectPeers(sender, receiver);
  for (int index = 0; index < 50; ++index) {
    sender.transport.Send("b", Priority::kControl, CreateFrame(index, kMaxFramePayloadBytes));
  }
  sender.transport.Finish();
  ASSERT_TRUE(RunUntil([&] { return sender.transport.GetSessionCount() == 0; }));
  EXPECT_EQ(receiver.frames.size(), 50);
}

class QueryTest : public TransportTest {
 protected:
  Bytes RunQuery(const TestPeer& server, std::string_view secret) {
    const TlsContext context(secret);
    std::future<Bytes> reply = std::async(std::launch::async, [&] {
      return SendQuery(server.GetAddress(), context, Bytes{1, 2, 3}, 5s);
    });
    RunUntil([&] { return reply.wait_for(0s) == std::future_status::ready; });
    return reply.get();
  }
};

TEST_F(QueryTest, ReturnsRepliesOfAnySize) {
  TestPeer& server = AddPeer("a");
  for (const size_t size : {size_t{0}, kMaxFramePayloadBytes, kMaxQueuedBytes + 5}) {
    server.query_handler = [&](const SharedBytes& request, const QueryResponder& respond) {
      const SharedBytes body(Bytes(size, request.span()[2]));
      asio::post(server.io_context, [respond, body] { respond({"", body}); });
    };
    EXPECT_TRUE(RunQuery(server, kTestSecret) == Bytes(size, 3));
  }
}

TEST_F(QueryTest, ReportsErrorsAndNeedsTheSecret) {
  TestPeer& server = AddPeer("a");
  server.query_handler = [](const SharedBytes&, const QueryResponder& respond) {
    respond({"no such step", {}});
  };
  EXPECT_THAT([&] { RunQuery(server, kTestSecret); },
              testing::ThrowsMessage<Error>(HasSubstr("no such step")));
  EXPECT_THAT([&] { RunQuery(server, "another secret"); },
              testing::ThrowsMessage<MismatchError>(HasSubstr("the secrets differ")));
}

Task<> SendQueryOfALaterRelease(ConnectionPtr connection, std::string address,
                                Greeting::Purpose purpose) {
  const TlsContext context(kTestSecret);
  co_await connection->ConnectSocket(address, std::string(), /*socket_buffer_bytes=*/0);
  co_await connection->Authenticate(context, Connection::Role::kClient);
  connection->AppendMessage(Greeting{.protocol_version = kProtocolVersion + 1, .purpose = purpose});
  connection->AppendMessage(purpose);
  co_await connection->Flush();
  co_await connection->ReadFrame();
}

TEST_F(QueryTest, OnlyAStableQueryIsServedForAnotherProtocolVersion) {
  TestPeer& server = AddPeer("a");
  std::vector<Greeting::Purpose> served;
  server.query_handler = [&](const SharedBytes& request, const QueryResponder& respond) {
    served.push_back(Deserialize<Greeting::Purpose>(request.span(), "request"));
    respond({});
  };
  for (const auto purpose : {Greeting::Purpose::kQuery, Greeting::Purpose::kStableQuery}) {
    const auto connection = std::make_shared<Connection>(asio::ip::tcp::socket(server.io_context));
    bool has_ended = false;
    asio::co_spawn(server.io_context,
                   SendQueryOfALaterRelease(connection, server.GetAddress(), purpose),
                   [&](const std::exception_ptr& /*error*/) { has_ended = true; });
    ASSERT_TRUE(RunUntil([&] { return has_ended; }));
  }
  ASSERT_TRUE(RunUntil([&] { return !served.empty(); }));
  EXPECT_EQ(served, std::vector{Greeting::Purpose::kStableQuery});
}

// One side completes the handshake first, and its frame arrives with its last handshake message.
TEST_F(TransportTest, ASessionIsReportedBeforeAFrameThatIsAlreadyWaiting) {
  TestPeer& client = AddPeer("a");
  TestPeer& server = AddPeer("b");
  client.transport.Connect(server.GetAddress());
  client.is_paused = server.is_paused = true;
  TestPeer* first = &client;
  TestPeer* second = &server;
  ASSERT_TRUE(RunUntil([&] {
    std::swap(first, second);
    first->io_context.poll_one();
    return !first->open_peers.empty();
  }));
  ASSERT_TRUE(second->open_peers.empty());
  first->transport.Send(*first->open_peers.begin(), Priority::kControl, {SharedBytes(Bytes{1})});
  first->io_context.poll();
  client.is_paused = server.is_paused = false;
  // TestPeer::OnFrame expects an open session.
  EXPECT_TRUE(RunUntil([&] { return !second->frames.empty(); }));
}

}  // namespace
}  // namespace farpipe
