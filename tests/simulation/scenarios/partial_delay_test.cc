// training.delayed_microbatches on `fenmark`'s workers and links, in simulated time. The safety
// checker compares every commit with the oracle.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/site_loss_scenario.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

constexpr Step kSettledStep(4);
constexpr Step kLastStep(10);
constexpr int kDelayedCount = 16;

// Returns the mean step after kSettledStep. `inject_fault` runs in the first of those steps.
double MeasureStepSeconds(int delayed_count, const std::function<void(Cluster&)>& inject_fault) {
  const Oracle oracle = ComputeOracle(
      CreateMinimalRun(8, "scalar",
                       {fmt::format("training.steps={}", kLastStep + 2), "training.microbatches=32",
                        fmt::format("training.delayed_microbatches={}", delayed_count),
                        "training.validation_microbatches=0"}));
  Cluster cluster(CreateJobScenario(oracle, "fenmark"), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(kSettledStep);
  cluster.RunFor(1s);
  inject_fault(cluster);
  return GetMeanStepSeconds(cluster, kSettledStep, kLastStep);
}

double MeasureSpeedup(const std::function<void(Cluster&)>& inject_fault) {
  const double speedup =
      MeasureStepSeconds(0, inject_fault) / MeasureStepSeconds(kDelayedCount, inject_fault);
  testing::Test::RecordProperty("speedup", fmt::format("{:.3f}", speedup));
  return speedup;
}

Machine& FindMachine(Cluster& cluster, const std::string& name) {
  return *cluster.ListMachines([&](const Machine& machine) { return machine.worker.name == name; })
              .at(0);
}

TEST(PartialDelayTest, ShortensAStep) {
  EXPECT_GE(MeasureSpeedup([](Cluster&) {}), 1.1);
}

TEST(PartialDelayTest, IsNoSlowerWithADeadReplica) {
  EXPECT_GE(MeasureSpeedup([](Cluster& cluster) { cluster.CutPower(FindMachine(cluster, "s4a")); }),
            1);
}

TEST(PartialDelayTest, IsNoSlowerWithASlowReplica) {
  EXPECT_GE(
      MeasureSpeedup([](Cluster& cluster) { FindMachine(cluster, "s1a").worker.speed /= 10; }), 1);
}

}  // namespace
}  // namespace farpipe::simulation
