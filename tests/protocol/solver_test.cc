#include "protocol/scheduling/solver.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/seeded_random.h"
#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::SizeIs;

ClusterModel CreateCluster(int stage_count, std::vector<WorkerModel> workers) {
  return {.microbatch_count = 64,
          .stages = std::vector<StageWork>(stage_count, {1, 0.5}),
          .workers = std::move(workers)};
}

Hosting ChooseFirstHosting(const ClusterModel& cluster) {
  return ChooseHosting(cluster, Hosting(cluster.workers.size()), true);
}

double ComputeBusiestSeconds(const ClusterModel& cluster, const Hosting& hosting) {
  const std::vector<double> seconds =
      ComputeStageSeconds(cluster, hosting, ComputeShares(cluster, hosting));
  return *std::max_element(seconds.begin(), seconds.end());
}

size_t CountReplicas(const Hosting& hosting) {
  size_t replica_count = 0;
  for (const std::set<int>& stages : hosting) replica_count += stages.size();
  return replica_count;
}

// Returns the microbatches of each stage that the workers of `site` compute.
std::vector<int> CountSiteShares(const ClusterModel& cluster, const Hosting& hosting,
                                 const std::string& site) {
  std::vector<int> shares;
  for (const std::vector<int>& counts : ComputeShares(cluster, hosting)) {
    int& share = shares.emplace_back();
    for (size_t worker = 0; worker < counts.size(); ++worker) {
      share += cluster.workers[worker].site == site ? counts[worker] : 0;
    }
  }
  return shares;
}

// The east of `fenmark`.
ClusterModel CreateUnevenSite() {
  return CreateCluster(3, {{"a", 1, 0},
                           {"a", 1, 0},
                           {"a", 0.5, 0},
                           {"a", 1, 1},
                           {"a", 1, 1},
                           {"a", 0.5, 1},
                           {"a", 1, 2},
                           {"a", 1, 2}});
}

TEST(SolverTest, AssignsEveryMicrobatchOfAStageWithoutWork) {
  for (const double update_work : {0.0, 0.5}) {
    ClusterModel cluster = CreateCluster(2, {{"east", 1, 0}, {"east", 1, 1}});
    cluster.stages[0] = {.microbatch_work = 0, .update_work = update_work};
    EXPECT_THAT(CountSiteShares(cluster, {{0}, {1}}, "east"), ElementsAre(64, 64)) << update_work;
  }
}

TEST(SolverTest, ASiteIsBalancedWithFewGuests) {
  const ClusterModel cluster = CreateUnevenSite();
  const Hosting hosting = ChooseFirstHosting(cluster);
  EXPECT_LE(CountReplicas(hosting), 10);
  for (const std::vector<int>& counts : ComputeShares(cluster, hosting)) {
    EXPECT_EQ(std::accumulate(counts.begin(), counts.end(), 0), 64);
  }
  EXPECT_LT(ComputeBusiestSeconds(cluster, hosting), 1.2 * 3 * 64 / 7);
}

TEST(SolverTest, ABalancedSiteHasNoGuests) {
  ClusterModel cluster = CreateUnevenSite();
  cluster.workers.push_back({"a", 0.5, 2});
  EXPECT_THAT(ChooseFirstHosting(cluster), Each(SizeIs(1)));
}

// 96 workers with every stage in three sites, whose speeds differ by a factor of two.
TEST(SolverTest, UnevenSpeedsInALargeClusterAddNoSecondaryReplicas) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SeededRandom random({seed});
    std::vector<WorkerModel> workers;
    workers.reserve(96);
    for (int index = 0; index < 96; ++index) {
      workers.push_back({std::to_string(index / 32),
                         (index % 3 == 2 ? 0.5 : 1) * random.DrawInteger(65, 135) / 100,
                         index % 8});
    }
    ClusterModel cluster = CreateCluster(8, workers);
    cluster.microbatch_count = 192;
    cluster.stages.back().microbatch_work = 1.2;
    const Hosting home_hosting = ChooseHosting(cluster, Hosting(96), false);
    EXPECT_EQ(ChooseHosting(cluster, home_hosting, true), home_hosting) << seed;
    // On such machines, a step takes twice as long as the busiest worker computes.
    cluster.step_seconds = 2 * ComputeBusiestSeconds(cluster, home_hosting);
    EXPECT_EQ(ChooseHosting(cluster, home_hosting, true), home_hosting) << seed;
  }
}

