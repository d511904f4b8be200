// Simulates four stages of the 1.3B job in one site, on fast cores with the memory of real ones.

#include <gtest/gtest.h>

#include "planner/step_simulation.h"

namespace farpipe {
namespace {

constexpr int kStageCount = 4;
constexpr int kMicrobatchCount = 64;
constexpr size_t kGib = size_t{1} << 30;

class LargeJobTest : public ::testing::Test {
 protected:
  LargeJobTest() {
    ResolveDefinition(config_, /*stored=*/nullptr);
    config_.runtime.rebalance_delay_ms = 5000;
    for (int stage = 0; stage < kStageCount; ++stage) {
      for (const char* suffix : {"a", "b"}) {
        config_.cluster.workers.push_back(
            {.name = fmt::format("s{}{}", stage, suffix), .stage = stage, .threads = 8});
      }
    }
  }

  // Returns the mean of the last three of seven steps.
  SimulatedStep SimulateMeanStep(size_t memory_bytes, const std::optional<SimulatedFault>& fault) {
    const Hardware hardware{.lan_mbit_per_second = 1e5,
                            .disk_megabytes_per_second = 1e4,
                            .worker_memory = ModelMemory(config_, memory_bytes),
                            .network_cpu_ms_per_megabyte = 0.1,
                            .speed_variation = 0.1};
    const std::vector<SimulatedStep> steps =
        SimulateSteps(config_, EstimateStageProfiles(config_.definition, 2e12), hardware,
                      /*step_count=*/7, fault);
    SimulatedStep mean;
    for (const SimulatedStep& step : std::span(steps).last(3)) {
      mean.seconds += step.seconds / 3;
      mean.forward_count += step.forward_count / 3;
    }
    fmt::print("{:.2f} s, {:.0f} forward passes\n", mean.seconds, mean.forward_count);
    return mean;
  }

  Config config_ = ReadOverrides(
      {"model.vocab_size=32000", "model.hidden_size=2048", "model.intermediate_size=5632",
       "model.num_attention_heads=16", "model.layers_per_stage=[3,3,3,3]",
       "training.sequence_length=2048", fmt::format("training.microbatches={}", kMicrobatchCount)});
};

// Audits add 3%.
TEST_F(LargeJobTest, FewForwardPassesAreRepeatedOn16Gib) {
  EXPECT_LT(SimulateMeanStep(kGib * 31 / 2, std::nullopt).forward_count,
            1.1 * kStageCount * kMicrobatchCount);
}

// Without a guest, the other replica would need nearly twice the time.
TEST_F(LargeJobTest, GuestsReplaceADeadReplicaOn32Gib) {
  const SimulatedFault fault{"s1b", Step(2)};
  EXPECT_LT(SimulateMeanStep(31 * kGib, fault).seconds,
            0.85 * SimulateMeanStep(kGib * 31 / 2, fault).seconds);
}

TEST_F(LargeJobTest, APlanNamesAStageThatDoesNotFit) {
  try {
    ModelMemory(config_, 8 * kGib);
    FAIL();
  } catch (const Error& error) {
    EXPECT_NE(std::string_view(error.what()).find("stage 0 needs at least"),
              std::string_view::npos);
  }
}

}  // namespace
}  // namespace farpipe
