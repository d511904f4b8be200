// The disk check's estimate against the files of simulated workers.

#include "protocol/durability/disk_usage.h"

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "store/free_space.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kStageCount = 4;
constexpr int kStoredStageCount = kMaxCopyStageCount + 1;
constexpr uint64_t kStateBytes = uint64_t{2} << 30;

// Has four snapshots and several commits between them, like configs/fenmark-1300m.toml.
Scenario CreateDiskScenario(const Oracle& oracle) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.commit_every = 5;
  scenario.config.runtime.snapshot_every = 20;
  scenario.max_stored_stage_count = kStoredStageCount;
  std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  std::erase_if(workers, [](const WorkerConfig& worker) {
    return worker.stage >= kStageCount || worker.name.back() > 'b';
  });
  for (WorkerConfig& worker : workers) {
    worker.site = std::array{"east", "central", "central", "west"}[worker.stage];
    scenario.max_stage_counts[worker.name] = kStoredStageCount;
  }
  return scenario;
}

int64_t EstimatePeakStateCount(const RetentionPolicy& policy, const RuntimeSettings& settings,
                               int stage_count = kStageCount) {
  const DiskUsageModel model(policy, settings, std::vector(stage_count, kStateBytes));
  return static_cast<int64_t>(model.EstimatePeakBytes(kStoredStageCount * kStateBytes) /
                              kStateBytes);
}

// Returns the most checkpoint files of any worker, partial ones included.
int64_t MeasurePeakStateCount(const Scenario& scenario, const Oracle& oracle,
                              std::optional<Step> site_loss_step, uint64_t seed = 1) {
  Cluster cluster(scenario, oracle, seed);
  int64_t peak_count = 0;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind != EventKind::kSave) return;
    const auto is_checkpoint = [](const auto& file) {
      return file.first.find("/checkpoints/") != std::string::npos;
    };
    peak_count =
        std::max(peak_count, std::ranges::count_if(machine.disk.GetImage(), is_checkpoint));
  });
  cluster.StartAllWorkers();
  if (site_loss_step) {
    cluster.RunUntilCommit(*site_loss_step);
    for (Machine* machine : cluster.ListMachines()) {
      if (machine->worker.site == "central") cluster.CutPower(*machine);
    }
  }
  cluster.RunUntilCommit(oracle.GetFinalStep());
  cluster.RunFor(60s);
  return peak_count;
}

TEST(DiskUsageTest, TheEstimateCoversTheSimulatedPeakAndIsAtMost30PercentAbove) {
  const Oracle oracle = ComputeFenmarkOracle(80, 2, kStageCount);
  const Scenario scenario = CreateDiskScenario(oracle);
  Scenario lagging_mirror = scenario;
  lagging_mirror.costs.get_object_bytes = [](const ObjectKey& key) {
    return key.kind == ObjectKind::kState ? 500e6 : 250e3;
  };
  std::vector<int64_t> peak_counts = {MeasurePeakStateCount(scenario, oracle, std::nullopt),
                                      MeasurePeakStateCount(lagging_mirror, oracle, {}),
                                      MeasurePeakStateCount(scenario, oracle, Step(70))};
  // The worst placement: the workers that mirror stage 0 must take over both lost stages.
  Scenario double_takeover = scenario;
  double_takeover.max_stage_counts["s0a"] = double_takeover.max_stage_counts["s0b"] = 1;
  for (const Step site_loss_step : {Step(65), Step(70)}) {
    for (const uint64_t seed : {1, 2}) {
      peak_counts.push_back(MeasurePeakStateCount(double_takeover, oracle, site_loss_step, seed));
    }
  }
  const RuntimeSettings& settings = scenario.config.runtime;
  const int64_t estimated_count =
      EstimatePeakStateCount(CreateRetentionPolicy(settings, *oracle.definition), settings);
  SCOPED_TRACE(testing::PrintToString(peak_counts));
  const int64_t peak_count = std::ranges::max(peak_counts);
  EXPECT_GE(estimated_count, peak_count);
  EXPECT_LE(estimated_count * 10, peak_count * 13);
}

TEST(DiskUsageTest, CountsOnlyTheStepsThatThePolicyAllows) {
  RuntimeSettings fixed_stages;
  fixed_stages.rebalance_delay_ms = 0;
  RetentionPolicy policy{10, 2, 100, 4, 0, Step(400)};
  EXPECT_EQ(EstimatePeakStateCount(policy, {}, 8), 3 * 10 + 2 * 5);
  EXPECT_EQ(EstimatePeakStateCount(policy, fixed_stages, 8), 3 * 6 + 5);
  policy.final_step = Step(1000);  // A lagging mirror keeps two expired snapshots.
  EXPECT_EQ(EstimatePeakStateCount(policy, fixed_stages, 3), 3 * 9);
  policy.commit_every = 1;
  EXPECT_EQ(EstimatePeakStateCount(policy, fixed_stages, 3), 3 * 11);
}

}  // namespace
}  // namespace farpipe::simulation
