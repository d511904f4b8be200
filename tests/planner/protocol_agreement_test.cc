// Compares the step that `plan` predicts with a reference simulation that is set up independently:
// its model has the job's proportions, so every payload has its own real size times one factor,
// and it runs under the safety checks. `plan` gets only the task times and the sizes.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <sstream>

#include "kernels/thread_pool.h"
#include "planner/prediction.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;
using simulation::Oracle;
using simulation::ScaleDuration;
using simulation::Scenario;

// The 20M model has this many times the parameters of the one below.
constexpr int kPayloadScale = 256;
constexpr double kTolerance = 0.15;
constexpr Step kFirstTimedStep(6);
constexpr Step kLastEarlyStep(14);

struct JobShape {
  std::vector<int> layers_per_stage;
  int microbatch_count = 0;
  int sequence_length = 0;  // At 32, a message takes 0.5 MB of a link.
  int update_delay = 0;
  double layer_seconds = 0;  // Per microbatch.
  Step last_timed_step{22};  // Later than the end of the planner's own simulation.
};

Oracle ComputeJobOracle(const JobShape& shape) {
  return simulation::ComputeOracle(CreateMinimalRun(
      1, "",
      {"model.vocab_size=256", "model.hidden_size=32", "model.intermediate_size=40",
       fmt::format("model.layers_per_stage=[{}]", fmt::join(shape.layers_per_stage, ",")),
       fmt::format("training.steps={}", shape.last_timed_step + 3),
       fmt::format("training.microbatches={}", shape.microbatch_count),
       fmt::format("training.sequence_length={}", shape.sequence_length),
       fmt::format("training.update_delay={}", shape.update_delay),
       "training.validation_microbatches=0"}));
}

// The tables of the entropy coder are a large part of this model's sums, so their sizes are
// measured.
std::vector<StageProfile> CreateSizeProfiles(const Oracle& oracle) {
  const RunDefinition& definition = *oracle.definition;
  const int microbatch_count = std::min(definition.training.microbatches / 2, 32);
  ThreadPool pool;
  const std::vector<StageEngine> engines = CreateEngines(oracle);
  std::vector<StatePtr> states;
  std::vector<std::shared_ptr<GradientSum>> sums;
  for (const StageEngine& engine : engines) {
    states.push_back(engine.CreateInitialState(pool));
    sums.push_back(engine.CreateSum(Step(1)));
  }
  for (Microbatch microbatch; microbatch.value() < microbatch_count; ++microbatch) {
    const auto activations = RunPasses(engines, states, Step(1), microbatch, pool);
    for (size_t stage = 0; stage < engines.size(); ++stage) {
      engines[stage].RunWeightGradient(*activations[stage], sums[stage].get(), 1, pool);
    }
  }
  std::vector<StageProfile> profiles = EstimateStageProfiles(definition, 1);
  for (size_t stage = 0; stage < engines.size(); ++stage) {
    StageProfile& profile = profiles[stage];
    BoundarySizes& boundary = profile.boundary;
    for (double* size_bytes :
         {&profile.state_bytes, &boundary.activation_bytes, &boundary.gradient_bytes,
          &boundary.codec_bytes, &boundary.feedback_bytes}) {
      *size_bytes *= kPayloadScale;
    }
    profile.summed_value_count =
        8 * kPayloadScale *
        static_cast<double>(engines[stage].EncodeSum(*sums[stage], true, pool).size()) /
        EstimateSumBitsPerValue(definition.optimizer.gradient_bits, microbatch_count, true);
  }
  return profiles;
}

// Returns the predicted step divided by the protocol's.
double ComputeStepRatio(const JobShape& shape, const ClusterConfig& cluster_config) {
  const Oracle oracle = ComputeJobOracle(shape);
  Scenario scenario{.config = {.definition = *oracle.definition, .cluster = cluster_config},
                    .costs = {.jitter = 0.02, .payload_scale = kPayloadScale},
                    .join_address_count = 3};
  scenario.thresholds.min_link_window_bytes /= kPayloadScale;
  std::vector<StageProfile> profiles = CreateSizeProfiles(oracle);
  for (int stage = 0; stage < std::ssize(profiles); ++stage) {
    const double seconds = shape.layer_seconds * shape.layers_per_stage[stage];
    const StageCost& cost = profiles[stage].tasks = {0.32 * seconds, 0.43 * seconds, 0.25 * seconds,
                                                     0.1 * shape.layers_per_stage[stage]};
    profiles[stage].encode_seconds = profiles[stage].compact_seconds = 0.01;
    profiles[stage].merge_seconds = 0.01;
    scenario.costs.job_durations_by_stage[Stage(stage)] = {
        {"forward", ScaleDuration(1s, cost.forward_seconds)},
        {"backward", ScaleDuration(1s, cost.backward_seconds)},
        {"weight_gradient", ScaleDuration(1s, cost.weight_gradient_seconds)},
        {"update", ScaleDuration(1s, cost.update_seconds)},
        {"sum", 10ms},
        {"load", 1ms}};
  }
  simulation::Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  const double step_seconds = GetMeanStepSeconds(cluster, kFirstTimedStep, shape.last_timed_step);

  const Hardware hardware{.network_cpu_ms_per_megabyte = 0,
                          .round_seconds = 0,
                          .frame_seconds = 0,
                          .task_jitter = scenario.costs.jitter,
                          .speed_variation = 0};
  const double predicted_seconds = PredictRun(scenario.config, profiles, hardware).step_seconds;
  fmt::print("predicted {:.2f} s, protocol {:.2f} s\n", predicted_seconds, step_seconds);
  EXPECT_NEAR(predicted_seconds / GetMeanStepSeconds(cluster, kFirstTimedStep, kLastEarlyStep), 1,
              kTolerance);
  return predicted_seconds / step_seconds;
}

