// A stated speed makes the planner deterministic. benchmarks/validate_plan.py checks its accuracy.

#include <gmock/gmock.h>

#include <set>

#include "planner/cluster_sample.h"
#include "planner/placement_search.h"
#include "planner/prediction.h"

namespace farpipe {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const Hardware kHardware{.teraflops = 0.01};

// Four stages of two layers. Stages 0 and 1 are in the east, and each has two replicas.
Config CreateConfig(double mbit_per_second, double ratio) {
  Config config;
  config.definition.model = {.vocab_size = 64,
                             .hidden_size = 64,
                             .intermediate_size = 128,
                             .num_attention_heads = 2,
                             .layers_per_stage = {2, 2, 2, 2}};
  config.definition.training.microbatches = 16;
  config.definition.training.sequence_length = 512;
  SetUniformRatio(config, ratio);
  for (int index = 0; index < 8; ++index) {
    config.cluster.workers.push_back(
        {fmt::format("w{}", index), index / 2, index < 4 ? "east" : "west"});
  }
  config.cluster.links = {{{"east", "west"}, mbit_per_second, 20}};
  return config;
}

Prediction PredictWithModel(const Config& config, StageCostModel& cost_model) {
  return PredictRun(config, cost_model.GetStageProfiles(config.definition), cost_model.hardware());
}

TEST(CostModelTest, ComposedProfilesMatchThoseOfTheRealStages) {
  RunDefinition definition = CreateConfig(100, 8).definition;
  definition.model.layers_per_stage = {0, 3, 1, 2};
  const std::vector<StageProfile> profiles = StageCostModel(kHardware).GetStageProfiles(definition);
  const std::vector<StageProfile> expected = EstimateStageProfiles(definition, 1e10);
  for (size_t stage = 0; stage < profiles.size(); ++stage) {
    // The sample's stored codec versions can have another precision, which shows in a tiny model.
    EXPECT_NEAR(profiles[stage].state_bytes / expected[stage].state_bytes, 1, 0.1);
    EXPECT_EQ(profiles[stage].summed_value_count, expected[stage].summed_value_count);
    EXPECT_NEAR(profiles[stage].tasks.forward_seconds, expected[stage].tasks.forward_seconds, 1e-9);
  }
}

TEST(CostModelTest, MeasuresEveryTaskOfARealStep) {
  RunDefinition definition = CreateConfig(100, 2).definition;
  definition.training.microbatches = 2;
  definition.model.layers_per_stage = {1, 1};
  for (const StageProfile& profile : MeasureStageProfiles(definition)) {
    EXPECT_GT(profile.tasks.forward_seconds, 0);
    EXPECT_GT(profile.tasks.backward_seconds, 0);
    EXPECT_GT(profile.tasks.weight_gradient_seconds, 0);
    EXPECT_GT(profile.tasks.update_seconds, 0);
  }
}

TEST(PlacementTest, EveryMiddleStageKeepsALayer) {
  Config config = CreateConfig(100, 1);
  config.cluster.workers.resize(4);
  for (int index = 1; index < 4; ++index) config.cluster.workers[index].speed = 0.01;
  config.cluster.links.clear();
  StageCostModel cost_model(kHardware);
  const std::vector<int> layers =
      ProposePlacement(config, cost_model).definition.model.layers_per_stage;
  EXPECT_GE(layers[1], 1);
  EXPECT_GE(layers[2], 1);
}

TEST(PredictionTest, OneWorkerTakesTheSumOfItsTasks) {
  Config config = CreateConfig(100, 1);
  config.definition.model.layers_per_stage = {2};
  config.cluster = {.workers = {{"only", 0, "east", 0.5}}};
  StageCostModel cost_model(kHardware);
  const Prediction prediction = PredictWithModel(config, cost_model);
  const StageCost& cost = prediction.profiles[0].tasks;
  const double seconds = 2 * (16 * 3 * cost.forward_seconds + cost.update_seconds);
  EXPECT_NEAR(EstimateStep(config, prediction.profiles, kHardware).seconds, seconds, 1e-6);
  EXPECT_NEAR(prediction.step_seconds, seconds, 0.03 * seconds);  // Its speed varies.
  Hardware steady_hardware = kHardware;
  steady_hardware.speed_variation = 0;
  EXPECT_NEAR(PredictRun(config, prediction.profiles, steady_hardware).step_seconds, seconds,
              0.01 * seconds);
  EXPECT_DOUBLE_EQ(prediction.disk_bytes, prediction.profiles[0].state_bytes);
}

TEST(PredictionTest, SlowLinkBoundsTheStepUntilCompressionRelievesIt) {
  StageCostModel cost_model(kHardware);
  const Prediction uncompressed = PredictWithModel(CreateConfig(1, 1), cost_model);
  const double link_seconds = 16 * 512 * 64 * 2 * 8e-6;
  EXPECT_THAT(uncompressed.limit.bottleneck, HasSubstr("link"));
  EXPECT_GT(uncompressed.step_seconds, link_seconds);
  EXPECT_LT(uncompressed.step_seconds, 1.4 * link_seconds);
  EXPECT_LT(PredictWithModel(CreateConfig(1, 8), cost_model).step_seconds,
            uncompressed.step_seconds / 4);
}

// The only replica of a stage that is alone in its site sends its state across the link.
TEST(PredictionTest, StateCopiesAndMessagesShareALink) {
  Config config = CreateConfig(1, 1);
  config.definition.model.layers_per_stage = {2, 2};
  config.cluster.workers = {{"first", 0, "east"}, {"second", 1, "west"}};
  StageCostModel cost_model(kHardware);
  const Prediction prediction = PredictWithModel(config, cost_model);
  const double message_bytes = 16 * 512 * 64 * 2;
  EXPECT_GE(prediction.step_seconds, (message_bytes + prediction.profiles[0].state_bytes) * 8e-6);
}

// Its total takes longer to arrive than the other replicas need for the whole step.
TEST(PredictionTest, ARemoteReplicaBehindASlowLinkComputesNothing) {
  Config config = CreateConfig(0.1, 1);
  config.definition.model.layers_per_stage = {2};
  config.cluster.workers = {{"first", 0, "east"}, {"second", 0, "east"}, {"remote", 0, "west"}};
  StageCostModel cost_model(kHardware);
  Prediction prediction = PredictWithModel(config, cost_model);
  EXPECT_GT((prediction.link_bytes[{"east", "west"}]), 0);
  EXPECT_EQ((prediction.link_bytes[{"west", "east"}]), 0);
}

TEST(PredictionTest, NoLinkCarriesMoreThanItsRateAllows) {
  for (const double mbit_per_second : {1.0, 10.0, 1000.0}) {
    Config config = CreateConfig(mbit_per_second, 8);
    config.runtime.snapshot_every = 1;
    StageCostModel cost_model(kHardware);
    const Prediction prediction = PredictWithModel(config, cost_model);
    for (const auto& [sites, bytes] : prediction.link_bytes) {
      EXPECT_LE(bytes * 8e-6 / prediction.step_seconds, mbit_per_second * 1.0001);
    }
    EXPECT_EQ(prediction.mirror_interval_steps > 1, mbit_per_second < 1000);
    EXPECT_GT(prediction.site_losses.at(0).recovery_seconds.value_or(0),
              prediction.mirror_interval_steps * prediction.step_seconds);
  }
}

TEST(PredictionTest, UpdateDelayHidesFillAndDrain) {
  Config config = CreateConfig(100, 8);
  StageCostModel synchronous_model(kHardware);
  const Prediction synchronous = PredictWithModel(config, synchronous_model);
  EXPECT_GE(synchronous.step_seconds, synchronous.limit.seconds_with_fill_and_drain);
  config.definition.training.update_delay = 1;
  StageCostModel delayed_model(kHardware);
  const Prediction delayed = PredictWithModel(config, delayed_model);
  EXPECT_LT(delayed.step_seconds, synchronous.step_seconds);
  EXPECT_GE(delayed.step_seconds, delayed.limit.seconds);
}

TEST(PredictionTest, SiteLossStallsUnlessTheOtherSitesHoldEveryStage) {
  Config config = CreateConfig(100, 8);
  StageCostModel cost_model(kHardware);
  const PredictedSiteLoss stall = PredictWithModel(config, cost_model).site_losses.at(1);
  EXPECT_EQ(stall.site, "west");
  EXPECT_THAT(stall.lost_stages, ElementsAre(2, 3));
  EXPECT_TRUE(stall.recovery_seconds && !stall.step_seconds);

  for (int index = 0; index < 8; ++index) config.cluster.workers[index].stage = index % 4;
  const Prediction spread = PredictWithModel(config, cost_model);
  EXPECT_THAT(spread.site_losses.at(1).lost_stages, ElementsAre());
  EXPECT_GT(spread.site_losses.at(1).step_seconds.value_or(0), spread.step_seconds);
}

TEST(PredictionTest, SumsInsideASiteCanBeTheBottleneck) {
  Config config = CreateConfig(100, 8);
  config.definition.model.layers_per_stage = {2};
  config.cluster = {.workers = {{"first", 0}, {"second", 0}}};
  const Hardware hardware{.teraflops = 0.01, .network_cpu_ms_per_megabyte = 2000};
  StageCostModel cost_model(hardware);
  const Prediction prediction = PredictWithModel(config, cost_model);
  // Each of the two sends one sum and receives one.
  const double bits = EstimateSumBitsPerValue(config.definition.optimizer.gradient_bits, 8, true);
  const double exchange_seconds = 2 * 2e-6 * prediction.profiles[0].summed_value_count * bits / 8;
  EXPECT_THAT(prediction.limit.bottleneck, HasSubstr("sums inside a site"));
  EXPECT_NEAR(prediction.limit.seconds, exchange_seconds, 1e-9);
  EXPECT_GT(prediction.step_seconds, exchange_seconds);
}

TEST(ClusterSampleTest, KeepsEverySiteAndStageAndTheDistributionOfSpeeds) {
  Config config = CreateConfig(100, 8);
  EXPECT_EQ(FormatConfig(SampleCluster(config, 8, 64)), FormatConfig(config));
  config.cluster.workers = {{"alone", 3, "west"}};
  for (int index = 0; index < 90; ++index) {
    config.cluster.workers.push_back(
        {fmt::format("w{}", index), index % 3, "east", index < 30 ? 0.5 : 1});
  }
  const Config sample = SampleCluster(config, 9, 20);
  ValidateCluster(sample);
  EXPECT_EQ(sample.definition.training.microbatches, 5);
  std::vector<double> speeds(4);
  for (const WorkerConfig& worker : sample.cluster.workers) speeds[worker.stage] += worker.speed;
  EXPECT_THAT(speeds, ElementsAre(2.5, 2.5, 2.5, 1));
}

TEST(PlacementSearchTest, KeepsStagesInsideSitesAndGivesFastMachinesMoreLayers) {
  Config config = CreateConfig(5, 8);
  for (WorkerConfig& worker : config.cluster.workers) {
    worker.stage = 0;
    if (worker.site == "west") worker.speed = 0.6;
  }
  StageCostModel cost_model(kHardware);
  const Config proposal = ProposePlacement(config, cost_model);
  ValidateCluster(proposal);
  std::map<std::string, std::set<int>> stages_by_site;
  for (const WorkerConfig& worker : proposal.cluster.workers) {
    stages_by_site[worker.site].insert(worker.stage);
  }
  std::map<std::string, int> layers_by_site;
  for (const auto& [site, stages] : stages_by_site) {
    for (const int stage : stages) {
      layers_by_site[site] += proposal.definition.model.layers_per_stage[stage];
    }
  }
  EXPECT_EQ(stages_by_site["east"].size() + stages_by_site["west"].size(), 4);
  EXPECT_EQ(layers_by_site["east"] + layers_by_site["west"], 8);
  EXPECT_GT(layers_by_site["east"], layers_by_site["west"]);
}

TEST(PredictionTest, TheWorkersOfALightStageHelpTheBottleneck) {
  Config config = CreateConfig(100, 8);
  config.definition.model.layers_per_stage = {1, 4, 1, 1};
  StageCostModel cost_model(kHardware);
  const Prediction pooled = PredictWithModel(config, cost_model);
  EXPECT_THAT(pooled.hosted_stages.at("w1"), ElementsAre(0, 1));
  config.runtime.rebalance_delay_ms = 0;
  const Prediction fixed = PredictWithModel(config, cost_model);
  EXPECT_THAT(fixed.hosted_stages.at("w1"), ElementsAre(0));
  EXPECT_LT(pooled.step_seconds, 0.8 * fixed.step_seconds);
}

// The link can carry the sums but not the activations, so each site needs every stage.
TEST(PlacementSearchTest, BalancesTheStagesOfEachLane) {
  Config config = CreateConfig(50, 1);
  config.definition.training.microbatches = 1024;
  config.cluster.workers.clear();
  for (int index = 0; index < 80; ++index) {
    config.cluster.workers.push_back(
        {fmt::format("w{}", index), 0, index % 2 == 0 ? "east" : "west"});
  }
  StageCostModel cost_model(kHardware);
  const Config proposal = ProposePlacement(config, cost_model);
  EXPECT_THAT(EstimateStep(proposal, cost_model.GetStageProfiles(proposal.definition), kHardware)
                  .site_shares,
              ElementsAre(::testing::Pair("east", 512), ::testing::Pair("west", 512)));
}

// There are 77 million ways to give the 8 stages to these sites in one order.
TEST(PlacementSearchTest, EndsWithManySites) {
  Config config = CreateConfig(200, 1);
  config.definition.model.layers_per_stage.assign(8, 1);
  config.cluster = {};
  for (int index = 0; index < 40; ++index) {
    config.cluster.workers.push_back(
        {fmt::format("w{}", index), index % 8, fmt::format("site{}", index)});
  }
  StageCostModel cost_model(kHardware);
  EXPECT_NO_THROW(ValidateCluster(ProposePlacement(config, cost_model)));
}

TEST(PlacementSearchTest, OneWorkerHostsEveryStage) {
  Config config = CreateConfig(5, 8);
  config.cluster = {.workers = {{"only"}}};
  StageCostModel cost_model(kHardware);
  EXPECT_THAT(
      PredictWithModel(ProposePlacement(config, cost_model), cost_model).hosted_stages.at("only"),
      ElementsAre(0, 1, 2, 3));
}

TEST(PlacementSearchTest, CompressesOnlyAsMuchAsTheLinksRequire) {
  StageCostModel cost_model(kHardware);
  EXPECT_EQ(
      ProposeRatios(CreateConfig(1e4, 8), 8, cost_model).definition.compression.defaults.ratio, 1);
  const CompressionSettings slow =
      ProposeRatios(CreateConfig(0.5, 8), 8, cost_model).definition.compression;
  EXPECT_EQ(slow.defaults.ratio, 8);
  EXPECT_FALSE(slow.boundaries.contains(1));  // It crosses the link.
  EXPECT_LT(slow.boundaries.at(0).ratio, 8);
}

}  // namespace
}  // namespace farpipe
