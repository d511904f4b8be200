#include "planner/prediction.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/log_output.h"
#include "launcher/local_network.h"
#include "planner/cluster_sample.h"
#include "planner/step_simulation.h"
#include "protocol/durability/copy_planner.h"
#include "store/retention_policy.h"

namespace farpipe {
namespace {

// Larger jobs are simulated on a sample, which bounds the time of a prediction.
constexpr int kMaxSimulatedWorkerCount = 96;
constexpr int kMaxSimulatedPassCount = 1536;

// Corrects the step and the links' bytes in `prediction`, which are the formula's, unless the step
// is too long to simulate. A sample gives only a factor for the step.
void ApplySimulation(const Config& config, const Hardware& hardware, Prediction& prediction) {
  const Config sample = SampleCluster(config, kMaxSimulatedWorkerCount, kMaxSimulatedPassCount);
  LogToStderr("simulating the run (workers: {}, microbatches: {})", sample.cluster.workers.size(),
              sample.definition.training.microbatches);
  const std::optional<SimulatedStep> step = SimulateStep(sample, prediction.profiles, hardware);
  if (!step) return;
  prediction.simulated_worker_count = static_cast<int>(sample.cluster.workers.size());
  prediction.simulated_microbatch_count = sample.definition.training.microbatches;
  prediction.forward_pass_factor = step->forward_count / prediction.simulated_microbatch_count /
                                   config.definition.GetStageCount();
  prediction.step_seconds *=
      step->seconds / EstimateStep(sample, prediction.profiles, hardware).seconds;
  if (sample.cluster.workers.size() == config.cluster.workers.size() &&
      sample.definition.training.microbatches == config.definition.training.microbatches) {
    prediction.link_bytes = step->link_bytes;
  }
  for (const WorkerConfig& worker : config.cluster.workers) {
    if (!prediction.hosted_stages.contains(worker.name)) continue;
    for (const int stage : prediction.hosted_stages.at(worker.name)) {
      const auto sites = step->updating_sites.find(Stage(stage));
      if (sites == step->updating_sites.end() || !sites->second.contains(worker.site)) {
        ++prediction.withdrawn_replica_counts[stage];
      }
    }
  }
}

// A stage inside one site mirrors its snapshots to another site.
std::map<SitePair, double> CountMirrorBytes(const Config& config,
                                            const std::vector<StageProfile>& profiles) {
  std::map<SitePair, double> bytes;
  const std::vector<std::set<std::string>> sites = ListSitesByStage(config);
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    if (sites[stage].size() != 1) continue;
    const std::string& site = *sites[stage].begin();
    const auto get_rank = [&](const WorkerConfig& worker) {
      const WorkerInfo worker_info{
          .name = worker.name, .stage = Stage(worker.stage), .site = worker.site};
      return RankCopyTarget(worker_info, Stage(stage), site, true);
    };
    const auto mirror = std::min_element(
        config.cluster.workers.begin(), config.cluster.workers.end(),
        [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); });
    if (mirror->site != site) bytes[{site, mirror->site}] += profiles[stage].state_bytes;
  }
  return bytes;
}

// A site that exchanges nothing with a stage's largest site has withdrawn its replicas of the
// stage, and gets the mirrors instead.
void AddWithdrawnSiteMirrors(const Config& config, const Prediction& prediction,
                             std::map<SitePair, double>& mirror_bytes) {
  const std::vector<std::set<std::string>> sites = ListSitesByStage(config);
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    if (sites[stage].size() < 2) continue;
    const std::string source = std::ranges::max(sites[stage], {}, [&](const std::string& site) {
      return std::ranges::count_if(config.cluster.workers, [&](const WorkerConfig& worker) {
        return worker.stage == stage && worker.site == site;
      });
    });
    const auto is_withdrawn = [&](const std::string& site) {
      return site != source && !prediction.link_bytes.contains({source, site});
    };
    const auto target = std::ranges::find_if(sites[stage], is_withdrawn);
    if (std::ranges::count_if(sites[stage], is_withdrawn) + 1 < std::ssize(sites[stage])) continue;
    mirror_bytes[{source, *target}] += prediction.profiles[stage].state_bytes;
  }
}

