#include "protocol/scheduling/shared_stages.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

// Site "a" has stages 0 and 1, site "b" the next two, and so on. A stage has two workers, and takes
// 32 s at a speed of 1.
ClusterModel CreateCluster(const std::vector<double>& site_speeds) {
  ClusterModel cluster{.microbatch_count = 64, .audits_per_step = 0};
  for (size_t site = 0; site < site_speeds.size(); ++site) {
    for (int index = 0; index < 4; ++index) {
      if (index % 2 == 0) cluster.stages.emplace_back();
      cluster.workers.push_back({std::string(1, static_cast<char>('a' + site)), site_speeds[site],
                                 static_cast<int>(cluster.stages.size()) - 1});
    }
  }
  return cluster;
}

SharedStages Choose(const std::vector<double>& site_speeds, const SharedStages& present = {},
                    std::optional<double> exchange_seconds = 0.1) {
  return ChooseSharedStages(
      CreateCluster(site_speeds), present,
      [&](int, const std::string&, const std::string&) { return exchange_seconds; });
}

TEST(SharedStagesTest, EquallyBusySitesShareNothing) { EXPECT_TRUE(Choose({1, 1, 1}).empty()); }

TEST(SharedStagesTest, BothNeighboursHelpASlowSite) {
  EXPECT_EQ(Choose({1, 0.6, 1}), (SharedStages{{2, "a"}, {3, "c"}}));
}

TEST(SharedStagesTest, WorkPassesThroughASiteThatIsAsBusy) {
  EXPECT_EQ(Choose({1, 1, 2}), (SharedStages{{1, "b"}, {3, "c"}}));
}

TEST(SharedStagesTest, ASiteThatDelaysNoStepGetsNoHelp) {
  const auto estimate_exchange = [](int stage, const std::string&, const std::string&) {
    return stage == 1 ? std::nullopt : std::optional(0.1);
  };
  EXPECT_TRUE(ChooseSharedStages(CreateCluster({0.5, 1, 2}), {}, estimate_exchange).empty());
}

TEST(SharedStagesTest, APresentGuestNeedsASmallerGain) {
  const SharedStages present{{1, "b"}};
  EXPECT_TRUE(Choose({0.92, 1}).empty());
  EXPECT_EQ(Choose({0.92, 1}, present), present);
  EXPECT_TRUE(Choose({1, 1}, present).empty());
}

// The sites take 64 and 32 s alone, and 42.7 s together.
TEST(SharedStagesTest, AnExchangeMayTakeAThirdOfTheGain) {
  EXPECT_EQ(Choose({0.5, 1}, {}, 7), (SharedStages{{1, "b"}}));
  EXPECT_TRUE(Choose({0.5, 1}, {}, 10).empty());
  EXPECT_TRUE(Choose({0.5, 1}, {{1, "b"}}, std::nullopt).empty());
}

TEST(SharedStagesTest, OnlyConsecutiveHomeStagesQualify) {
  ClusterModel cluster = CreateCluster({1, 1});
  EXPECT_TRUE(HasConsecutiveSites(cluster));
  cluster.workers[0].home_stage = 3;
  EXPECT_FALSE(HasConsecutiveSites(cluster));
  cluster.workers[0].home_stage.reset();
  EXPECT_FALSE(HasConsecutiveSites(cluster));
}

TEST(SharedStagesTest, TheGuestIsAFastWorkerWithMemoryOfTheLeastBusyStage) {
  ClusterModel cluster = CreateCluster({1, 1});
  Hosting hosting;
  for (const WorkerModel& worker : cluster.workers) hosting.push_back({*worker.home_stage});
  Hosting standbys(hosting.size());
  cluster.workers[7].speed = 1.2;
  EXPECT_EQ(FindRemoteGuest(cluster, hosting, standbys, 1, "b"), 7);
  standbys[6] = {1};
  EXPECT_EQ(FindRemoteGuest(cluster, hosting, standbys, 1, "b"), 6);
  cluster.workers[6].max_stage_count = 1;
  EXPECT_EQ(FindRemoteGuest(cluster, hosting, standbys, 1, "b"), 7);
}

}  // namespace
}  // namespace farpipe
