#include "protocol/scheduling/solver.h"

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

using ::testing::ElementsAre;

ClusterModel CreateCluster(int stage_count, std::vector<WorkerModel> workers) {
  return {.microbatch_count = 64,
          .stages = std::vector<StageWork>(stage_count, {1, 0.5, 1, 10}),
          .workers = std::move(workers)};
}

Hosting ChooseFirstHosting(const ClusterModel& cluster) {
  return ChooseHosting(cluster, Hosting(cluster.workers.size()), true);
}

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

TEST(SolverTest, ASiteIsBalancedWithFewGuests) {
  const ClusterModel cluster = CreateUnevenSite();
  const Hosting hosting = ChooseFirstHosting(cluster);
  size_t replica_count = 0;
  for (const std::set<int>& stages : hosting) replica_count += stages.size();
  EXPECT_EQ(replica_count, 12);
  const Allocation allocation = AllocateMicrobatches(cluster, hosting);
  for (const std::vector<int>& counts : allocation.microbatch_counts) {
    EXPECT_EQ(std::accumulate(counts.begin(), counts.end(), 0), 64);
  }
  EXPECT_LT(allocation.step_seconds, 1.2 * 3 * 64 / 7);
}

TEST(SolverTest, TheSpareReplicasAbsorbAnyStraggler) {
  const Hosting hosting = ChooseFirstHosting(CreateUnevenSite());
  const double step_seconds = AllocateMicrobatches(CreateUnevenSite(), hosting).step_seconds;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    ClusterModel cluster = CreateUnevenSite();
    cluster.workers[worker].speed *= 0.3;
    EXPECT_GE(step_seconds / AllocateMicrobatches(cluster, hosting).step_seconds, 0.85) << worker;
  }
}

TEST(SolverTest, AGuestNeedsMemoryAndForTheFirstStageTheData) {
  ClusterModel cluster = CreateCluster(2, {{"a", 0.2, 0}, {"a", 1, 1}, {"a", 1, 1}, {"a", 1, 1}});
  EXPECT_THAT(ChooseFirstHosting(cluster)[1], ElementsAre(0, 1));
  cluster.workers[1].has_data = false;
  cluster.workers[2].max_stage_count = 1;
  const Hosting hosting = ChooseFirstHosting(cluster);
  EXPECT_THAT(hosting[1], ElementsAre(1));
  EXPECT_THAT(hosting[2], ElementsAre(1));
}

TEST(SolverTest, ASiteBehindASlowLinkComputesNothing) {
  ClusterModel cluster = CreateCluster(2, {{"a", 1, 0}, {"a", 1, 1}, {"b", 1, 0}, {"b", 1, 1}});
  const Hosting hosting{{0}, {1}, {0}, {1}};
  EXPECT_THAT(AllocateMicrobatches(cluster, hosting).site_shares.at("b"), ElementsAre(32, 32));
  const auto count_sites = [&](double bytes_per_second) {
    cluster.links[{"a", "b"}] = cluster.links[{"b", "a"}] = {bytes_per_second};
    return CountComputingSites(AllocateMicrobatches(cluster, hosting).site_shares);
  };
  // Small stages need a larger gain.
  EXPECT_EQ(count_sites(0.3), 2);
  EXPECT_EQ(count_sites(0.03), 1);
  cluster.max_small_stage_replicas = 1;
  EXPECT_EQ(count_sites(0.3), 1);
}

TEST(SolverTest, ASiteThatJoinedLateGetsAShareDespiteALowThroughputEstimate) {
  ClusterModel cluster = CreateCluster(2, {{"a", 1, 0}, {"a", 1, 1}, {"b", 1, 0}, {"b", 1, 1}});
  cluster.links[{"a", "b"}] = cluster.links[{"b", "a"}] = {0.3};
  const Allocation allocation =
      AllocateMicrobatches(cluster, {{0}, {1}, {0}, {1}}, {{"a", {64, 64}}});
  EXPECT_THAT(allocation.site_shares.at("b"), ElementsAre(32, 32));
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
