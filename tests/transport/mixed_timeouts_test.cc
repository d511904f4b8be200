#include "transport/test_peer.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;

class MixedTimeoutsTest : public TransportTest, public testing::WithParamInterface<bool> {};

TEST_P(MixedTimeoutsTest, EachEndKeepsItsOwnTimeoutAndAnIdleSessionStaysOpen) {
  TransportOptions options = CreateOptions("b");
  options.peer_timeout = 3600s;
  TestPeer& long_peer = AddPeer(options);
  TestPeer& short_peer = AddPeer("a");
  GetParam() ? ConnectPeers(long_peer, short_peer) : ConnectPeers(short_peer, long_peer);
  RunFor(1s);
  EXPECT_THAT(short_peer.events, testing::ElementsAre("opened b"));

  short_peer.is_paused = true;
  RunFor(1s);
  short_peer.is_paused = false;
  EXPECT_THAT(long_peer.events, testing::ElementsAre("opened a"));

  long_peer.is_paused = true;
  ASSERT_TRUE(RunUntil([&] { return short_peer.open_peers.empty(); }));
  EXPECT_THAT(short_peer.last_reason, testing::HasSubstr("no input for"));
}

INSTANTIATE_TEST_SUITE_P(DiallingEnds, MixedTimeoutsTest, testing::Bool());

}  // namespace
}  // namespace farpipe
