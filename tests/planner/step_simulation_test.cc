// Each test makes one simulated cost the bottleneck, so that the step is known in advance.

#include "planner/step_simulation.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

constexpr int kMicrobatchCount = 16;

// Two workers of one site, whose tasks and objects cost nothing until a test sets them.
class StepSimulationTest : public ::testing::Test {
 protected:
  StepSimulationTest() {
    config_.definition.model.layers_per_stage = {1, 1};
    config_.definition.training.microbatches = kMicrobatchCount;
    config_.cluster.workers = {{"first", 0}, {"second", 1}};
    config_.runtime.rebalance_delay_ms = 0;
    for (StageProfile& profile : profiles_) profile.state_bytes = 1e4;
    profiles_[0].boundary.activation_bytes = 1e3;
  }

  void SeparateSites() {
    config_.cluster.workers[1].site = "remote";
    config_.cluster.links = {{{"local", "remote"}, 800, 0}};  // 100 MB/s.
  }
  double SimulateStepSeconds() {
    return SimulateStep(config_, profiles_, hardware_).value().seconds;
  }

  Config config_;
  std::vector<StageProfile> profiles_{2};
  Hardware hardware_{.network_cpu_ms_per_megabyte = 0,
                     .round_seconds = 0,
                     .frame_seconds = 0,
                     .task_jitter = 0,
                     .speed_variation = 0};
};

TEST_F(StepSimulationTest, StopsAfterItsEventsIfAStepIsTooLong) {
  profiles_[0].tasks.forward_seconds = 1e6;
  EXPECT_FALSE(SimulateStep(config_, profiles_, hardware_, 10'000));
}

// Each stage at times waits for the other, and cannot make up for it.
TEST_F(StepSimulationTest, VaryingSpeedsLengthenTheStepOfBalancedStages) {
  for (StageProfile& profile : profiles_) profile.tasks.forward_seconds = 0.5;
  const double steady_seconds = SimulateStepSeconds();
  hardware_.speed_variation = 0.6;
  EXPECT_GT(SimulateStepSeconds(), 1.05 * steady_seconds);
}

TEST_F(StepSimulationTest, GradientsHaveTheirOwnSize) {
  SeparateSites();
  profiles_[0].boundary.gradient_bytes = 25e6;
  const SimulatedStep step = SimulateStep(config_, profiles_, hardware_).value();
  EXPECT_NEAR(step.seconds, kMicrobatchCount * 0.25, 0.1);
  EXPECT_NEAR(step.link_bytes.at({"remote", "local"}), kMicrobatchCount * 25e6, 1e6);
}

TEST_F(StepSimulationTest, SumsHaveTheirOwnSize) {
  config_.definition.model.layers_per_stage = {1};
  config_.cluster.workers[1].stage = 0;
  profiles_ = {{.tasks = {.forward_seconds = 1}, .state_bytes = 1e4}};
  SeparateSites();
  const double bits = EstimateSumBitsPerValue(config_.definition.optimizer.gradient_bits,
                                              kMicrobatchCount / 2, true);
  profiles_[0].summed_value_count = 200e6 * 8 / bits;
  EXPECT_NEAR(SimulateStepSeconds(), kMicrobatchCount / 2.0 + 2, 0.2);
}

TEST_F(StepSimulationTest, StatesHaveTheirOwnSizeAndAreSavedOncePerCommitInterval) {
  SeparateSites();
  config_.runtime.commit_every = 5;
  profiles_[1].state_bytes = 2e9;
  EXPECT_NEAR(SimulateStepSeconds(), 4, 0.2);
}

TEST_F(StepSimulationTest, TheCpuLimitsTheRateOfASender) {
  profiles_[0].boundary.activation_bytes = 5e6;
  hardware_.network_cpu_ms_per_megabyte = 40;
  EXPECT_NEAR(SimulateStepSeconds(), kMicrobatchCount * 0.2, 0.1);
}

TEST_F(StepSimulationTest, SendingTakesTheCoreFromTheTasksUnlessAnAcceleratorRunsThem) {
  profiles_[0].tasks.forward_seconds = 0.5;
  profiles_[0].boundary.activation_bytes = 5e6;
  hardware_.network_cpu_ms_per_megabyte = 20;
  EXPECT_NEAR(SimulateStepSeconds(), kMicrobatchCount * 0.6, 0.1);
  hardware_.teraflops = 1;
  EXPECT_NEAR(SimulateStepSeconds(), kMicrobatchCount * 0.5 + 0.1, 0.1);
}

// Each task ends with a round, and each activation takes a frame.
TEST_F(StepSimulationTest, RoundsAndFramesTakeTheCoreFromTheTasks) {
  profiles_[0].tasks.forward_seconds = 0.1;
  const double task_seconds = SimulateStepSeconds();
  hardware_.round_seconds = 0.005;
  EXPECT_GT(SimulateStepSeconds(), task_seconds + kMicrobatchCount * 0.005);
  hardware_.round_seconds = 0;
  hardware_.frame_seconds = 0.005;
  EXPECT_GT(SimulateStepSeconds(), task_seconds + kMicrobatchCount * 0.005);
}

}  // namespace
}  // namespace farpipe
