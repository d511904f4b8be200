#include "protocol/scheduling/contributor_selection.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/scheduling/packing.h"

namespace farpipe {
namespace {

// Speeds fluctuate, so the stages that are not the slowest have queues too. This part of each
// stage's time lengthens the step.
constexpr double kQueueWeight = 0.06;
// The part of the slowest contributor's time for a microbatch that the last microbatch takes.
constexpr double kLatencyWeight = 0.4;
// A stage whose contributors have one microbatch each spends this many microbatches' time on their
// number: on sums, codecs, packed weights and connections.
constexpr double kContributorWeight = 1;
constexpr double kSearchFactor = 1.1;
// Rounding errors must not add a worker.
constexpr double kCapacityTolerance = 1.0001;

// One stage under some shares.
struct StageLoad {
  double seconds = 0;  // Of its busiest contributor.
  size_t contributor_count = 0;
  double min_speed = std::numeric_limits<double>::infinity();
  double max_speed = 0;
};

// By stage: the part of each host's speed that it has for that stage, the fastest first.
std::vector<std::vector<double>> ListStageSpeeds(const ClusterModel& cluster,
                                                 const Hosting& hosting) {
  std::vector<std::vector<double>> speeds(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      speeds[stage].push_back(cluster.workers[worker].speed /
                              static_cast<double>(hosting[worker].size()));
    }
  }
  for (std::vector<double>& stage_speeds : speeds) std::ranges::sort(stage_speeds, std::greater());
  return speeds;
}

// The longest time for which the activations of one boundary occupy a link. No more workers can
// make the microbatches follow each other faster than that.
double ComputeLinkSeconds(const ClusterModel& cluster, const Hosting& hosting) {
  std::vector<std::map<std::string, double>> site_parts(cluster.stages.size());
  std::vector<double> total_speeds(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) total_speeds[stage] += cluster.workers[worker].speed;
  }
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    const WorkerModel& model = cluster.workers[worker];
    for (const int stage : hosting[worker]) {
      site_parts[stage][model.site] += model.speed / total_speeds[stage];
    }
  }
  double max_seconds = 0;
  for (size_t stage = 0; stage + 1 < site_parts.size(); ++stage) {
    const auto get_growth = [&](const std::string& site) {
      return site_parts[stage + 1][site] - site_parts[stage][site];
    };
    for (const auto& [sites, seconds] : cluster.stages[stage].output_link_seconds) {
      max_seconds =
          std::max(max_seconds, -get_growth(sites.first) * get_growth(sites.second) * seconds);
    }
  }
  return max_seconds;
}

// What a stage adds to the step, unless it is the bottleneck.
double EstimateDelaySeconds(const ClusterModel& cluster, size_t stage, const StageLoad& load) {
  const double work = cluster.stages[stage].microbatch_work;
  return kQueueWeight * load.seconds + kLatencyWeight * work / load.min_speed +
         kContributorWeight * work / load.max_speed * static_cast<double>(load.contributor_count) /
             cluster.microbatch_count;
}

double EstimateStepSeconds(const ClusterModel& cluster, std::span<const StageLoad> loads,
                           double link_seconds) {
  double max_seconds = link_seconds;
  double delay_seconds = 0;
  for (size_t stage = 0; stage < loads.size(); ++stage) {
    max_seconds = std::max(max_seconds, loads[stage].seconds);
    delay_seconds += EstimateDelaySeconds(cluster, stage, loads[stage]);
  }
  return max_seconds + delay_seconds;
}

// Returns the load of the first `speeds` that delay the step least within `max_seconds`, or else
// that of all.
StageLoad ChooseLoad(const ClusterModel& cluster, size_t stage, std::span<const double> speeds,
                     double max_seconds) {
  const double work = cluster.microbatch_count * cluster.stages[stage].microbatch_work;
  StageLoad best{std::numeric_limits<double>::infinity()};
  double total_speed = 0;
  for (size_t index = 0; index < speeds.size(); ++index) {
    total_speed += speeds[index];
    const StageLoad load{work / total_speed, index + 1, speeds[index], speeds.front()};
    if (best.seconds > max_seconds ||
        EstimateDelaySeconds(cluster, stage, load) < EstimateDelaySeconds(cluster, stage, best)) {
      best = load;
    }
  }
  return best;
}

