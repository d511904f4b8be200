// When a replay starts, with two stages of two replicas and no checkpoint yet.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

class ReplayDelayTest : public testing::Test {
 protected:
  static constexpr Step kLostStep{4};

  static Scenario CreateScenario(const Oracle& oracle) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.runtime = {.commit_every = 25, .rebalance_delay_ms = 0};
    scenario.config.cluster.workers = {
        {"a0", 0, "east"}, {"b0", 0, "east"}, {"a1", 1, "east"}, {"b1", 1, "east"}};
    return scenario;
  }

  // Leaves stage 1 without any state after the first.
  ReplayDelayTest() {
    cluster_.StartAllWorkers();
    cluster_.RunUntil([&] { return GetNewestStep() >= kLostStep; }, 60s);
    for (const char* name : {"a1", "b1"}) cluster_.KillWorker(cluster_.GetMachine(name));
  }

  Step GetNewestStep() {
    const StateInfo* state = cluster_.GetMachine("b0").process->FindHomeStateInfo();
    return state != nullptr ? state->step : Step(0);
  }

  bool RunUntilReplay(Duration timeout) {
    return cluster_.RunUntil([&] { return GetNewestStep() < kLostStep - 1; }, timeout);
  }

  const Oracle oracle_ = ComputeFenmarkOracle(12, 4, 2);
  Cluster cluster_{CreateScenario(oracle_), oracle_, 1};
};

TEST_F(ReplayDelayTest, TheTimeWithoutAnyReplicaDoesNotCount) {
  cluster_.RunFor(60s);
  cluster_.StartAllWorkers();
  EXPECT_FALSE(RunUntilReplay(9s));
  EXPECT_TRUE(RunUntilReplay(6s));
  cluster_.RunUntilCommit(oracle_.GetFinalStep());
}

TEST_F(ReplayDelayTest, RestartsOfTheLeadersDoNotPutItOff) {
  cluster_.StartAllWorkers();
  int restart_count = 0;
  for (; restart_count < 10 && !RunUntilReplay(4s); ++restart_count) {
    for (const char* name : {"a0", "a1"}) cluster_.KillWorker(cluster_.GetMachine(name));
    cluster_.RunFor(100ms);
    cluster_.StartAllWorkers();
  }
  EXPECT_LE(restart_count, 4);
  cluster_.RunUntilCommit(oracle_.GetFinalStep());
}

}  // namespace
}  // namespace farpipe::simulation
