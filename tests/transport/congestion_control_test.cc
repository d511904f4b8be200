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

}  // namespace
}  // namespace farpipe
