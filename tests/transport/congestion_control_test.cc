#include "transport/congestion_control.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

using std::chrono::milliseconds;

class BbrRestarterTest : public testing::Test {
 protected:
  // The socket refuses bytes `pause` after it last took some.
  bool Block(milliseconds pause, const BbrState& state) {
    restarter_.OnUnblocked(now_);
    now_ += pause;
    return restarter_.DecideRestart(state, now_);
  }

  static constexpr milliseconds kRoundTripTime{90};
  BbrRestarter restarter_;
  BbrRestarter::Clock::time_point now_;
};

TEST_F(BbrRestarterTest, RestartsAfterAPauseUnlessInStartupOrInOneSite) {
  EXPECT_FALSE(Block(2 * kRoundTripTime, {1000, kRoundTripTime}));
  EXPECT_TRUE(Block(10 * kRoundTripTime, {1000, kRoundTripTime}));
  EXPECT_FALSE(Block(10 * kRoundTripTime, {1000, kRoundTripTime, true}));
  EXPECT_FALSE(Block(10 * kRoundTripTime, {1000, milliseconds(1)}));
}

TEST_F(BbrRestarterTest, RestartsOnceWhenTheEstimateCollapses) {
  EXPECT_FALSE(Block({}, {1000, kRoundTripTime}));
  EXPECT_FALSE(Block({}, {500, kRoundTripTime}));
  EXPECT_TRUE(Block({}, {100, kRoundTripTime}));
  EXPECT_FALSE(Block({}, {100, kRoundTripTime}));
}

class BurstRestartTest : public testing::Test {
 protected:
  // A burst begins `pause` after the previous one, of whose segments `lost_count` were repeated.
  bool BeginBurst(milliseconds pause, uint32_t lost_count) {
    state_.sent_segment_count += 180;
    state_.retransmitted_segment_count += lost_count;
    now_ += pause;
    return restarter_.DecideBurstRestart(state_, now_);
  }

  static constexpr milliseconds kPause{150};
  SenderState state_{
      .min_round_trip_time = milliseconds(90), .is_idle = true, .window_segment_count = 300};
  BbrRestarter restarter_;
  BbrRestarter::Clock::time_point now_;
};

TEST_F(BurstRestartTest, RestartsOnlyAnIdleConnectionBetweenSites) {
  EXPECT_TRUE(BeginBurst(kPause, 0));
  state_.is_idle = false;
  EXPECT_FALSE(BeginBurst(kPause, 0));
  state_.is_idle = true;
  state_.min_round_trip_time = milliseconds(1);
  EXPECT_FALSE(BeginBurst(kPause, 0));
}

TEST_F(BurstRestartTest, DoesNotRestartWhileBbrHasReducedTheWindow) {
  state_.window_segment_count = 4;
  EXPECT_FALSE(BeginBurst(kPause, 0));
}

TEST_F(BurstRestartTest, AnOverflowSuspendsRestartsButRandomLossDoesNot) {
  EXPECT_TRUE(BeginBurst(kPause, 2));
  EXPECT_FALSE(BeginBurst(kPause, 30));
  EXPECT_FALSE(BeginBurst(kPause, 0));
  EXPECT_TRUE(BeginBurst(std::chrono::minutes(1), 0));
}

}  // namespace
}  // namespace farpipe
