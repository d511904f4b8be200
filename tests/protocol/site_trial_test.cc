// StandbySelector in stages with many replicas (A406).

#include <gtest/gtest.h>

#include <array>

#include "base/seeded_random.h"
#include "protocol/scheduling/standby_selector.h"

namespace farpipe {
namespace {

// One site computes a step in 0.2 s. The exchanges of sums explain little of a longer step.
class SiteTrialTest : public testing::Test {
 protected:
  SiteTrialTest() {
    for (const char* site : {"a", "b", "c"}) {
      for (int index = 0; index < 20; ++index) {
        cluster_.workers.push_back({site, 1, index % 2});
        hosting_.push_back({index % 2});
      }
    }
  }

  std::set<std::string>& GetStandbys() { return cluster_.stages[0].standby_sites; }

  // Returns the mean step. Each step and speed deviates by up to 30%.
  double RunSteps(int step_count, double one_site_seconds, double shared_seconds) {
    const Time start_time = now_;
    for (int index = 0; index < step_count; ++index) {
      for (size_t worker = 0; worker < hosting_.size(); ++worker) {
        cluster_.workers[worker].speed = site_speeds_[worker / 20] * DrawFactor();
      }
      const double seconds = (GetStandbys().size() == 2 ? one_site_seconds : shared_seconds) *
                             (step_ < change_step_ + 3 ? transition_factor_ : 1);
      now_ += Duration(static_cast<int64_t>(1e6 * seconds * DrawFactor()));
      selector_.OnAgreedStep(++step_, now_);
      cluster_.step_seconds = selector_.GetStepSeconds();
      const ExchangeSeconds exchanges{{{"a", "b"}, 0.02}, {{"a", "c"}, 0.03}, {{"b", "c"}, 0.02}};
      const std::set<std::string> previous_standbys = GetStandbys();
      selector_.Update(hosting_, {exchanges, exchanges}, step_ + 1, cluster_);
      if (GetStandbys() != previous_standbys) change_step_ = step_;
    }
    return std::chrono::duration<double>(now_ - start_time).count() / step_count;
  }

  double DrawFactor() { return random_.DrawInteger(70, 130) / 100.0; }

  ClusterModel cluster_{.microbatch_count = 1000,
                        .max_unbatched_host_count = 8,
                        .stages = std::vector<StageWork>(2, {0.002, 0.01})};
  Hosting hosting_;
  std::array<double, 3> site_speeds_{1, 1, 1};
  double transition_factor_ = 1;
  StandbySelector selector_;
  SeededRandom random_{{1}};
  Step step_;
  Step change_step_{-3};
  Time now_{};
};

TEST_F(SiteTrialTest, OneSiteIsTriedAndKeptIfCoordinationDominatesTheStep) {
  RunSteps(4, 0.8, 4.5);
  for (int interval = 0; interval < 20; ++interval) EXPECT_LE(RunSteps(200, 0.8, 4.5), 1.2 * 0.8);
}

TEST_F(SiteTrialTest, ATrialOutlastsTheSlowStepsOfItsTransition) {
  transition_factor_ = 3;
  RunSteps(8, 0.8, 1.4);
  EXPECT_LE(RunSteps(50, 0.8, 1.4), 1.1 * 0.8);
}

TEST_F(SiteTrialTest, TheSiteOfTheLeadersComputesIfAnotherIsHardlyFaster) {
  site_speeds_ = {1, 1.1, 1.3};
  RunSteps(30, 0.8, 1.4);
  EXPECT_EQ(GetStandbys(), (std::set<std::string>{"b", "c"}));
}

TEST_F(SiteTrialTest, AMuchFasterSiteComputes) {
  site_speeds_ = {0.3, 1, 0.4};
  RunSteps(30, 0.8, 1.4);
  EXPECT_EQ(GetStandbys(), (std::set<std::string>{"a", "c"}));
}

TEST_F(SiteTrialTest, AllSitesReturnIfOneIsSlower) {
  RunSteps(15, 1.2, 0.8);
  EXPECT_LE(RunSteps(1000, 1.2, 0.8), 1.05 * 0.8);
}

// A site's tasks seem to be faster while it is a standby (A541).
TEST_F(SiteTrialTest, ASlowerChoiceDoesNotReturnForTheSpeedsOfItsStandbys) {
  for (StageWork& stage : cluster_.stages) stage.microbatch_work = 0.01;
  site_speeds_ = {1, 0.1, 0.1};
  RunSteps(6, 1.3, 2);
  ASSERT_EQ(GetStandbys().size(), 2);
  site_speeds_ = {1, 9, 9};
  for (int step = 0; step < 30; ++step) {
    RunSteps(1, 1.3, 2);
    ASSERT_EQ(GetStandbys().size(), 2) << step;
  }
}

TEST_F(SiteTrialTest, AFasterChoiceReturnsAfterADisturbance) {
  RunSteps(50, 0.8, 1.4);
  RunSteps(8, 3, 1.4);
  RunSteps(15, 0.8, 1.4);
  EXPECT_LE(RunSteps(30, 0.8, 1.4), 1.1 * 0.8);
}

}  // namespace
}  // namespace farpipe
