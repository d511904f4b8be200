#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// The worker has given up its work, and nobody else may host the stage.
TEST(SlowHostTest, AWorkerWithASlowNetworkHostsAStageWithoutReplicas) {
  const Oracle oracle = ComputeFenmarkOracle(1000, 1, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.costs.payload_scale = 1;  // A scaled state would occupy the slow network for 40 s.
  scenario.config.runtime.rebalance_delay_ms = 0;  // No guests.
  scenario.config.cluster = {{{"first", 0, "east"},
                              {"last0", 1, "east"},
                              {"last1", 1, "east"},
                              {"slow", kNoHomeStage, "east"}},
                             {}};
  scenario.max_stage_counts["slow"] = 1;
  Cluster cluster(scenario, oracle, 1);
  // While stage 1 has no other worker, the slow one takes it.
  cluster.StartWorker(cluster.GetMachine("first"));
  cluster.StartWorker(cluster.GetMachine("slow"));
  cluster.RunUntilCommit(Step(1));
  cluster.network().LimitMachineRate("slow", 10);
  cluster.StartAllWorkers();
  const auto has_warned = [&] {
    return cluster.checker().GetEventCounts().contains(EventKind::kWarning);
  };
  ASSERT_TRUE(cluster.RunUntil(has_warned, 60s));
  cluster.RunFor(5s);
  const Node& slow_node = cluster.GetMachine("slow").process->GetNode();
  ASSERT_EQ(slow_node.GetHostedStages(), std::set{Stage(1)});

  cluster.KillWorker(cluster.GetMachine("first"));
  EXPECT_NO_THROW(cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 4, 300s));
  EXPECT_EQ(slow_node.GetHostedStages(), std::set{Stage(0)});
}

}  // namespace
}  // namespace farpipe::simulation
