// The safety checker compares every commit with that of a single process.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/machine_defects.h"

namespace farpipe::simulation {
namespace {

constexpr int kStageCount = 2;
constexpr Step kFinalStep(9);

// Each stage has three replicas in one site, whose exchange of sums takes as long as the update.
Scenario CreateScenario(const Oracle& oracle) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {};
  for (int stage = 0; stage < kStageCount; ++stage) {
    for (const char replica : {'a', 'b', 'c'}) {
      scenario.config.cluster.workers.push_back(
          {fmt::format("s{}{}", stage, replica), stage, "east"});
    }
  }
  scenario.config.runtime.rebalance_delay_ms = 0;
  scenario.costs.job_durations["update"] = 1s;
  scenario.costs.site_mbit_per_second = 800;
  scenario.costs.get_object_bytes = [](const ObjectKey& key) {
    return key.kind == ObjectKind::kSum ? 75e6 * key.shard.EstimateShare() : 100e3;
  };
  scenario.thresholds.min_update_gain_ms = INFINITY;
  return scenario;
}

Oracle ComputeSegmentedOracle(int group_parameter_count = kMinimalGroupParameterCount) {
  return ComputeFenmarkOracle(kFinalStep.value(), 12, kStageCount, group_parameter_count);
}

TEST(SegmentedUpdateTest, TheUpdateOverlapsTheExchangeOfSums) {
  const auto measure_step_seconds = [](const Oracle& oracle) {
    Cluster cluster(CreateScenario(oracle), oracle, 1);
    cluster.StartAllWorkers();
    return GetMeanStepSeconds(cluster, Step(3), kFinalStep - 1);
  };
  EXPECT_LT(measure_step_seconds(ComputeSegmentedOracle()),
            measure_step_seconds(ComputeSegmentedOracle(0)) - 0.3);
}

// The survivors have applied segments of a total that they can no longer complete.
TEST(SegmentedUpdateTest, AReplicaMayDieBetweenTwoSegments) {
  const Oracle oracle = ComputeSegmentedOracle();
  for (const UpdatePart part : {UpdatePart::kFirstSegment, UpdatePart::kMiddleSegment}) {
    Cluster cluster(CreateScenario(oracle), oracle, 1);
    bool has_applied = false;
    cluster.GetMachine("s0a").before_task = [&](const JobLabel& label) {
      has_applied |= label.update_part == part && label.step == Step(3);
    };
    cluster.StartAllWorkers();
    ASSERT_TRUE(cluster.RunUntil([&] { return has_applied; }, 60s));
    cluster.CutPower(cluster.GetMachine("s0b"));
    cluster.RunUntilCommit(kFinalStep);
    EXPECT_FALSE(cluster.checker().GetEventCounts().contains(EventKind::kExclude));
  }
}

TEST(SegmentedUpdateTest, AMachineWhoseSegmentsAreWrongIsExcluded) {
  const Oracle oracle = ComputeSegmentedOracle();
  Scenario scenario = CreateScenario(oracle);
  scenario.faulty_worker = "s1b";
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(3));
  Machine& faulty = cluster.GetMachine("s1b");
  InjectMachineDefect(faulty, MachineDefect::kOrthogonalization);
  cluster.RunUntilCommit(kFinalStep);
  ASSERT_TRUE(faulty.outcome.has_value());
  EXPECT_THAT(faulty.outcome->message, testing::HasSubstr("is excluded"));
}

}  // namespace
}  // namespace farpipe::simulation
