#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// b0 is the only replica of stage 0 in its site, so each commit needs a substitute copy there.
TEST(SlowDiskTest, TheSubstituteCopyGoesToTheSiteOfTheSlowDisk) {
  const Oracle oracle = ComputeFenmarkOracle(40, 4, 2);
  const auto measure_step_seconds = [&](Duration disk_delay) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.costs.payload_scale = 20;
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.config.cluster.workers = {
        {"a0", 0, "east"}, {"a1", 1, "east"}, {"b0", 0, "west"}, {"b1", 1, "west"}};
    Cluster cluster(std::move(scenario), oracle, 1);
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(Step(2));
    cluster.GetMachine("b0").disk_delay = disk_delay;
    return GetMeanStepSeconds(cluster, Step(8), Step(38));
  };
  EXPECT_LE(measure_step_seconds(5s), 1.1 * measure_step_seconds(0s));
}

}  // namespace
}  // namespace farpipe::simulation
