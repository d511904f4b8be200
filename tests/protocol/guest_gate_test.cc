#include "protocol/scheduling/guest_gate.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

// Four stages of two workers each. Those of stage 0 have `first_speed`.
ClusterModel CreateCluster(double first_speed) {
  ClusterModel cluster{.microbatch_count = 64, .stages = std::vector<StageWork>(4, {1, 0.5})};
  for (int worker = 0; worker < 8; ++worker) {
    cluster.workers.push_back({"east", worker < 2 ? first_speed : 1, worker / 2});
  }
  return cluster;
}

class GuestGateTest : public testing::Test {
 protected:
  static constexpr double kSlightlySlowSpeed = 0.65;

  void SetUp() override { ASSERT_FALSE(AddsGuests(1, Step(0))); }

  bool AddsGuests(double first_speed, Step agreed_step) {
    return gate_.ChooseHosting(CreateCluster(first_speed), home_stages_, true, agreed_step) !=
           home_stages_;
  }

  const Hosting home_stages_{{0}, {0}, {1}, {1}, {2}, {2}, {3}, {3}};
  GuestGate gate_;
};

TEST_F(GuestGateTest, MakesTheFirstChoiceAtOnce) {
  EXPECT_TRUE(AddsGuests(kSlightlySlowSpeed, Step(1)));
}

TEST_F(GuestGateTest, AddsGuestsWithALargeGainAtOnce) { EXPECT_TRUE(AddsGuests(0.3, Step(5))); }

TEST_F(GuestGateTest, DefersASmallGainForThreeSteps) {
  for (Step step(5); step < Step(8); ++step) EXPECT_FALSE(AddsGuests(kSlightlySlowSpeed, step));
  EXPECT_TRUE(AddsGuests(kSlightlySlowSpeed, Step(8)));
}

TEST_F(GuestGateTest, IgnoresAnIntermittentImbalance) {
  for (Step step(5); step < Step(20); ++step) {
    EXPECT_FALSE(AddsGuests(kSlightlySlowSpeed, step));
    EXPECT_FALSE(AddsGuests(1, step));
  }
}

}  // namespace
}  // namespace farpipe
