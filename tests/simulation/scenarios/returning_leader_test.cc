#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// The parameter is the length of the leader's pause, in milliseconds.
class ReturningLeaderTest : public testing::TestWithParam<int> {};

// Between checkpoints the agreed states exist only in memory, and a replay would outlast the test.
TEST_P(ReturningLeaderTest, ItsOldAssignmentsDiscardNoState) {
  const Oracle oracle = ComputeFenmarkOracle(48, 2, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.commit_every = 24;
  scenario.config.runtime.peer_timeout_ms = 1000;
  scenario.config.runtime.replay_delay_ms = 3'600'000;
  scenario.config.cluster = {
      {{"a", 0, "central"}, {"b", 0, "east"}, {"c", 1, "east"}, {"d", 1, "east"}},
      {{{"central", "east"}, 10000, 200}}};
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(24));
  cluster.RunFor(1s);
  cluster.SetPaused(cluster.GetMachine("a"), true);
  cluster.RunFor(std::chrono::milliseconds(GetParam()));
  cluster.SetPaused(cluster.GetMachine("a"), false);
  EXPECT_NO_THROW(cluster.RunUntilCommit(Step(48), 60s));
}

INSTANTIATE_TEST_SUITE_P(Pauses, ReturningLeaderTest, testing::Range(3000, 7000, 500));

}  // namespace
}  // namespace farpipe::simulation
