#include "planner/prediction.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "launcher/local_network.h"
#include "planner/cluster_view.h"
#include "planner/step_simulation.h"

namespace farpipe {
namespace {

std::vector<std::set<std::string>> ListSitesByStage(const Config& config) {
  std::vector<std::set<std::string>> sites(config.definition.GetStageCount());
  for (const WorkerConfig& worker : config.cluster.workers) sites[worker.stage].insert(worker.site);
  return sites;
}

// A stage inside one site mirrors its snapshots to another site.
std::map<SitePair, double> CountMirrorBytes(const Config& config,
                                            const std::vector<StageProfile>& profiles) {
  std::map<SitePair, double> bytes;
  const ClusterView view(config, profiles);
  const std::vector<std::set<std::string>> sites = ListSitesByStage(config);
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    if (sites[stage].size() > 1) continue;
    const std::string& site = *sites[stage].begin();
    const Presence* mirror = view.FindCopyTarget(stage, true);
    if (mirror == nullptr || mirror->site == site) continue;
    bytes[{site, mirror->site}] += profiles[stage].state_bytes;
  }
  return bytes;
}

SiteLoss PredictSiteLoss(Config config, const std::string& site, const Prediction& prediction,
                         CostModel& cost_model) {
  const std::map<SitePair, double> mirror_bytes = CountMirrorBytes(config, prediction.profiles);
  const std::map<SitePair, LinkProperties> links = GetLinkProperties(config.cluster.links);
  std::erase_if(config.cluster.workers, [&](const auto& worker) { return worker.site == site; });
  RemoveUnusedLinks(config.cluster);
  SiteLoss loss{site};
  const std::vector<std::set<std::string>> sites = ListSitesByStage(config);
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    if (sites[stage].empty()) loss.lost_stages.push_back(stage);
  }
  if (loss.lost_stages.empty()) {
    loss.step_seconds = PredictStepSeconds(config, cost_model);
    return loss;
  }
  double fetch_seconds = 0;
  for (const auto& [link_sites, bytes] : mirror_bytes) {
    if (link_sites.first != site || !links.contains(link_sites)) continue;
    fetch_seconds = std::max(fetch_seconds, bytes / links.at(link_sites).bytes_per_second);
  }
  // The steps during which the newest snapshot was being mirrored are replayed too.
  loss.recovery_seconds =
      2 * fetch_seconds + config.runtime.snapshot_every * prediction.step_seconds;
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

double PredictStepSeconds(const Config& config, CostModel& cost_model) {
  return SimulateStep(config, cost_model.GetStageProfiles(config.definition), cost_model.hardware())
      .seconds;
}

Prediction PredictRun(const Config& config, CostModel& cost_model) {
  Prediction prediction{.profiles = cost_model.GetStageProfiles(config.definition)};
  const SimulatedStep step = SimulateStep(config, prediction.profiles, cost_model.hardware());
  prediction.link_bytes = step.link_bytes;
  prediction.disk_bytes = step.disk_bytes;
  for (const auto& [sites, bytes] : CountMirrorBytes(config, prediction.profiles)) {
    prediction.link_bytes[sites] += bytes / config.runtime.snapshot_every;
    prediction.disk_bytes += bytes / config.runtime.snapshot_every;
  }
  const std::vector<StageCost> costs = ListTaskCosts(prediction.profiles);
  // Mirrors use only the time in which a link is idle, so they do not limit the step.
  prediction.limit = ComputeStepLimit(config, costs, step.link_bytes);
  for (size_t stage = 0; stage < costs.size(); ++stage) {
    prediction.limit.AddResource(prediction.profiles[stage].state_bytes * 1e-6 /
                                     cost_model.hardware().disk_megabytes_per_second,
                                 fmt::format("disk of stage {}", stage));
  }
  prediction.step_seconds = step.seconds;
  prediction.total_seconds = step.seconds * CountEquivalentSteps(config.definition.training);
  prediction.site_shares = step.site_shares;
  const std::optional<Rebalancing> rebalancing =
      PredictRebalancing(config, prediction.profiles, cost_model.hardware(), step);
  if (rebalancing && rebalancing->delay_seconds < prediction.total_seconds) {
    prediction.rebalancing = rebalancing;
    prediction.total_seconds = std::lerp(rebalancing->delay_seconds, prediction.total_seconds,
                                         rebalancing->step_seconds / step.seconds);
  }

  std::set<std::string> sites;
  for (const WorkerConfig& worker : config.cluster.workers) sites.insert(worker.site);
  if (sites.size() == 1) return prediction;
  for (const std::string& site : sites) {
    prediction.site_losses.push_back(PredictSiteLoss(config, site, prediction, cost_model));
  }
  return prediction;
}

}  // namespace farpipe
