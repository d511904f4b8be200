#include "launcher/step_limit.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "launcher/local_network.h"

namespace farpipe {
namespace {

// The workers that can host a stage.
struct StageCapacity {
  double home_speed = 0;
  double total_speed = 0;
  double max_speed = 0;
  std::set<std::string> sites;
};

std::vector<StageCapacity> ComputeCapacities(const Config& config) {
  std::vector<StageCapacity> capacities(config.definition.GetStageCount());
  for (int stage = 0; stage < std::ssize(capacities); ++stage) {
    StageCapacity& capacity = capacities[stage];
    for (const int home_stage : {stage, kNoHomeStage}) {
      if (!capacity.sites.empty()) break;
      for (const WorkerConfig& worker : config.cluster.workers) {
        if (worker.stage != home_stage) continue;
        capacity.home_speed += worker.speed * worker.threads;
        capacity.sites.insert(worker.site);
      }
    }
    for (const WorkerConfig& worker : config.cluster.workers) {
      const bool may_host = config.runtime.rebalance_delay_ms > 0 || worker.stage == stage ||
                            worker.stage == kNoHomeStage;
      if (!may_host || !capacity.sites.contains(worker.site)) continue;
      capacity.total_speed += worker.speed * worker.threads;
      capacity.max_speed = std::max(capacity.max_speed, worker.speed * worker.threads);
    }
  }
  return capacities;
}

// A set of sites does the work of all stages that no other site hosts.
void AddSiteLimits(const Config& config, const std::vector<StageCapacity>& capacities,
                   const std::vector<double>& work_seconds, StepLimit& limit) {
  std::set<std::set<std::string>> site_sets;
  std::set<std::string> all_sites;
  for (const StageCapacity& capacity : capacities) {
    site_sets.insert(capacity.sites);
    all_sites.insert(capacity.sites.begin(), capacity.sites.end());
  }
  site_sets.insert(all_sites);
  for (const std::set<std::string>& sites : site_sets) {
    double seconds = 0;
    double speed = 0;
    for (size_t stage = 0; stage < capacities.size(); ++stage) {
      const std::set<std::string>& own = capacities[stage].sites;
      if (std::includes(sites.begin(), sites.end(), own.begin(), own.end()))
        seconds += work_seconds[stage];
    }
    for (const WorkerConfig& worker : config.cluster.workers) {
      if (sites.contains(worker.site)) speed += worker.speed * worker.threads;
    }
    limit.AddResource(seconds / speed, fmt::format("site {}", fmt::join(sites, "+")));
  }
}

double FindMinimumDelaySeconds(const std::map<SitePair, LinkProperties>& links,
                               const StageCapacity& source, const StageCapacity& destination) {
  double seconds = std::numeric_limits<double>::infinity();
  for (const std::string& source_site : source.sites) {
    for (const std::string& destination_site : destination.sites) {
      const auto link = links.find({source_site, destination_site});
      seconds = std::min(seconds, link == links.end() ? 0 : link->second.delay_seconds);
    }
  }
  return seconds;
}

}  // namespace

void StepLimit::AddResource(double busy_seconds, std::string name) {
  if (busy_seconds <= seconds) return;
  seconds = busy_seconds;
  bottleneck = std::move(name);
}

StepLimit ComputeStepLimit(const Config& config, const std::vector<StageCost>& costs,
                           const std::map<SitePair, double>& link_bytes_per_step) {
  const std::vector<StageCapacity> capacities = ComputeCapacities(config);
  const std::map<SitePair, LinkProperties> links = GetLinkProperties(config.cluster.links);
  const int microbatch_count = config.definition.training.microbatches;
  StepLimit limit;
  double critical_path_seconds = 0;
  std::vector<double> work_seconds;
  for (size_t stage = 0; stage < costs.size(); ++stage) {
    const StageCost& cost = costs[stage];
    const StageCapacity& capacity = capacities[stage];
    const double pass_seconds = cost.forward_seconds + cost.backward_seconds;
    work_seconds.push_back(microbatch_count * (pass_seconds + cost.weight_gradient_seconds) +
                           cost.update_seconds);
    limit.stage_seconds.push_back(work_seconds.back() / capacity.home_speed);
    limit.AddResource(work_seconds.back() / capacity.total_speed, fmt::format("stage {}", stage));
    if (stage > 0) {
      limit.round_trip_seconds +=
          2 * FindMinimumDelaySeconds(links, capacities[stage - 1], capacity);
    }
    critical_path_seconds =
        std::max(critical_path_seconds,
                 limit.round_trip_seconds + microbatch_count * pass_seconds / capacity.total_speed);
    limit.round_trip_seconds += pass_seconds / capacity.max_speed;
  }
  AddSiteLimits(config, capacities, work_seconds, limit);
  for (const auto& [sites, bytes] : link_bytes_per_step) {
    if (!links.contains(sites)) continue;
    limit.link_seconds[sites] = bytes / links.at(sites).bytes_per_second;
    limit.AddResource(limit.link_seconds[sites], "link " + FormatSitePair(sites));
  }

  // The next step starts only after the first stage's update.
  critical_path_seconds = std::max(critical_path_seconds, limit.round_trip_seconds) +
                          costs.front().update_seconds / capacities.front().max_speed;
  const bool is_synchronous = config.definition.training.GetMaxDelay() == 0;
  limit.seconds_with_fill_and_drain =
      std::max(limit.seconds, is_synchronous ? critical_path_seconds : 0);
  return limit;
}

std::string FormatSitePair(const SitePair& sites) { return sites.first + "->" + sites.second; }

}  // namespace farpipe
