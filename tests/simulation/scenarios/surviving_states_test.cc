// A drain and `status` judge by the states that exist outside a lost site.

#include <gtest/gtest.h>

#include "simulation/drain_checks.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

const Oracle& GetOracle() {
  static const Oracle oracle = ComputeFenmarkOracle(60, 8, 2);
  return oracle;
}

// A sum would take the link for several steps, so there is no standby.
Scenario CreateTwoSiteScenario(double state_bytes) {
  Scenario scenario = CreateFenmarkScenario(GetOracle());
  scenario.config.cluster.workers = {
      {"s0a", 0, "east"}, {"s0b", 0, "east"}, {"s1a", 1, "west"}, {"s1b", 1, "west"}};
  scenario.costs.site_mbit_per_second = 10000;
  scenario.costs.get_object_bytes = [state_bytes](const ObjectKey& key) {
    if (key.kind == ObjectKind::kState) return state_bytes;
    return key.kind == ObjectKind::kSum ? 50e6 : 100e3;
  };
  return scenario;
}

// Returns the newest step of which the disks of `machines` have both stages.
Step FindCompleteStep(const MachineList& machines) {
  std::map<Step, std::set<Stage>> stages;
  for (Machine* machine : machines) {
    for (const auto& path : StoreReader(machine->disk, kStateDirectory).ListCheckpointPaths()) {
      const StateInfo info = ReadCheckpointFile(machine->disk, path).entry.info;
      stages[info.step].insert(info.stage);
    }
  }
  std::erase_if(stages, [](const auto& entry) { return entry.second.size() < 2; });
  return stages.empty() ? Step(0) : stages.rbegin()->first;
}

TEST(SurvivingStatesTest, ADrainHandsOverTheMirrorOfALostSite) {
  Cluster cluster(CreateTwoSiteScenario(/*state_bytes=*/20e6), GetOracle(), 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(27));
  for (const char* name : {"s1a", "s1b"}) cluster.CutPower(cluster.GetMachine(name));
  for (const char* name : {"s0c", "s0d"}) cluster.AddMachine({name, 0, "east"});
  const MachineList old_machines = {&cluster.GetMachine("s0a"), &cluster.GetMachine("s0b")};
  const MachineList new_machines = {&cluster.GetMachine("s0c"), &cluster.GetMachine("s0d")};
  for (Machine* machine : new_machines) cluster.StartWorker(*machine);
  cluster.RunFor(5s);
  const Step mirrored_step = FindCompleteStep(old_machines);
  ASSERT_GT(mirrored_step, Step(20));
  ASSERT_LT(mirrored_step, cluster.checker().GetCommitStep());
  DrainWorkers(cluster, old_machines);
  EXPECT_GE(FindCompleteStep(new_machines), mirrored_step);
}

// Stage 1 has no leader, so the new worker plans its handover as the coordinator.
TEST(SurvivingStatesTest, ADrainWaitsForAPlannerThatIsFetchingTheLog) {
  const Oracle oracle = ComputeFenmarkOracle(1100, 1, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "east"}, {"s1a", 1, "east"}};
  scenario.config.runtime.rebalance_delay_ms = 0;
  scenario.config.runtime.snapshot_every = 1000;
  for (LinkConfig& link : scenario.config.cluster.links) link.round_trip_ms = 900;
  scenario.costs.get_object_bytes = [](const ObjectKey& /*key*/) { return 1e3; };
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(1050), 10000s);
  cluster.CutPower(cluster.GetMachine("s1a"));
  cluster.AddMachine({"s0b", 0, "east"});
  Machine& old_machine = cluster.GetMachine("s0a");
  Machine& recipient = cluster.GetMachine("s0b");
  cluster.StartWorker(recipient);
  cluster.RunFor(20s);
  const Step stored_step = FindCompleteStep({&old_machine});
  ASSERT_GT(stored_step, FindCompleteStep({&recipient}));
  cluster.AddMachine({"s0c", 0, "west"});
  Machine& new_machine = cluster.GetMachine("s0c");
  cluster.StartWorker(new_machine);
  const auto has_commit = [&] {
    return new_machine.process->GetNode().GetCommittedStep() > Step(0);
  };
  ASSERT_TRUE(cluster.RunUntil(has_commit, 20s));
  ASSERT_LT(new_machine.process->GetNode().GetCommittedStep(), stored_step);
  DrainWorkers(cluster, {&old_machine});
  EXPECT_GE(FindCompleteStep({&new_machine, &recipient}), stored_step);
}

TEST(SurvivingStatesTest, AReplicaCountsForASiteLossOnlyWithItsState) {
  Scenario scenario = CreateTwoSiteScenario(/*state_bytes=*/500e6);
  for (WorkerConfig& worker : scenario.config.cluster.workers) worker.site = "east";
  Cluster cluster(scenario, GetOracle(), 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(3));
  cluster.AddMachine({"s0c", 0, "west"});
  cluster.AddMachine({"s1c", 1, "west"});
  cluster.StartAllWorkers();
  std::vector<SiteLoss> losses;
  const auto has_losses = [&] {
    losses = cluster.GetMachine("s0a").process->GetNode().GetStatus().site_losses;
    return losses.size() == 2;
  };
  ASSERT_TRUE(cluster.RunUntil(has_losses, 10s));
  ASSERT_EQ(cluster.GetMachine("s0c").process->GetNode().FindNewestStateInfo(Stage(0)), nullptr);
  EXPECT_EQ(losses[0].resume_step, Step(0)) << losses[0].site;
  EXPECT_GE(losses[1].resume_step, Step(3)) << losses[1].site;
}

}  // namespace
}  // namespace farpipe::simulation
