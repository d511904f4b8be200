// Which processes a stop request ends, and for how long it waits.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kSlowdown = 1000;  // A step then takes several minutes.

Step GetAgreedStep(Machine& machine) {
  const RunStatus status = machine.process->GetNode().GetStatus(/*polls_leaders=*/false);
  return status.last_agreed.value_or(CommitRecord()).step;
}

void RequestStop(Cluster& cluster, Machine& requester) {
  cluster.checker().SetStopStep(GetAgreedStep(requester) + 1);
  requester.process->DeliverInput([](Node& node) { node.RequestStop(); });
}

Scenario CreateScenarioWithoutCommits(const Oracle& oracle) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "east"}, {"s0b", 0, "east"}, {"s1a", 1, "east"}};
  scenario.config.cluster.links.clear();
  scenario.config.runtime.rebalance_delay_ms = 0;
  scenario.config.runtime.commit_every = 100;
  scenario.config.runtime.snapshot_every = 100;
  return scenario;
}

TEST(StopRequestTest, AWorkerThatWasCutOffDoesNotStopTheResumedRun) {
  const Oracle oracle = ComputeFenmarkOracle(90, 2, 2);
  Cluster cluster(CreateScenarioWithoutCommits(oracle), oracle, 1);
  cluster.StartAllWorkers();
  Machine& requester = cluster.GetMachine("s0a");
  ASSERT_TRUE(cluster.RunUntil([&] { return GetAgreedStep(requester) >= Step(2); }, 600s));
  RequestStop(cluster, requester);
  cluster.RunFor(20ms);
  Machine* const isolated = &cluster.GetMachine("s0b");
  const MachineList others =
      cluster.ListMachines([&](const Machine& machine) { return &machine != isolated; });
  cluster.CutPaths({isolated}, others);
  cluster.CutPaths(others, {isolated});
  cluster.RunFor(30s);
  for (const Machine* machine : others) ASSERT_TRUE(machine->outcome.has_value());

  cluster.StartAllWorkers();
  cluster.RunFor(2s);
  cluster.HealNetwork();
  cluster.RunFor(kSettlingTime);
  for (const Machine* machine : others) EXPECT_FALSE(machine->outcome.has_value());
}

// `farpipe stop` says of every other worker that it may still be running.
TEST(StopRequestTest, TheRequesterWaitsForTheConfirmationOfADelayedPeer) {
  const Oracle oracle = ComputeFenmarkOracle(90, 2, 2);
  Cluster cluster(CreateScenarioWithoutCommits(oracle), oracle, 1);
  cluster.StartAllWorkers();
  Machine& requester = cluster.GetMachine("s0a");
  ASSERT_TRUE(cluster.RunUntil([&] { return GetAgreedStep(requester) >= Step(2); }, 600s));
  cluster.CutPower(cluster.GetMachine("s1a"));  // A stalled run stops without a commit.
  cluster.RunFor(20s);
  cluster.SetPaused(cluster.GetMachine("s0b"), true);
  RequestStop(cluster, requester);
  cluster.RunFor(900ms);
  EXPECT_FALSE(requester.outcome.has_value());
  cluster.SetPaused(cluster.GetMachine("s0b"), false);
  cluster.RunFor(500ms);
  EXPECT_TRUE(requester.outcome.has_value());
}

TEST(StopRequestTest, ARestartedWorkerDoesNotShortenTheWaitForSlowSteps) {
  const Oracle oracle = ComputeFenmarkOracle(90, 2, 2);
  for (const char* requester_name : {"s0a", "s0b"}) {
    Scenario scenario = CreateScenarioWithoutCommits(oracle);
    for (auto& entry : scenario.costs.job_durations) entry.second *= kSlowdown;
    for (auto& [stage, durations] : scenario.costs.job_durations_by_stage) {
      for (auto& entry : durations) entry.second *= kSlowdown;
    }
    Cluster cluster(scenario, oracle, 1);
    cluster.StartAllWorkers();
    Machine& observer = cluster.GetMachine("s0a");
    ASSERT_TRUE(cluster.RunUntil([&] { return GetAgreedStep(observer) >= Step(2); }, 10000s));
    cluster.KillWorker(cluster.GetMachine("s0b"));
    cluster.StartAllWorkers();
    cluster.RunFor(5s);
    Machine& requester = cluster.GetMachine(requester_name);
    RequestStop(cluster, requester);
    ASSERT_TRUE(cluster.RunUntil([&] { return requester.outcome.has_value(); }, 10000s));
    EXPECT_GE(cluster.checker().GetCommitStep(), Step(3)) << requester_name;
  }
}

}  // namespace
}  // namespace farpipe::simulation
