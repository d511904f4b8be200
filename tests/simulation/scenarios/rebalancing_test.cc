// Workers take on a stage that has become the bottleneck. All times are simulated.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr Stage kBottleneck(5);

// Two sites, with four replicas of the last stage and two of the others.
Scenario CreateScenario(const Oracle& oracle, int rebalance_delay_ms) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = rebalance_delay_ms;
  scenario.config.cluster.workers.clear();
  for (int stage = 0; stage < 8; ++stage) {
    for (int replica = 0; replica < (stage == 7 ? 4 : 2); ++replica) {
      scenario.config.cluster.workers.push_back(
          {fmt::format("s{}{:c}", stage, 'a' + replica), stage, stage < 4 ? "east" : "west"});
    }
  }
  return scenario;
}

// The parameter is runtime.rebalance_delay_ms; the shorter one is a small part of a step.
class RebalancingTest : public testing::TestWithParam<int> {
 protected:
  using Replicas = std::set<std::pair<WorkerName, Stage>>;

  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeFenmarkOracle(20, 24);
    return oracle;
  }

  RebalancingTest() {
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(Step(2));
  }

  Replicas ListSecondaryReplicas() {
    Replicas replicas;
    for (const Machine* machine : cluster_.ListMachines()) {
      for (const Stage stage : machine->process->GetNode().GetHostedStages()) {
        if (stage != Stage(machine->worker.stage)) replicas.emplace(machine->worker.name, stage);
      }
    }
    return replicas;
  }

  // Expects `added_count` workers of the last stage to take on kBottleneck and to keep it. The
  // comparison is the same cluster after the same fault, with home stages only.
  void ExpectSmoothAddition(size_t added_count, const std::function<void(Cluster&)>& inject_fault) {
    Cluster fixed(CreateScenario(GetOracle(), 0), GetOracle(), 1);
    fixed.StartAllWorkers();
    fixed.RunUntilCommit(Step(2));
    inject_fault(fixed);
    const double fixed_seconds = GetMeanStepSeconds(fixed, Step(3), Step(4));

    ASSERT_TRUE(ListSecondaryReplicas().empty());
    inject_fault(cluster_);
    Replicas replicas;
    for (Step step(2); step < Step(16); ++step) {
      EXPECT_LE(GetMeanStepSeconds(cluster_, step, step + 1), 1.2 * fixed_seconds) << step.value();
      const Replicas earlier_replicas = std::exchange(replicas, ListSecondaryReplicas());
      if (step >= Step(4)) {
        EXPECT_EQ(replicas, earlier_replicas) << step.value();
      }
    }
    EXPECT_EQ(replicas.size(), added_count);
    for (const auto& [name, stage] : replicas) {
      EXPECT_EQ(stage, kBottleneck);
      EXPECT_EQ(cluster_.GetMachine(name).worker.stage, 7);
    }
    const double later_seconds = GetMeanStepSeconds(cluster_, Step(14), Step(16));
    fmt::print("step {:.2f} s with home stages only, {:.2f} s with the addition\n", fixed_seconds,
               later_seconds);
    EXPECT_LE(later_seconds, 0.8 * fixed_seconds);
  }

  Cluster cluster_{CreateScenario(GetOracle(), GetParam()), GetOracle(), 1};
};

TEST_P(RebalancingTest, AStageThatLosesItsSpareGetsAnother) {
  ExpectSmoothAddition(
      1, [](Cluster& cluster) { cluster.RetireMachine(cluster.GetMachine("s5a"), true); });
}

// Both added workers go on with their home stage, so together they add one worker's speed.
TEST_P(RebalancingTest, ALastingBottleneckGetsAnotherWorker) {
  ExpectSmoothAddition(2, [](Cluster& cluster) {
    for (const char* name : {"s5a", "s5b"}) cluster.GetMachine(name).worker.speed = 0.5;
  });
}

// The last stage could spare a worker, but the other six would remain as slow as the recipient was.
TEST_P(RebalancingTest, NoWorkerMovesUnlessTheSlowestStageGains) {
  for (const char* name : {"s5a", "s5b"}) cluster_.GetMachine(name).worker.speed = 0.99;
  for (Step step(3); step <= Step(18); ++step) {
    cluster_.RunUntilCommit(step);
    EXPECT_TRUE(ListSecondaryReplicas().empty()) << step.value();
  }
}

TEST_P(RebalancingTest, AnAddedWorkerContinuesItsHomeStageAlone) {
  cluster_.RetireMachine(cluster_.GetMachine("s5a"), true);
  cluster_.RunUntilCommit(Step(12));
  ASSERT_EQ(ListSecondaryReplicas().size(), 1);
  const Machine& added = cluster_.GetMachine(ListSecondaryReplicas().begin()->first);
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.stage == added.worker.stage && machine != &added) {
      cluster_.RetireMachine(*machine, true);
    }
  }
  cluster_.RunUntilCommit(GetOracle().GetFinalStep());
}

INSTANTIATE_TEST_SUITE_P(Delays, RebalancingTest, testing::Values(10'000, 100));

// Stage 1 lacks a spare replica, and the only other worker of its site holds stage 0's second site.
TEST(SpreadRebalancingTest, AStageKeepsItsOnlyReplicaInASecondSite) {
  const Oracle oracle = ComputeFenmarkOracle(20, 24, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = 5'000;
  scenario.config.cluster.workers = {
      {"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "west"}, {"d", 1, "west"}};
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(16));
  EXPECT_TRUE(cluster.GetMachine("c").process->GetNode().GetHostedStages().contains(Stage(0)));
}

}  // namespace
}  // namespace farpipe::simulation
