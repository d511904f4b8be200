#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"
#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

// The slow standby in the west is several steps behind at each checkpoint step.
TEST(SecondSiteTest, ALaggingSiteHoldsEveryCommitOfAnInterval) {
  constexpr int kCommitInterval = 5;
  const Oracle oracle = ComputeFenmarkOracle(30, 4, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {
      {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "east"}, {"d", 0, "west", 0.1}},
      {{{"east", "west"}, 200, 40}}};
  scenario.config.runtime.commit_every = kCommitInterval;
  scenario.costs.payload_scale = 1;
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  for (Step step(kCommitInterval); step <= oracle.GetFinalStep(); step = step + kCommitInterval) {
    cluster.RunUntilCommit(step);
    std::set<Step> remote_steps;
    for (const auto& entry :
         StoreReader(cluster.GetMachine("d").disk, kStateDirectory).ListCheckpoints()) {
      remote_steps.insert(entry.info.step);
    }
    EXPECT_TRUE(remote_steps.contains(step)) << step.value();
  }
}

// The jump expires the leader's reports. Those of the east arrive again with its saves.
TEST(SecondSiteTest, ALeaderWhoseClockJumpsWaitsForTheRemoteReport) {
  const Oracle oracle = ComputeFenmarkOracle(12, 2, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {{{"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "west"}},
                             {{{"east", "west"}, 200, 40}}};
  scenario.costs.payload_scale = 1;
  Cluster cluster(std::move(scenario), oracle, 1);
  Machine& remote = cluster.GetMachine("c");
  remote.disk_delay = 500ms;
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  for (Step step(3); step <= oracle.GetFinalStep(); ++step) {
    cluster.RunFor(50ms * step.value());
    cluster.JumpClock(cluster.GetMachine("a"), 20s);
    cluster.RunUntilCommit(step);
    const auto has_step = [&](const auto& entry) { return entry.info.step == step; };
    EXPECT_TRUE(
        std::ranges::any_of(StoreReader(remote.disk, kStateDirectory).ListCheckpoints(), has_step))
        << step.value();
  }
}

// The sites east and west, whose first session takes several round trips.
Scenario CreateDistantSitesScenario(const Oracle& oracle, std::vector<WorkerConfig> workers,
                                    double round_trip_ms) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.peer_timeout_ms = 5000;
  scenario.config.cluster = {std::move(workers), {{{"east", "west"}, 200, round_trip_ms}}};
  scenario.costs.payload_scale = 1;
  return scenario;
}

// The east has saved a step twice before the first session across the link opens. A fork restarts
// every worker.
TEST(SecondSiteTest, SitesThatStartTogetherMeetBeforeTheFirstCommit) {
  const Oracle oracle = ComputeFenmarkOracle(12, 1, 1);
  Cluster cluster(CreateDistantSitesScenario(
                      oracle, {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "west"}}, 600),
                  oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(1));
  EXPECT_THAT(cluster.network().ListPeers("a"), testing::Contains("c"));

  cluster.RunUntilCommit(Step(3));
  cluster.CreateFork(0, Step(2), {"optimizer.learning_rate=0.001"});
  for (Machine* machine : cluster.ListMachines()) cluster.AnnounceFork(*machine);
  cluster.RunUntilCommit(Step(3));
  EXPECT_THAT(cluster.network().ListPeers("a"), testing::Contains("c"));
}

// The second start finds every step committed, but in one site.
TEST(SecondSiteTest, ARunDoesNotFinishBeforeItsSitesHaveMet) {
  const Oracle oracle = ComputeFenmarkOracle(2, 1, 1);
  Cluster cluster(CreateDistantSitesScenario(oracle, {{"a", 0, "east"}, {"b", 0, "east"}}, 600),
                  oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(oracle.GetFinalStep());
  for (Machine* machine : cluster.ListMachines()) cluster.CutPower(*machine);
  Machine& remote = cluster.AddMachine({"c", 0, "west"});
  cluster.StartAllWorkers();
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetMachine("a").outcome.has_value(); }, 60s));
  const auto is_final = [&](const auto& entry) { return entry.info.step == oracle.GetFinalStep(); };
  EXPECT_TRUE(
      std::ranges::any_of(StoreReader(remote.disk, kStateDirectory).ListCheckpoints(), is_final));
}

// The first session takes longer than the leader's wait for reports and a step.
TEST(SecondSiteTest, ARestartedWorkerMeetsItsPeersBeforeItCommits) {
  const Oracle oracle = ComputeFenmarkOracle(12, 1, 1);
  Cluster cluster(CreateDistantSitesScenario(oracle, {{"a", 0, "east"}, {"b", 0, "west"}}, 1000),
                  oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  for (Machine* machine : cluster.ListMachines()) cluster.CutPower(*machine);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 1);
  EXPECT_THAT(cluster.network().ListPeers("a"), testing::Contains("b"));
}

// Workers of one machine meet each other at once, and do not audit each other.
TEST(SecondSiteTest, TheWorkersOfARestartedMachineMeetAnotherMachineBeforeTheyCommit) {
  const Oracle oracle = ComputeFenmarkOracle(12, 1, 1);
  Cluster cluster(CreateDistantSitesScenario(
                      oracle, {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "west"}}, 1000),
                  oracle, 1);
  for (const char* name : {"a", "b"}) cluster.GetMachine(name).physical_machine = "shared";
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  for (Machine* machine : cluster.ListMachines()) cluster.CutPower(*machine);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 1);
  EXPECT_THAT(cluster.network().ListPeers("c"), testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace farpipe::simulation
