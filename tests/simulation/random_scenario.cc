#include "simulation/random_scenario.h"

#include <fmt/format.h>

#include "stage/stage_engine.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

// A run with more microbatches is wide: it has enough replicas for shares of sites and for trees
// with inner nodes, and always takes the paths of a large cluster.
constexpr int kMaxNarrowMicrobatches = 12;

std::string GetSiteName(int index) { return fmt::format("site{}", index); }

std::vector<LinkConfig> DrawLinks(int site_count, SeededRandom& random) {
  std::vector<LinkConfig> links;
  for (int first = 0; first < site_count; ++first) {
    for (int second = first + 1; second < site_count; ++second) {
      links.push_back({{GetSiteName(first), GetSiteName(second)},
                       random.DrawElement<double>({1, 10, 200}),
                       random.DrawElement<double>({2, 40, 90})});
    }
  }
  return links;
}

WorkerConfig DrawWorker(int stage, int replica, int site_index, SeededRandom& random) {
  return {.name = fmt::format("s{}{:c}", stage, 'a' + replica),
          .stage = stage,
          .site = GetSiteName(site_index),
          .speed = random.DrawElement<double>({1, 1, 1, 0.5, 0.3}),
          .threads = random.DrawElement<int>({1, 1, 2, 4})};
}

ClusterConfig DrawCluster(int stage_count, bool is_wide, SeededRandom& random) {
  ClusterConfig cluster;
  const int site_count = random.DrawInteger(is_wide && random.DrawBool(0.7) ? 2 : 1, 3);
  const int max_replica_count = is_wide ? random.DrawInteger(6, 8) : random.DrawInteger(1, 4);
  const bool spreads_stages = is_wide || random.DrawBool(0.5);
  for (int stage = 0; stage < stage_count; ++stage) {
    const int replica_count = random.DrawInteger((max_replica_count + 1) / 2, max_replica_count);
    for (int replica = 0; replica < replica_count; ++replica) {
      const int site_index =
          spreads_stages ? (stage + replica) % site_count : stage * site_count / stage_count;
      cluster.workers.push_back(DrawWorker(stage, replica, site_index, random));
    }
  }
  cluster.links = DrawLinks(site_count, random);
  return cluster;
}

CostModel DrawCosts(SeededRandom& random) {
  const Duration task = random.DrawElement<Duration>({1ms, 10ms, 50ms});
  return {.job_durations = {{"forward", task},
                            {"backward", task},
                            {"weight_gradient", task},
                            {"validation", task},
                            {"sum", task / 2},
                            {"update", task * random.DrawInteger(1, 4)},
                            {"load", task}},
          .disk_job_duration = random.DrawElement<Duration>({1ms, 20ms, 100ms}),
          .jitter = random.DrawElement<double>({0.05, 0.5, 2}),
          .frame_loss_probability = random.DrawElement<double>({0, 0, 0.05, 0.2})};
}

// The first stage's state takes from a fraction of one block to three.
size_t DrawDiskBlockBytes(const RunDefinition& definition, SeededRandom& random) {
  const StageEngine engine(std::make_shared<RunDefinition>(definition), Digest(), Stage(0),
                           nullptr);
  const auto state_count = random.DrawElement<double>({64, 64, 3, 0.7, 0.35});
  return static_cast<size_t>(state_count * static_cast<double>(engine.GetStateSizeBytes()));
}

// Half of the clusters behave as large ones in some respects.
ScaleThresholds DrawThresholds(bool is_wide, SeededRandom& random) {
  if (is_wide) {
    return {.max_small_cluster_workers = 5,
            .max_idle_sessions = 4,
            .max_small_stage_replicas = 2,
            .max_small_step_microbatches = 0,
            .min_window_microbatches = 2};
  }
  if (random.DrawBool(0.5)) return {};
  return {.max_small_cluster_workers = random.DrawElement<size_t>({2, 5, 32}),
          .max_idle_sessions = random.DrawElement<size_t>({0, 4, 24}),
          .max_small_stage_replicas = random.DrawElement<size_t>({1, 2, 8}),
          .max_plain_message_bytes = random.DrawElement<size_t>({0, 128}),
          .max_small_step_microbatches = random.DrawElement<int>({0, 128}),
          .min_link_window_bytes = random.DrawElement<uint32_t>({512, 16384})};
}

}  // namespace

