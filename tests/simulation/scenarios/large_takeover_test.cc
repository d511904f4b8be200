// The loss of a site in a cluster with many replicas, or with large states. All times are
// simulated.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/site_loss_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kMicrobatchCount = 64;
constexpr Step kOpenStep(4);

// The east takes stage 1 over from the west, with a standby and over a dozen further guests.
class LargeTakeoverTest : public testing::Test {
 protected:
  // Runs until the commit of the step that is open when the west is lost.
  void LoseWest(double state_bytes, Duration megabyte_duration,
                int microbatch_count = kMicrobatchCount) {
    const Oracle oracle = ComputeFenmarkOracle(12, microbatch_count, 2);
    Scenario scenario = CreateJobScenario(oracle, "fenmark");
    scenario.costs.job_durations["forward"] = 150ms;
    scenario.costs.job_durations["backward"] = 200ms;
    // The step and the link's load do not depend on `microbatch_count`.
    const int factor = microbatch_count / kMicrobatchCount;
    for (LinkConfig& link : scenario.config.cluster.links) link.mbit_per_second *= factor;
    for (const char* name : {"forward", "backward", "weight_gradient"}) {
      scenario.costs.job_durations[name] /= factor;
    }
    scenario.costs.protocol.megabyte_duration = megabyte_duration;
    scenario.costs.get_object_bytes = [=](const ObjectKey& key) {
      return key.kind == ObjectKind::kState ? state_bytes : 100e3;
    };
    scenario.costs.site_mbit_per_second = 2500;
    std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
    workers.clear();
    for (int index = 10; index < 50; ++index) {
      const bool is_east = index < 38;
      workers.push_back({fmt::format("w{}", index), is_east ? 0 : 1, is_east ? "east" : "west"});
    }
    Cluster cluster(std::move(scenario), oracle, 1);
    cluster.StartAllWorkers();
    step_seconds_ = GetMeanStepSeconds(cluster, kOpenStep - 2, kOpenStep - 1);
    cluster.RunFor(ScaleDuration(1s, step_seconds_ / 3));
    for (Machine* machine : cluster.ListMachines()) {
      if (machine->worker.site == "west") cluster.CutPower(*machine);
    }
    cluster.SetEventListener([&](const Machine& machine, const Event& event) {
      if (event.kind == EventKind::kEncode && event.message_kind == MessageKind::kGradient &&
          !early_transfer_count_) {
        early_transfer_count_ = CountTransfers();
      }
      if (event.stage != Stage(1)) return;
      if (event.kind == EventKind::kLoad) ++transfer_counts_[event.detail];
      if (event.kind == EventKind::kAdd && event.step == kOpenStep) {
        ++microbatch_counts_[machine.worker.name];
      }
    });
    gap_seconds_ = GetMeanStepSeconds(cluster, kOpenStep - 1, kOpenStep);
  }

  int CountTransfers() const {
    int total_count = 0;
    for (const auto& [name, count] : transfer_counts_) total_count += count;
    return total_count;
  }

  double step_seconds_ = 0;
  double gap_seconds_ = 0;
  std::optional<int> early_transfer_count_;    // Before the east's first backward task of stage 1.
  std::map<WorkerName, int> transfer_counts_;  // Of stage 1's state, by source.
  std::map<WorkerName, int> microbatch_counts_;  // Of stage 1 in the open step.
};

TEST_F(LargeTakeoverTest, TheGuestsShareTheOpenStep) {
  LoseWest(20e6, 0ms);
  for (const auto& [name, count] : microbatch_counts_)
    EXPECT_LE(count, kMicrobatchCount / 4) << name;
  EXPECT_LE(gap_seconds_, 3 * step_seconds_);
}

// Each transfer takes 0.28 s of its sender's core.
TEST_F(LargeTakeoverTest, TheGuestsFetchTheStateFromEachOther) {
  LoseWest(40e6, 7ms);
  const int total_count = CountTransfers();
  ASSERT_GE(total_count, 12);
  for (const auto& [name, count] : transfer_counts_) EXPECT_LE(2 * count, total_count) << name;
}

// The coordinator is lost with the west. At a start, 256 microbatches wait until no replica has
// joined for 1 s.
TEST_F(LargeTakeoverTest, TheOpenStepContinuesWhileGuestsFetchTheState) {
  LoseWest(40e6, 7ms, 256);
  EXPECT_LT(2 * early_transfer_count_.value(), CountTransfers());
}

// The parameter is a seed with which a guest leads a stage of the 1.3B job before the stage's
// standby is promoted. The standbys have step 3, and no step has been saved.
class LatePromotionTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LatePromotionTest, NoStageReturnsToTheLastCheckpoint) {
  const Oracle oracle = ComputeFenmarkOracle(30, kMicrobatchCount, 8, kMinimalGroupParameterCount);
  Scenario scenario = CreateJobScenario(oracle, "fenmark-1300m");
  scenario.costs.job_durations = {{"forward", 17ms}, {"backward", 19ms}, {"weight_gradient", 17ms},
                                  {"sum", 20ms},     {"update", 180ms},  {"load", 10ms}};
  Cluster cluster(scenario, oracle, GetParam());
  Step newest_step;
  Step oldest_step;
  cluster.SetEventListener([&](const Machine& /*machine*/, const Event& event) {
    if (event.kind != EventKind::kAdd) return;
    newest_step = std::max(newest_step, event.step);
    oldest_step = std::min(oldest_step, event.step);
  });
  cluster.StartAllWorkers();
  ASSERT_TRUE(cluster.RunUntil([&] { return newest_step == Step(5); }, 60s));
  for (Machine* machine : cluster.ListMachines()) {
    if (machine->worker.site == "central") cluster.CutPower(*machine);
  }
  oldest_step = newest_step;
  cluster.RunUntilCommit(Step(5));
  EXPECT_GE(oldest_step, Step(4));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LatePromotionTest, testing::Values(19, 34));

}  // namespace
}  // namespace farpipe::simulation
