#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// The parameters are the index of the paused replica of stage 0, and the time from its restart to
// its pause, in milliseconds.
class RecomputationTest : public testing::TestWithParam<std::tuple<int, int>> {};

// Stage 1 has finished step 2, and recomputes its messages with memory for one microbatch. While a
// replica of stage 0 is paused, the others send it microbatches beyond the window of stage 2, which
// waits for an earlier one.
TEST_P(RecomputationTest, AFullActivationBudgetBlocksNoRequestedMessage) {
  const auto [paused_index, pause_delay_ms] = GetParam();
  const Oracle oracle = ComputeFenmarkOracle(3, 32, 3);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.activation_memory_mib = 0;
  scenario.config.runtime.rebalance_delay_ms = 0;  // No guests.
  scenario.config.runtime.replay_delay_ms = 3'600'000;
  scenario.thresholds.min_window_microbatches = 12;
  scenario.costs.job_durations_by_stage[Stage(1)] = scenario.costs.job_durations;
  scenario.costs.job_durations["update"] = 10s;  // In stages 0 and 2.
  scenario.config.cluster = {{{"first0", 0, "east"},
                              {"first1", 0, "east"},
                              {"first2", 0, "east"},
                              {"middle0", 1, "east"},
                              {"middle1", 1, "east"},
                              {"last", 2, "east"}},
                             {}};
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(1));
  const Machine& middle = cluster.GetMachine("middle0");
  ASSERT_TRUE(
      cluster.RunUntil([&] { return middle.process->FindHomeStateInfo()->step == Step(2); }, 60s));
  cluster.RunFor(1s);
  ASSERT_EQ(cluster.checker().GetCommitStep(), Step(1));

  for (Machine* machine : cluster.ListMachines()) {
    if (machine != &middle) cluster.KillWorker(*machine);
  }
  for (const char* name : {"first0", "first1", "first2", "last"}) {
    cluster.StartWorker(cluster.GetMachine(name));
  }
  cluster.RunFor(std::chrono::milliseconds(pause_delay_ms));
  Machine& paused = cluster.GetMachine(fmt::format("first{}", paused_index));
  cluster.SetPaused(paused, true);
  cluster.RunFor(10s);
  cluster.SetPaused(paused, false);
  EXPECT_NO_THROW(cluster.RunUntilCommit(Step(2), 120s));
}

INSTANTIATE_TEST_SUITE_P(Pauses, RecomputationTest,
                         testing::Combine(testing::Range(0, 3), testing::Values(150, 200, 300)));

}  // namespace
}  // namespace farpipe::simulation