RunInputs DrawRun(SeededRandom& random, bool may_delay_updates,
                  std::vector<std::string> overrides) {
  const bool is_wide = random.DrawBool(0.08);
  const int microbatch_count =
      is_wide ? random.DrawInteger(kMaxNarrowMicrobatches + 1, 32)
              : random.DrawInteger(1, random.DrawBool(0.5) ? 4 : kMaxNarrowMicrobatches);
  overrides.insert(
      overrides.begin(),
      {fmt::format("training.seed={}", random.DrawInteger(1, 1'000'000)),
       // With the larger vocabulary, a state of the first or last stage takes several frames.
       fmt::format("model.vocab_size={}", random.DrawBool(0.1) ? 1500 : 16),
       fmt::format("training.steps={}", random.DrawInteger(6, 14)),
       fmt::format("training.microbatches={}", microbatch_count),
       fmt::format("training.update_delay={}", random.DrawInteger(0, may_delay_updates ? 1 : 0)),
       fmt::format("training.validate_every={}", random.DrawElement<int>({0, 1, 3, 4})),
       fmt::format("training.validation_microbatches={}", random.DrawInteger(0, 3))});
  const std::string quantizer = random.DrawElement(ListMinimalQuantizers());
  return CreateMinimalRun(random.DrawInteger(1, is_wide ? 3 : 4), quantizer, overrides);
}

Scenario DrawScenario(const RunDefinition& definition, SeededRandom& random) {
  const RuntimeSettings runtime{
      .commit_every = random.DrawElement<int>({0, 0, 0, 2, 3}),
      .keep_last = random.DrawInteger(1, 3),
      .snapshot_every = random.DrawInteger(2, 5),
      .keep_snapshots = random.DrawInteger(1, 2),
      .history_mib = random.DrawElement<int>({0, 1024}),
      .activation_memory_mib = random.DrawElement<int>({0, 512}),
      .peer_timeout_ms = random.DrawElement<int>({600, 1500}),
      .disk_timeout_ms = random.DrawElement<int>({1000, 3000}),
      .replay_delay_ms = random.DrawElement<int>({500, 3000}),
      .audit_every = random.DrawElement<int>({0, 1, 1, 3}),
      .rebalance_delay_ms = random.DrawElement<int>({0, 100, 1000, 60000})};
  const bool is_wide = definition.training.microbatches > kMaxNarrowMicrobatches;
  return {.config = {.definition = definition,
                     .cluster = DrawCluster(definition.GetStageCount(), is_wide, random),
                     .runtime = runtime},
          .costs = DrawCosts(random),
          .thresholds = DrawThresholds(is_wide, random),
          .disk_block_bytes = DrawDiskBlockBytes(definition, random),
          .has_data_everywhere = false};
}

void UseStandbySites(Scenario& scenario, SeededRandom& random) {
  scenario.thresholds.max_small_stage_replicas = 2;
  const RunDefinition& definition = scenario.config.definition;
  const int computing_replica_count = std::max(definition.training.microbatches / 4, 2);
  const int site_count = random.DrawElement<int>({3, 3, 4});
  const int computing_site = random.DrawInteger(0, site_count - 1);
  ClusterConfig& cluster = scenario.config.cluster;
  cluster.links = DrawLinks(site_count, random);
  cluster.workers.clear();
  for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
    int replica = 0;
    for (int site = 0; site < site_count; ++site) {
      const int replica_count =
          site == computing_site ? computing_replica_count : random.DrawElement<int>({1, 1, 2});
      for (int count = 0; count < replica_count; ++count) {
        cluster.workers.push_back(DrawWorker(stage, replica++, site, random));
      }
    }
  }
}

void VaryUnassignedWorkers(Scenario& scenario, SeededRandom& random) {
  const bool has_home_stages = random.DrawBool(0.6);
  const auto limit_probability = random.DrawElement<double>({0, 0.5, 1});
  for (WorkerConfig& worker : scenario.config.cluster.workers) {
    if (!has_home_stages) worker.stage = kNoHomeStage;
    if (worker.stage == kNoHomeStage && random.DrawBool(limit_probability)) {
      scenario.max_stage_counts[worker.name] = random.DrawInteger(1, 2);
    }
  }
}

}  // namespace farpipe::simulation