// `replicas` are of one stage.
void ConcentrateInSite(const ClusterModel& cluster, std::vector<PackedReplica> replicas,
                       double seconds, MicrobatchCounts& counts) {
  const int stage = replicas.front().stage;
  std::ranges::stable_sort(replicas, std::greater(), [&](const PackedReplica& replica) {
    return cluster.workers[replica.worker].speed * cluster.workers[replica.worker].preference;
  });
  std::vector<int> quotas(cluster.stages.size());
  std::vector<double> speeds;
  for (const PackedReplica& replica : replicas) {
    quotas[stage] += std::exchange(counts[stage][replica.worker], 0);
    speeds.push_back(cluster.workers[replica.worker].speed);
  }
  replicas.resize(
      CountNeededWorkers(speeds, quotas[stage] * cluster.stages[stage].microbatch_work, seconds));
  const Packing packing(cluster, replicas, quotas, FindLeastDeadline(cluster, replicas, quotas));
  for (const PackedReplica& replica : packing.replicas()) {
    counts[stage][replica.worker] = replica.microbatch_count;
  }
}

std::vector<size_t> CountHosts(const ClusterModel& cluster, const Hosting& hosting) {
  std::vector<size_t> host_counts(cluster.stages.size());
  for (const std::set<int>& stages : hosting) {
    for (const int stage : stages) ++host_counts[stage];
  }
  return host_counts;
}

}  // namespace

size_t CountNeededWorkers(std::span<const double> speeds, double work, double seconds) {
  size_t count = 0;
  for (; count < speeds.size() && work > 0; ++count)
    work -= kCapacityTolerance * seconds * speeds[count];
  return count;
}

std::vector<double> ChooseStageSeconds(const ClusterModel& cluster, const Hosting& hosting) {
  const std::vector<std::vector<double>> speeds = ListStageSpeeds(cluster, hosting);
  std::vector<double> best_seconds(speeds.size());
  if (std::ranges::any_of(speeds, &std::vector<double>::empty)) return best_seconds;
  const double link_seconds = ComputeLinkSeconds(cluster, hosting);
  double max_seconds = link_seconds;
  for (size_t stage = 0; stage < speeds.size(); ++stage) {
    max_seconds = std::max(max_seconds, ChooseLoad(cluster, stage, speeds[stage], 0).seconds);
  }
  std::vector<StageLoad> loads(speeds.size());
  for (double least_step_seconds = std::numeric_limits<double>::infinity();
       max_seconds < least_step_seconds; max_seconds *= kSearchFactor) {
    for (size_t stage = 0; stage < speeds.size(); ++stage) {
      loads[stage] = ChooseLoad(cluster, stage, speeds[stage], max_seconds);
    }
    const double step_seconds = EstimateStepSeconds(cluster, loads, link_seconds);
    if (step_seconds >= least_step_seconds) continue;
    least_step_seconds = step_seconds;
    std::ranges::transform(loads, best_seconds.begin(), &StageLoad::seconds);
  }
  return best_seconds;
}

bool HasLargeStage(const ClusterModel& cluster, const Hosting& hosting) {
  return std::ranges::max(CountHosts(cluster, hosting)) > cluster.max_small_stage_host_count;
}

bool HasManyHosts(const ClusterModel& cluster, const Hosting& hosting) {
  return std::ranges::max(CountHosts(cluster, hosting)) > cluster.max_unbatched_host_count;
}

void ConcentrateShares(const ClusterModel& cluster, const Hosting& hosting,
                       MicrobatchCounts& counts) {
  if (!HasLargeStage(cluster, hosting)) return;
  const std::vector<size_t> host_counts = CountHosts(cluster, hosting);
  const std::vector<double> seconds = ChooseStageSeconds(cluster, hosting);
  for (const SiteRange& site : ListSites(cluster)) {
    std::map<int, std::vector<PackedReplica>> dedicated_replicas;
    for (const PackedReplica& replica : ListReplicas(cluster, hosting, site.begin, site.end)) {
      if (hosting[replica.worker].size() == 1 &&
          host_counts[replica.stage] > cluster.max_small_stage_host_count) {
        dedicated_replicas[replica.stage].push_back(replica);
      }
    }
    for (auto& [stage, replicas] : dedicated_replicas) {
      ConcentrateInSite(cluster, std::move(replicas), seconds[stage], counts);
    }
  }
}

double EstimateSharesSeconds(const ClusterModel& cluster, const Hosting& hosting,
                             const MicrobatchCounts& counts) {
  std::vector<StageLoad> loads;
  for (const double seconds : ComputeStageSeconds(cluster, hosting, counts)) {
    if (std::isinf(seconds)) return seconds;
    loads.push_back({seconds});
  }
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      if (counts[stage][worker] == 0) continue;
      StageLoad& load = loads[stage];
      ++load.contributor_count;
      load.min_speed = std::min(load.min_speed, cluster.workers[worker].speed);
      load.max_speed = std::max(load.max_speed, cluster.workers[worker].speed);
    }
  }
  return EstimateStepSeconds(cluster, loads, ComputeLinkSeconds(cluster, hosting));
}

}  // namespace farpipe