// The distribution is that of benchmarks/validate_plan.py.
ClusterConfig DrawCluster(SeededRandom& random, int stage_count) {
  const std::vector<std::string> sites = {"east", "central", "west"};
  ClusterConfig cluster;
  for (int stage = 0; stage < stage_count; ++stage) {
    const int replica_count = random.DrawInteger(1, 4);
    for (int replica = 0; replica < replica_count; ++replica) {
      const bool is_remote = replica > 0 && random.DrawBool(0.2);
      cluster.workers.push_back(
          {fmt::format("s{}r{}", stage, replica), stage,
           is_remote ? random.DrawElement(sites) : sites[stage * sites.size() / stage_count],
           random.DrawElement<double>({1, 1, 0.7, 0.5, 0.3})});
    }
  }
  for (size_t index = 0; index < sites.size(); ++index) {
    cluster.links.push_back({{sites[index], sites[(index + 1) % sites.size()]},
                             random.DrawElement<double>({25, 50, 100, 300}),
                             static_cast<double>(random.DrawInteger(10, 120))});
  }
  return cluster;
}

// FARPIPE_PLANNER_SEEDS="FIRST END" selects other seeds.
auto GetSeedRange() {
  uint64_t first = 0;
  uint64_t end = 8;
  if (const char* range = std::getenv("FARPIPE_PLANNER_SEEDS"))
    std::istringstream(range) >> first >> end;
  return ::testing::Range(first, end);
}

class RandomClusterTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(RandomClusterTest, PredictsTheProtocolsStep) {
  SeededRandom random({GetParam()});
  JobShape shape{std::vector<int>(random.DrawInteger(3, 6)), random.DrawElement<int>({12, 24, 40}),
                 random.DrawElement<int>({2, 4, 8, 16, 32, 64}), random.DrawElement<int>({0, 0, 1}),
                 random.DrawElement<double>({0.03, 0.06, 0.12})};
  for (int& layer_count : shape.layers_per_stage) layer_count = random.DrawInteger(1, 2);
  const auto stage_count = static_cast<int>(shape.layers_per_stage.size());
  EXPECT_NEAR(ComputeStepRatio(shape, DrawCluster(random, stage_count)), 1, kTolerance);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomClusterTest, GetSeedRange());

// The worker count, the microbatch count and JobShape::layer_seconds.
class SpreadClusterTest : public ::testing::TestWithParam<std::tuple<int, int, double>> {};

TEST_P(SpreadClusterTest, PredictsTheProtocolsStep) {
  constexpr int kStageCount = 3;
  const auto [worker_count, microbatch_count, layer_seconds] = GetParam();
  ClusterConfig cluster{.links = {{{"east", "central"}, 200, 40},
                                  {{"central", "west"}, 200, 90},
                                  {{"east", "west"}, 200, 65}}};
  for (int index = 0; index < worker_count; ++index) {
    cluster.workers.push_back(simulation::CreateScaleWorker(index, kStageCount));
  }
  const JobShape shape{
      std::vector(kStageCount, 1), microbatch_count, 16, 0, layer_seconds, kLastEarlyStep};
  EXPECT_NEAR(ComputeStepRatio(shape, cluster), 1, kTolerance);
}

// From a few microbatches per replica to less than one.
INSTANTIATE_TEST_SUITE_P(Modes, SpreadClusterTest,
                         ::testing::Values(std::tuple(36, 64, 0.11), std::tuple(72, 128, 0.11),
                                           std::tuple(72, 32, 0.03), std::tuple(72, 32, 1.0)));

}  // namespace
}  // namespace farpipe