// Mirrors take the idle time of a link, or up to half of a contended one, which lengthens the step.
// If that is not enough for every snapshot, all stages mirror the same fewer ones.
void AddMirrors(const Config& config, Prediction& prediction) {
  const std::map<SitePair, LinkProperties> links = GetLinkProperties(config.cluster.links);
  std::map<SitePair, double> mirror_bytes = CountMirrorBytes(config, prediction.profiles);
  AddWithdrawnSiteMirrors(config, prediction, mirror_bytes);
  for (const auto& [sites, bytes] : mirror_bytes) {
    if (!links.contains(sites)) continue;
    const double rate = links.at(sites).bytes_per_second;
    const double busy_seconds = prediction.link_bytes[sites] / rate;
    const double seconds_per_step = std::max(prediction.step_seconds - busy_seconds, busy_seconds);
    prediction.mirror_transfer_steps =
        std::max(prediction.mirror_transfer_steps, bytes / rate / seconds_per_step);
  }
  const auto snapshot_interval = static_cast<double>(config.runtime.snapshot_every);
  prediction.mirror_interval_steps =
      snapshot_interval *
      std::max(1.0, std::ceil(prediction.mirror_transfer_steps / snapshot_interval));
  for (const auto& [sites, bytes] : mirror_bytes) {
    prediction.link_bytes[sites] += bytes / prediction.mirror_interval_steps;
    prediction.disk_bytes += bytes / prediction.mirror_interval_steps;
  }
  for (const auto& [sites, bytes] : prediction.link_bytes) {
    if (!links.contains(sites)) continue;
    prediction.link_seconds[sites] = bytes / links.at(sites).bytes_per_second;
    prediction.step_seconds = std::max(prediction.step_seconds, prediction.link_seconds[sites]);
  }
}

double SumSpeeds(const std::vector<WorkerConfig>& workers) {
  double speed = 0;
  for (const WorkerConfig& worker : workers) speed += worker.speed * worker.threads;
  return speed;
}

PredictedSiteLoss PredictSiteLoss(Config config, const std::string& site,
                                  const Prediction& prediction, const Hardware& hardware,
                                  double step_factor) {
  const std::map<SitePair, double> mirror_bytes = CountMirrorBytes(config, prediction.profiles);
  const std::map<SitePair, LinkProperties> links = GetLinkProperties(config.cluster.links);
  const double total_speed = SumSpeeds(config.cluster.workers);
  std::erase_if(config.cluster.workers, [&](const auto& worker) { return worker.site == site; });
  RemoveUnusedLinks(config.cluster);
  const std::vector<WorkerConfig>& workers = config.cluster.workers;
  const bool has_unassigned_worker =
      std::any_of(workers.begin(), workers.end(),
                  [](const auto& worker) { return worker.stage == kNoHomeStage; });
  PredictedSiteLoss loss{site};
  const std::vector<std::set<std::string>> sites = ListSitesByStage(config);
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    if (sites[stage].empty() && !has_unassigned_worker) loss.lost_stages.push_back(stage);
  }
  if (loss.lost_stages.empty()) {
    loss.step_seconds = step_factor * EstimateStep(config, prediction.profiles, hardware).seconds;
    return loss;
  }
  if (config.runtime.rebalance_delay_ms > 0) {
    loss.takeover_step_seconds = prediction.step_seconds * total_speed / SumSpeeds(workers);
    loss.max_stage_count = 2 + static_cast<int>((loss.lost_stages.size() - 1) / workers.size());
  }
  double fetch_seconds = 0;
  for (const auto& [link_sites, bytes] : mirror_bytes) {
    if (link_sites.first != site || !links.contains(link_sites)) continue;
    fetch_seconds = std::max(fetch_seconds, bytes / links.at(link_sites).bytes_per_second);
  }
  // The steps during which the newest snapshot was being mirrored are replayed too.
  loss.recovery_seconds =
      fetch_seconds + (prediction.mirror_interval_steps + prediction.mirror_transfer_steps) *
                          prediction.step_seconds;
  return loss;
}

