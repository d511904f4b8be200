#include "protocol/scheduling/standby_selector.h"

#include <gmock/gmock.h>

#include <array>

namespace farpipe {
namespace {

// Two sites with one worker for each of two stages. A sum has 10 bytes, and the steps follow from
// the shares and the link's rate.
class StandbySelectorTest : public testing::Test {
 protected:
  // Returns the number of steps in which both sites computed.
  int RunSteps(int step_count, double bytes_per_second, double standby_delay_seconds = 0) {
    int shared_count = 0;
    for (const Step end = step_ + step_count; step_ < end;) {
      const bool is_shared = cluster_.stages[0].standby_sites.empty();
      const double exchange_seconds = 2 * 10 / bytes_per_second;
      const double seconds =
          ComputeStageSeconds(cluster_, hosting_, ComputeShares(cluster_, hosting_)).front() +
          (is_shared ? exchange_seconds : standby_delay_seconds);
      now_ += Duration(static_cast<int64_t>(1e6 * seconds));
      selector_.OnAgreedStep(++step_, now_);
      std::vector<ExchangeSeconds> exchanges(2);
      if (is_shared) exchanges[0][{"a", "b"}] = exchange_seconds;
      selector_.Update(hosting_, exchanges, step_ + 1, cluster_);
      shared_count += is_shared ? 1 : 0;
    }
    return shared_count;
  }

  ClusterModel cluster_{.microbatch_count = 64,
                        .stages = std::vector<StageWork>(2, {1, 0.5}),
                        .workers = {{"a", 1, 0}, {"a", 1, 1}, {"b", 1, 0}, {"b", 1, 1}}};
  Hosting hosting_{{0}, {1}, {0}, {1}};
  StandbySelector selector_;
  Step step_;
  Time now_{};
};

TEST_F(StandbySelectorTest, BothSitesComputeWhileTheExchangeCostsLessThanASiteSaves) {
  EXPECT_EQ(RunSteps(200, 1), 200);
}

TEST_F(StandbySelectorTest, ASiteBehindASlowLinkComputesNothing) {
  EXPECT_LE(RunSteps(5, 0.3), 4);
  EXPECT_EQ(RunSteps(50, 0.3), 0);
  EXPECT_LE(RunSteps(1000, 0.3), 15);
}

TEST_F(StandbySelectorTest, ASiteBehindALinkWithALowConfiguredRateNeverComputes) {
  selector_ = StandbySelector(std::vector<ExchangeSeconds>(2, {{{"a", "b"}, 10 / 0.3}}));
  selector_.Update(hosting_, std::vector<ExchangeSeconds>(2), Step(1), cluster_);
  const std::vector<int> counts = ComputeShares(cluster_, hosting_).front();
  EXPECT_EQ(counts[0] * counts[2], 0);
  EXPECT_EQ(RunSteps(3000, 0.3), 0);
}

TEST_F(StandbySelectorTest, MeasuredStepsOverruleAConfiguredRateThatIsTooHigh) {
  selector_ = StandbySelector(std::vector<ExchangeSeconds>(2, {{{"a", "b"}, 0.1}}));
  EXPECT_LE(RunSteps(55, 0.3), 4);
}

TEST_F(StandbySelectorTest, ASiteRegainsItsShareWhenItsLinkRecovers) {
  RunSteps(10, 0.3);
  RunSteps(60, 100);
  EXPECT_EQ(RunSteps(100, 100), 100);
}

TEST_F(StandbySelectorTest, ASiteThatJoinedLateGetsAShare) {
  hosting_ = {{0}, {1}, {}, {}};
  RunSteps(10, 0.3);
  hosting_ = {{0}, {1}, {0}, {1}};
  RunSteps(1, 0.3);
  EXPECT_THAT(ComputeShares(cluster_, hosting_).front(), testing::ElementsAre(32, 0, 32, 0));
}

TEST_F(StandbySelectorTest, AChoiceWhoseStepsAreSlowerIsReverted) {
  RunSteps(10, 0.3, 100);
  EXPECT_EQ(RunSteps(50, 0.3, 100), 50);
}

TEST_F(StandbySelectorTest, AChoiceWhoseStepsAreHardlyFasterIsReverted) {
  EXPECT_LT(RunSteps(10, 0.3, 33), 10);
  EXPECT_EQ(RunSteps(50, 0.3, 33), 50);
}

// The first choice is slower than the start, and only the second one removes the overhead.
TEST_F(StandbySelectorTest, AnUntriedChoiceComesBeforeAReturn) {
  cluster_.workers = {{"a", 1, 0}, {"a", 1, 1}, {"b", 0.01, 0}, {"c", 0.01, 1}};
  constexpr std::array kStepDurations = {164, 214, 64};  // In seconds, by the standby count.
  const auto count_standbys = [&] {
    return cluster_.stages[0].standby_sites.size() + cluster_.stages[1].standby_sites.size();
  };
  while (step_ < Step(20)) {
    now_ += std::chrono::seconds(kStepDurations.at(count_standbys()));
    selector_.OnAgreedStep(++step_, now_);
    selector_.Update(hosting_, {{{{"a", "b"}, 40}}, {{{"a", "c"}, 60}}}, step_ + 1, cluster_);
  }
  EXPECT_EQ(count_standbys(), 2);
}

}  // namespace
}  // namespace farpipe
