// Replicas whose connection becomes slow during a run (A407). All times are simulated.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// Site b's sums reach site a at once, whereas a sum in the other direction takes over 20 s.
TEST(LateReplicaTest, ReplicasBehindASlowConnectionLoseTheirMicrobatches) {
  const Oracle oracle = ComputeFenmarkOracle(20, 30, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {{{"a0", 0, "a"}, {"a1", 0, "a"}, {"b0", 0, "b"}, {"b1", 0, "b"}},
                             {{{"a", "b"}, 1000, 20}}};
  scenario.config.runtime.commit_every = 20;
  Cluster cluster(scenario, oracle, 1);
  std::map<Step, Time> update_times;
  cluster.SetEventListener([&](const Machine& /*machine*/, const Event& event) {
    if (event.kind != EventKind::kUpdate) return;
    update_times.try_emplace(event.step, cluster.world().queue.GetTime());
  });
  cluster.StartAllWorkers();
  ASSERT_TRUE(cluster.RunUntil([&] { return update_times.contains(Step(6)); }, 100s));
  cluster.network().SetLinkRate("a", "b", 4);
  ASSERT_TRUE(cluster.RunUntil([&] { return update_times.contains(Step(12)); }, 300s));
  // Site a alone takes 2 s.
  for (Step step(7); step <= Step(12); ++step) {
    EXPECT_LE(ConvertToSeconds(update_times.at(step) - update_times.at(step - 1)), 4)
        << step.value();
  }
}

// Returns the time of the three steps after a fault of one of ten replicas.
double MeasureFaultSeconds(const std::function<void(Cluster&, Machine&)>& inject_fault) {
  const Oracle oracle = ComputeFenmarkOracle(12, 30, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {};
  for (int index = 0; index < 10; ++index) {
    scenario.config.cluster.workers.push_back({fmt::format("w{}", index), 0});
  }
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(6));
  inject_fault(cluster, cluster.GetMachine("w5"));
  return 3 * GetMeanStepSeconds(cluster, Step(6), Step(9));
}

// Bug A571 of journal/bugs.md: the open step waits for the sum of that replica.
TEST(LateReplicaTest, ASlowMachineDelaysTheOpenStepNoMoreThanADeadOneIsExpectedToFail) {
  const double dead_seconds =
      MeasureFaultSeconds([](Cluster& cluster, Machine& machine) { cluster.CutPower(machine); });
  const double slow_seconds = MeasureFaultSeconds([](Cluster& cluster, Machine& machine) {
    cluster.network().LimitMachineRate(machine.worker.name, 4);
  });
  fmt::print("three steps take {:.1f} s, and {:.1f} s with it dead\n", slow_seconds, dead_seconds);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(0.9 * slow_seconds, dead_seconds), "dead_seconds");
}

}  // namespace
}  // namespace farpipe::simulation