// A validation microbatch is a forward pass, which is about a third of a training microbatch.
double CountEquivalentSteps(const TrainingSettings& training) {
  const int64_t validation_count =
      training.validate_every > 0 ? (training.steps - 1) / training.validate_every + 1 : 1;
  return static_cast<double>(training.steps) + static_cast<double>(validation_count) *
                                                   training.validation_microbatches /
                                                   (3.0 * training.microbatches);
}

}  // namespace

void RemoveUnusedLinks(ClusterConfig& cluster) {
  std::set<std::string> sites;
  for (const WorkerConfig& worker : cluster.workers) sites.insert(worker.site);
  std::erase_if(cluster.links, [&](const LinkConfig& link) {
    return !sites.contains(link.sites[0]) || !sites.contains(link.sites[1]);
  });
}

Prediction PredictRun(const Config& config, std::vector<StageProfile> profiles,
                      const Hardware& machines) {
  Hardware hardware = machines;
  if (hardware.memory_mib > 0)
    hardware.worker_memory = ModelMemory(config, hardware.memory_mib << 20);
  Prediction prediction{.profiles = std::move(profiles)};
  const StepEstimate step = EstimateStep(config, prediction.profiles, hardware);
  prediction.link_bytes = step.link_bytes;
  prediction.disk_bytes = step.disk_bytes;
  prediction.step_seconds = step.seconds;
  prediction.hosted_stages = step.hosted_stages;
  prediction.relay_workers = step.relay_workers;
  ApplySimulation(config, hardware, prediction);
  // A simulation beats the formula by withdrawing a site, which gains nothing once a site is lost.
  const double step_factor = std::max(prediction.step_seconds / step.seconds, 1.0);
  const std::vector<StageCost> costs = ListTaskCosts(prediction.profiles);
  // Mirrors can be left out, so they are not part of the limit.
  prediction.limit = ComputeStepLimit(config, costs, prediction.link_bytes);
  AddMirrors(config, prediction);
  prediction.limit.AddResource(step.site_exchange_seconds, "the exchange of sums inside a site");
  const auto commit_interval =
      static_cast<double>(CreateRetentionPolicy(config.runtime, config.definition).commit_every);
  for (size_t stage = 0; stage < costs.size(); ++stage) {
    prediction.limit.AddResource(prediction.profiles[stage].state_bytes / commit_interval * 1e-6 /
                                     hardware.disk_megabytes_per_second,
                                 fmt::format("disk of stage {}", stage));
  }
  prediction.total_seconds =
      prediction.step_seconds * CountEquivalentSteps(config.definition.training);
  prediction.site_shares = step.site_shares;
  std::set<std::string> sites;
  for (const WorkerConfig& worker : config.cluster.workers) sites.insert(worker.site);
  if (sites.size() == 1) return prediction;
  for (const std::string& site : sites) {
    prediction.site_losses.push_back(
        PredictSiteLoss(config, site, prediction, machines, step_factor));
  }
  return prediction;
}

std::vector<int> ListSingleReplicaStages(const Prediction& prediction, bool counts_withdrawn) {
  std::map<int, int> replica_counts;
  for (const auto& [name, stages] : prediction.hosted_stages) {
    for (const int stage : stages) ++replica_counts[stage];
  }
  for (const auto& [stage, count] : prediction.withdrawn_replica_counts) {
    if (!counts_withdrawn) replica_counts[stage] -= count;
  }
  std::vector<int> stages;
  for (const auto& [stage, replica_count] : replica_counts) {
    if (replica_count == 1) stages.push_back(stage);
  }
  return stages;
}

}  // namespace farpipe
