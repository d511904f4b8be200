#include "launcher/step_limit.h"

#include <algorithm>
#include <limits>

#include "launcher/local_network.h"

namespace farpipe {
namespace {

struct StageCapacity {
  double total_speed = 0;
  double max_speed = 0;
  std::set<std::string> sites;
};

std::vector<StageCapacity> ComputeCapacities(const Config& config) {
  std::vector<StageCapacity> capacities(config.definition.GetStageCount());
  for (const WorkerConfig& worker : config.cluster.workers) {
    StageCapacity& capacity = capacities[worker.stage];
    capacity.total_speed += worker.speed * worker.threads;
    capacity.max_speed = std::max(capacity.max_speed, worker.speed * worker.threads);
    capacity.sites.insert(worker.site);
  }
  return capacities;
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
  for (size_t stage = 0; stage < costs.size(); ++stage) {
    const StageCost& cost = costs[stage];
    const StageCapacity& capacity = capacities[stage];
    const double pass_seconds = cost.forward_seconds + cost.backward_seconds;
    limit.stage_seconds.push_back(
        (microbatch_count * (pass_seconds + cost.weight_gradient_seconds) + cost.update_seconds) /
        capacity.total_speed);
    limit.AddResource(limit.stage_seconds.back(), fmt::format("stage {}", stage));

    if (stage > 0) {
      limit.round_trip_seconds +=
          2 * FindMinimumDelaySeconds(links, capacities[stage - 1], capacity);
    }
    critical_path_seconds =
        std::max(critical_path_seconds,
                 limit.round_trip_seconds + microbatch_count * pass_seconds / capacity.total_speed);
    limit.round_trip_seconds += pass_seconds / capacity.max_speed;
  }
  for (const auto& [sites, bytes] : link_bytes_per_step) {
    if (!links.contains(sites)) continue;
    limit.link_seconds[sites] = bytes / links.at(sites).bytes_per_second;
    limit.AddResource(limit.link_seconds[sites], "link " + FormatSitePair(sites));
  }

  // The next step starts only after the first stage's update.
  critical_path_seconds = std::max(critical_path_seconds, limit.round_trip_seconds) +
                          costs.front().update_seconds / capacities.front().max_speed;
  const bool is_synchronous = config.definition.training.update_delay == 0;
  limit.seconds_with_fill_and_drain =
      std::max(limit.seconds, is_synchronous ? critical_path_seconds : 0);
  return limit;
}

double CountStageFlops(const RunDefinition& definition, int stage) {
  const StageShape shape = definition.GetStageShape(Stage(stage));
  // Per token: each layer's two causal products, and every matrix but the embedding.
  size_t multiplication_count = shape.layer_count * shape.GetQuerySize() * shape.sequence_length;
  for (const TensorSpec& tensor : ListTensors(shape)) {
    if (tensor.role == TensorRole::kHiddenMatrix || tensor.role == TensorRole::kHead) {
      multiplication_count += tensor.row_count * tensor.column_count;
    }
  }
  return 6 * static_cast<double>(multiplication_count) * definition.GetTokensPerMicrobatch();
}

std::string FormatSitePair(const SitePair& sites) { return sites.first + "->" + sites.second; }

}  // namespace farpipe