// A microbatch is a large part of a step here, so greedy additions depend on the present hosting.
TEST(SolverTest, HostingWithFewMicrobatchesDoesNotOscillate) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SeededRandom random({seed});
    ClusterModel cluster = CreateCluster(random.DrawInteger(2, 5), {});
    cluster.microbatch_count = random.DrawInteger(1, 6);
    for (StageWork& stage : cluster.stages) {
      stage = {random.DrawInteger(5, 20) / 10.0, random.DrawInteger(0, 20) / 10.0};
    }
    for (int count = random.DrawInteger(2, 6); count > 0; --count) {
      cluster.workers.push_back({"a", random.DrawInteger(2, 10) / 10.0});
      if (random.DrawBool(0.5)) {
        cluster.workers.back().home_stage = random.DrawInteger<int>(0, cluster.stages.size() - 1);
      }
    }
    Hosting hosting(cluster.workers.size());
    for (int round = 0; round < 8; ++round) hosting = ChooseHosting(cluster, hosting, true);
    EXPECT_EQ(ChooseHosting(cluster, hosting, true), hosting) << seed;
  }
}

TEST(SolverTest, FurtherReplicasAbsorbAnyStraggler) {
  const Hosting hosting = ChooseFirstHosting(CreateUnevenSite());
  const double step_seconds = ComputeBusiestSeconds(CreateUnevenSite(), hosting);
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    ClusterModel cluster = CreateUnevenSite();
    cluster.workers[worker].speed *= 0.3;
    cluster.has_large_change = true;
    const Hosting adapted = ChooseHosting(cluster, hosting, true);
    EXPECT_GE(step_seconds / ComputeBusiestSeconds(cluster, adapted), 0.85) << worker;
  }
}

TEST(SolverTest, AGuestNeedsMemoryAndForTheFirstStageTheData) {
  ClusterModel cluster = CreateCluster(2, {{"a", 0.2, 0}, {"a", 1, 1}, {"a", 1, 1}, {"a", 1, 1}});
  EXPECT_THAT(ChooseFirstHosting(cluster)[3], ElementsAre(0, 1));
  cluster.workers[3].has_data = false;
  cluster.workers[2].max_stage_count = 1;
  const Hosting hosting = ChooseFirstHosting(cluster);
  EXPECT_THAT(hosting[3], ElementsAre(1));
  EXPECT_THAT(hosting[2], ElementsAre(1));
}

TEST(SolverTest, AStandbySiteComputesOnlyAStageThatNoOtherHosts) {
  ClusterModel cluster = CreateCluster(2, {{"a", 1, 0}, {"a", 1, 1}, {"b", 1, 0}, {"b", 1, 1}});
  EXPECT_THAT(CountSiteShares(cluster, {{0}, {1}, {0}, {1}}, "b"), ElementsAre(32, 32));
  for (StageWork& stage : cluster.stages) stage.standby_sites = {"b"};
  EXPECT_THAT(CountSiteShares(cluster, {{0}, {1}, {0}, {1}}, "b"), ElementsAre(0, 0));
  EXPECT_THAT(CountSiteShares(cluster, {{0}, {}, {0}, {1}}, "b"), ElementsAre(0, 64));
}

TEST(SolverTest, ASiteHasTheSameShareOfEveryStageUnlessUnequalSharesPay) {
  ClusterModel cluster = CreateCluster(2, {{"a", 1, 0}, {"a", 0.9, 1}, {"b", 0.9, 0}, {"b", 1, 1}});
  const Hosting hosting{{0}, {1}, {0}, {1}};
  EXPECT_THAT(CountSiteShares(cluster, hosting, "b"), ElementsAre(32, 32));
  cluster.workers[1].speed = cluster.workers[2].speed = 0.3;
  const std::vector<int> shares = CountSiteShares(cluster, hosting, "b");
  EXPECT_GT(shares[1], 3 * shares[0]);
}

