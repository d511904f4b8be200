#pragma once

#include <gmock/gmock.h>

#include <list>
#include <set>

#include "transport/transport.h"

namespace farpipe {

inline constexpr std::string_view kTestSecret = "a secret for the transport tests";

inline TransportOptions CreateOptions(const std::string& name) {
  static uint64_t next_incarnation = 1;
  return {.name = name,
          .incarnation = next_incarnation++,
          .listen_address = "127.0.0.1:0",
          .secret = std::string(kTestSecret),
          .run = {{"training.seed = 1"}, Digest{1, 1}, Digest{2, 2}},
          .peer_timeout = std::chrono::milliseconds(300)};
}

// A transport with an event loop of its own, which records what its listener is told.
class TestPeer : public TransportListener {
 public:
  explicit TestPeer(TransportOptions options) : transport(io_context, std::move(options), *this) {}

  std::string GetAddress() const { return fmt::format("127.0.0.1:{}", transport.GetListenPort()); }

  void OnSessionOpened(const WorkerName& peer) override {
    EXPECT_TRUE(open_peers.insert(peer).second);
    events.push_back("opened " + peer);
  }
  void OnSessionClosed(const WorkerName& peer, const std::string& reason) override {
    EXPECT_EQ(open_peers.erase(peer), 1);
    events.push_back("closed " + peer);
    last_reason = reason;
  }
  void OnFrame(const WorkerName& peer, const Frame& frame) override {
    EXPECT_TRUE(open_peers.contains(peer));
    frames.push_back(frame);
  }
  void OnWritable() override {
    if (writable_handler) writable_handler();
  }
  void OnConnectFailed(const std::string& /*address*/, ConnectFailure failure,
                       const std::string& reason) override {
    failures.push_back(failure);
    last_reason = reason;
  }
  void OnClientRefused(const std::string& /*host*/, const std::string& reason,
                       bool /*is_authenticated*/) override {
    refusals.push_back(reason);
  }
  JoinState GetJoinState() override { return join_state; }
  bool MayDelayHello(const Hello& /*hello*/) override {
    delayed_hello_count += delays_hellos ? 1 : 0;
    return delays_hellos;
  }
  std::string OnHello(const Hello& hello, bool /*is_dialled*/) override {
    hellos.push_back(hello);
    return "";
  }
  void OnNameTaken(const std::string& /*reason*/) override { is_name_taken = true; }
  void OnQuery(const SharedBytes& request, QueryResponder respond) override {
    query_handler(request, std::move(respond));
  }

  asio::io_context io_context;
  Transport transport;
  bool is_paused = false;  // Like SIGSTOP: the event loop does not run, but the kernel does.
  JoinState join_state;
  bool delays_hellos = false;
  int delayed_hello_count = 0;
  QueryHandler query_handler;
  std::function<void()> writable_handler;
  std::set<WorkerName> open_peers;
  std::vector<std::string> events;
  std::vector<Hello> hellos;
  std::vector<Frame> frames;
  std::vector<ConnectFailure> failures;
  std::vector<std::string> refusals;
  std::string last_reason;
  bool is_name_taken = false;
};

// Runs all peers on the test's thread, so a loaded machine delays them together.
class TransportTest : public testing::Test {
 protected:
  using Clock = std::chrono::steady_clock;

  TestPeer& AddPeer(TransportOptions options) { return peers_.emplace_back(std::move(options)); }
  TestPeer& AddPeer(const std::string& name) { return AddPeer(CreateOptions(name)); }
  void KillPeer(const TestPeer& peer) {
    peers_.remove_if([&](const TestPeer& other) { return &other == &peer; });
  }

  bool RunUntil(const std::function<bool()>& condition,
                Clock::duration timeout = std::chrono::seconds(30)) {
    const Clock::time_point deadline = Clock::now() + timeout;
    while (!condition()) {
      if (Clock::now() > deadline) return false;
      size_t handler_count = 0;
      for (TestPeer& peer : peers_) handler_count += peer.is_paused ? 0 : peer.io_context.poll();
      if (handler_count == 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
    return true;
  }
  void RunFor(Clock::duration duration) {
    RunUntil([] { return false; }, duration);
  }
  void ConnectPeers(TestPeer& client, TestPeer& server) {
    const size_t server_count = server.open_peers.size();
    const size_t client_count = client.open_peers.size();
    client.transport.Connect(server.GetAddress());
    ASSERT_TRUE(RunUntil([&] {
      return client.open_peers.size() > client_count && server.open_peers.size() > server_count;
    }));
  }
  ConnectFailure ConnectAndGetFailure(TestPeer& client, const std::string& address) {
    client.failures.clear();
    client.transport.Connect(address);
    EXPECT_TRUE(RunUntil([&] { return !client.failures.empty(); }));
    return client.failures.at(0);
  }

 private:
  std::list<TestPeer> peers_;
};

}  // namespace farpipe
