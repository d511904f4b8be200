// A session that closes because it is idle says nothing about the holders of checkpoints.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

TEST(IdleSessionStatusTest, HealthyClusterHasCurrentReportsOnItsCopies) {
  const Oracle oracle = ComputeFenmarkOracle(60, 2, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {};
  for (int index = 0; index < 16; ++index) {
    scenario.config.cluster.workers.push_back({fmt::format("w{}", index), index % 2, "a"});
  }
  scenario.config.runtime.rebalance_delay_ms = 0;
  scenario.thresholds.max_small_cluster_workers = 4;
  scenario.thresholds.max_idle_sessions = 3;
  Cluster cluster(std::move(scenario), oracle, /*seed=*/1);
  cluster.StartAllWorkers();
  const auto count_stale_reports = [&] {
    return std::ranges::count_if(cluster.ListMachines(), [](const Machine* machine) {
      return std::ranges::any_of(machine->process->GetNode().GetStatus().stages,
                                 &StageStatus::is_stale);
    });
  };
  cluster.RunUntilCommit(Step(2));
  count_stale_reports();  // The first call only requests the reports.
  cluster.RunFor(2s);
  while (cluster.checker().GetCommitStep() < Step(55)) {
    ASSERT_EQ(count_stale_reports(), 0) << "at step " << cluster.checker().GetCommitStep().value();
    cluster.RunFor(500ms);
  }
}

}  // namespace
}  // namespace farpipe::simulation