TEST(SolverTest, ASiteShortOfMemoryLeavesItsStagesToAnother) {
  const ClusterModel cluster = CreateCluster(4, {{.site = "a", .max_stage_count = 1}, {"b"}});
  EXPECT_THAT(ChooseFirstHosting(cluster), ElementsAre(SizeIs(1), SizeIs(4)));
}

TEST(SolverTest, UnassignedWorkersKeepEveryStageInTwoSites) {
  const ClusterModel cluster = CreateCluster(8, {{"a"}, {"a"}, {"b"}, {"b"}, {"b"}, {"c"}, {"c"}});
  for (const StageGroup& group : ListStageGroups(cluster, ChooseFirstHosting(cluster))) {
    EXPECT_THAT(group.sites, SizeIs(2));
  }
}

ClusterModel DrawUnassignedCluster(SeededRandom& random) {
  std::vector<WorkerModel> workers;
  for (int site = random.DrawInteger(1, 4); site > 0; --site) {
    for (int count = random.DrawInteger(1, 6); count > 0; --count) {
      workers.push_back({.site = std::string(1, static_cast<char>('z' - site)),
                         .speed = random.DrawElement<double>({1, 1, 0.5, 0.3}),
                         .has_data = random.DrawBool(0.7),
                         .max_stage_count = random.DrawElement<int>({1, 1, 2, 3, 100})});
    }
  }
  random.DrawElement<WorkerModel*>({&workers.front(), &workers.back()})->has_data = true;
  return CreateCluster(random.DrawInteger(1, 8), std::move(workers));
}

// The workers join one by one, and then one leaves.
TEST(SolverTest, HostingCoversEveryStageWithinTheLimitsAndThenStays) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random({seed});
    const ClusterModel complete = DrawUnassignedCluster(random);
    ClusterModel cluster = complete;
    cluster.workers.clear();
    Hosting hosting;
    for (const WorkerModel& worker : complete.workers) {
      cluster.workers.push_back(worker);
      hosting.emplace_back();
      hosting = ChooseHosting(cluster, hosting, true);
    }
    if (cluster.workers.size() > 2) {
      cluster.workers.erase(cluster.workers.begin() + 1);
      hosting.erase(hosting.begin() + 1);
    }
    for (int round = 0; round < 4; ++round) hosting = ChooseHosting(cluster, hosting, true);
    EXPECT_EQ(ChooseHosting(cluster, hosting, true), hosting);
    std::set<int> hosted_stages;
    int capacity = 0;
    for (size_t worker = 0; worker < hosting.size(); ++worker) {
      EXPECT_LE(std::ssize(hosting[worker]), cluster.workers[worker].max_stage_count);
      EXPECT_TRUE(cluster.workers[worker].has_data || !hosting[worker].contains(0));
      capacity += cluster.workers[worker].max_stage_count;
      hosted_stages.insert(hosting[worker].begin(), hosting[worker].end());
    }
    EXPECT_EQ(std::ssize(hosted_stages), std::min<int64_t>(capacity, std::ssize(cluster.stages)));
  }
}

TEST(SolverTest, OnlyAWorkerWithTwoStagesTellsASlowStageFromSlowWorkers) {
  ClusterModel cluster = CreateCluster(2, {{"a"}, {"a"}, {"a"}});
  FitClusterModel({{{0, {1}}}, {{0, {2}}, {1, {6}}}, {{1, {3}}}}, cluster);
  EXPECT_DOUBLE_EQ(cluster.stages[1].microbatch_work, 3 * cluster.stages[0].microbatch_work);
  EXPECT_DOUBLE_EQ(cluster.workers[2].speed, cluster.workers[0].speed);
  EXPECT_DOUBLE_EQ(cluster.workers[1].speed, cluster.workers[0].speed / 2);
}

}  // namespace
}  // namespace farpipe
