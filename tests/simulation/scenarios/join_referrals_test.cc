#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"

namespace farpipe::simulation {
namespace {

Oracle ComputeStartOracle(int worker_count) {
  return ComputeFenmarkOracle(2, ScaleShape{worker_count, 2}.microbatch_count, 2);
}

// All workers start at one instant and name the same three seeds. Stage 1 has no worker, so there
// are no sessions for data.
Scenario CreateStartScenario(const Oracle& oracle, int worker_count) {
  Scenario scenario = CreateScaleScenario(oracle, {worker_count, 2});
  for (WorkerConfig& worker : scenario.config.cluster.workers) worker.stage = 0;
  return scenario;
}

size_t MeasurePeakSessionsOfStart(int worker_count) {
  const Oracle oracle = ComputeStartOracle(worker_count);
  Cluster cluster(CreateStartScenario(oracle, worker_count), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunFor(3s);
  const size_t session_count = cluster.network().session_counts().lasting_peak;
  fmt::print("{} workers: {} sessions\n", worker_count, session_count);
  return session_count;
}

TEST(JoinReferralsTest, NoWorkerKeepsMoreThanEightySessionsAtAStart) {
  EXPECT_LE(MeasurePeakSessionsOfStart(120), 80);
  EXPECT_LE(MeasurePeakSessionsOfStart(240), 80);
}

// The seeds are not first on the ring: until the joiners of a site know each other, each takes
// those workers for its successors. Returns the peak after the first second.
size_t MeasurePeakSessionsOfSeeds(int worker_count) {
  const Oracle oracle = ComputeStartOracle(worker_count);
  Scenario scenario = CreateStartScenario(oracle, worker_count);
  std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  std::rotate(workers.begin(), workers.begin() + 50, workers.end());
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunFor(1s);
  size_t session_count = 0;
  for (int sample = 0; sample < 40; ++sample) {
    cluster.RunFor(100ms);
    for (const WorkerName& seed : cluster.GetMachine("w0").join_addresses) {
      session_count = std::max(session_count, cluster.network().ListPeers(seed).size());
    }
  }
  fmt::print("{} workers: {} sessions\n", worker_count, session_count);
  return session_count;
}

TEST(JoinReferralsTest, TheSessionsOfASeedDoNotGrowWithTheJoiners) {
  EXPECT_LE(MeasurePeakSessionsOfSeeds(120), 80);
  EXPECT_LE(MeasurePeakSessionsOfSeeds(240), 80);
}

Scenario CreateFullSeedScenario(const Oracle& oracle) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.thresholds.max_small_cluster_workers = 2;
  scenario.join_address_count = 1;
  scenario.config.cluster.workers = {{"seed", 0}, {"a", 0}, {"b", 0}, {"c", 0}};
  return scenario;
}

TEST(JoinReferralsTest, AFullSeedAdmitsAJoinerThatCanReachNoOtherWorker) {
  const Oracle oracle = ComputeFenmarkOracle(4, 8, 2);
  Cluster cluster(CreateFullSeedScenario(oracle), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunFor(5s);
  Machine& joiner = cluster.AddMachine({"joiner", 1});
  for (const char* name : {"a", "b", "c"}) {
    cluster.network().CutPath(name, "joiner");
    cluster.network().CutPath("joiner", name);
  }
  cluster.StartWorker(joiner);
  cluster.RunFor(1s);
  EXPECT_TRUE(cluster.network().ListPeers("joiner").empty()) << "the joiner was not referred";
  cluster.RunFor(3s);
  EXPECT_EQ(cluster.network().ListPeers("joiner"), std::vector<WorkerName>{"seed"});
  cluster.RunUntilCommit(Step(2));
}

TEST(JoinReferralsTest, AJoinerThatIsReferredToADeadWorkerReturnsAtOnce) {
  const Oracle oracle = ComputeFenmarkOracle(4, 8, 2);
  Cluster cluster(CreateFullSeedScenario(oracle), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunFor(5s);
  bool is_referred = false;
  cluster.network().SetFrameFilter([&](const WorkerName&, const Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    is_referred |= HoldsAnyOf<Referral>(packet.message);
  });
  cluster.StartWorker(cluster.AddMachine({"joiner", 1}));
  ASSERT_TRUE(cluster.RunUntil([&] { return is_referred; }, 1s));
  for (const char* name : {"a", "b", "c"}) cluster.RetireMachine(cluster.GetMachine(name), true);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.network().ListPeers("joiner"), std::vector<WorkerName>{"seed"});
}

// Each site forms a partition of full workers before the first session between the sites opens.
TEST(JoinReferralsTest, PartitionsThatReferEachOtherMergeBeforeTheJoinTimeout) {
  const Oracle oracle = ComputeFenmarkOracle(4, 8, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.thresholds.max_small_cluster_workers = 1;
  scenario.join_address_count = 4;
  scenario.config.cluster.workers = {
      {"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "west"}, {"d", 1, "west"}};
  Cluster cluster(std::move(scenario), oracle, 1);
  int referral_count = 0;
  cluster.network().SetFrameFilter([&](const WorkerName&, const Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    referral_count += HoldsAnyOf<Referral>(packet.message) ? 1 : 0;
  });
  cluster.StartAllWorkers();
  cluster.RunFor(2s);
  EXPECT_GT(referral_count, 0);
  EXPECT_EQ(cluster.network().ListPeers("a").size(), 3);
}

}  // namespace
}  // namespace farpipe::simulation
