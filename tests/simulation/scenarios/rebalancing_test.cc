#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

class RebalancingTest : public testing::Test {
 protected:
  static Scenario CreateScenario(const Oracle& oracle, int rebalance_delay_ms) {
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

  explicit RebalancingTest(int rebalance_delay_ms = 10'000)
      : cluster_(CreateScenario(oracle_, rebalance_delay_ms), oracle_, 1) {
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(Step(2));
  }

  MachineList ListMovedWorkers() {
    return cluster_.ListMachines([](const Machine& machine) {
      return machine.process &&
             machine.process->GetNode().GetStage() != Stage(machine.worker.stage);
    });
  }

  // Expects one worker to move to `stage` and speed it up, with no step much slower than before.
  void ExpectSmoothMove(Stage stage) {
    const double earlier_seconds = GetMeanStepSeconds(cluster_, Step(3), Step(4));
    ASSERT_TRUE(ListMovedWorkers().empty());
    for (Step step(4); step < Step(16); ++step) {
      EXPECT_LE(GetMeanStepSeconds(cluster_, step, step + 1), 1.2 * earlier_seconds)
          << step.value();
    }
    ASSERT_EQ(ListMovedWorkers().size(), 1);
    EXPECT_EQ(ListMovedWorkers().front()->process->GetNode().GetStage(), stage);
    const double later_seconds = GetMeanStepSeconds(cluster_, Step(14), Step(16));
    fmt::print("step {:.2f} s before the move, {:.2f} s after\n", earlier_seconds, later_seconds);
    EXPECT_LE(later_seconds, 0.85 * earlier_seconds);
  }

  const Oracle oracle_ = ComputeFenmarkOracle(20, 24);
  Cluster cluster_;
};

TEST_F(RebalancingTest, AStageThatLosesItsSpareGetsAnother) {
  cluster_.RetireMachine(cluster_.GetMachine("s5a"), true);
  ExpectSmoothMove(Stage(5));
}

TEST_F(RebalancingTest, ALastingBottleneckGetsAnotherWorker) {
  for (const char* name : {"s5a", "s5b"}) cluster_.GetMachine(name).worker.speed = 0.5;
  ExpectSmoothMove(Stage(5));
}

// The last stage could spare a worker, but the other six would remain as slow as the recipient was.
TEST_F(RebalancingTest, NoWorkerMovesUnlessTheSlowestStageGains) {
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.stage == 5) machine->worker.speed = 0.99;
  }
  cluster_.RunUntilCommit(Step(18));
  EXPECT_TRUE(ListMovedWorkers().empty());
}

TEST_F(RebalancingTest, AMovedWorkerReturnsToAStageWithoutReplicas) {
  cluster_.RetireMachine(cluster_.GetMachine("s5a"), true);
  cluster_.RunUntilCommit(Step(12));
  ASSERT_EQ(ListMovedWorkers().size(), 1);
  const Machine* moved = ListMovedWorkers().front();
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.stage == 7 && machine != moved) cluster_.RetireMachine(*machine, true);
  }
  cluster_.RunUntilCommit(oracle_.GetFinalStep());
}

// Stage 1 lacks a spare replica, and the only other worker of its site holds stage 0's second site.
TEST(SpreadRebalancingTest, ADonorKeepsItsOnlyReplicaInASecondSite) {
  const Oracle oracle = ComputeFenmarkOracle(20, 24, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = 5'000;
  scenario.config.cluster.workers = {
      {"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "west"}, {"d", 1, "west"}};
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(16));
  EXPECT_EQ(cluster.GetMachine("c").process->GetNode().GetStage(), Stage(0));
}

class ShortRebalanceDelayTest : public RebalancingTest {
 protected:
  ShortRebalanceDelayTest() : RebalancingTest(100) {}
};

// The move takes a hundred times rebalance_delay_ms, as with steps of many minutes.
TEST_F(ShortRebalanceDelayTest, OneWorkerMovesAlthoughAStepIsLongerThanTheDelay) {
  cluster_.RetireMachine(cluster_.GetMachine("s5a"), true);
  cluster_.RunUntilCommit(Step(12));
  ASSERT_EQ(ListMovedWorkers().size(), 1);
  EXPECT_EQ(ListMovedWorkers().front()->process->GetNode().GetStage(), Stage(5));
}

}  // namespace
}  // namespace farpipe::simulation
