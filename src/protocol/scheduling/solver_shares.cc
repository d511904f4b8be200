#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "protocol/scheduling/contributor_selection.h"
#include "protocol/scheduling/packing.h"

namespace farpipe {
namespace {

// A part of the step, and a time for the further reports and saves (journal/solver.md).
constexpr double kMinWorthwhileGain = 0.08;
constexpr double kMinWorthwhileGainSeconds = 0.02;
// The rest of an update overlaps the pipeline's fill and the other stages' exchange of sums.
constexpr double kExposedUpdatePart = 0.5;
constexpr int kBalancingRoundCount = 5;

using SiteQuotas = std::map<std::string, std::vector<int>>;  // Microbatches by site and stage.

// Packs the replicas at their least deadline, and returns it.
double PackTightly(const ClusterModel& cluster, const std::vector<PackedReplica>& replicas,
                   const std::vector<int>& quotas, MicrobatchCounts& counts) {
  const double seconds = FindLeastDeadline(cluster, replicas, quotas);
  const Packing packing(cluster, replicas, quotas, seconds);
  for (const PackedReplica& replica : packing.replicas()) {
    counts[replica.stage][replica.worker] = replica.microbatch_count;
  }
  return seconds;
}

// A packing fills the fastest workers up to the deadline of the slowest stage. This evens out the
// workers that have one stage, so that a stage with slack finishes early and sends its sum.
void BalanceDedicatedWorkers(const ClusterModel& cluster,
                             const std::vector<PackedReplica>& replicas, MicrobatchCounts& counts) {
  std::map<size_t, int> stage_counts;
  for (const PackedReplica& replica : replicas) ++stage_counts[replica.worker];
  if (stage_counts.size() == replicas.size()) return;
  std::map<int, std::vector<PackedReplica>> dedicated;
  for (const PackedReplica& replica : replicas) {
    if (stage_counts[replica.worker] == 1) dedicated[replica.stage].push_back(replica);
  }
  for (const auto& [stage, hosts] : dedicated) {
    std::vector<int> quotas(counts.size());
    for (const PackedReplica& host : hosts) quotas[stage] += counts[stage][host.worker];
    PackTightly(cluster, hosts, quotas, counts);
  }
}

// Stages that share no worker get separate deadlines, so none is delayed to match another.
// Returns the latest deadline.
double AssignQuotas(const ClusterModel& cluster, const std::vector<PackedReplica>& replicas,
                    const std::vector<int>& quotas, MicrobatchCounts& counts) {
  std::vector<int> labels(quotas.size());
  std::iota(labels.begin(), labels.end(), 0);
  std::map<size_t, int> first_stages;
  for (const PackedReplica& replica : replicas) {
    const int label = labels[first_stages.try_emplace(replica.worker, replica.stage).first->second];
    const int merged_label = labels[replica.stage];
    if (merged_label != label) std::replace(labels.begin(), labels.end(), merged_label, label);
  }
  std::map<int, std::vector<PackedReplica>> components;
  for (const PackedReplica& replica : replicas)
    components[labels[replica.stage]].push_back(replica);
  double max_seconds = 0;
  for (const auto& [label, component] : components) {
    std::vector<int> component_quotas(quotas.size());
    for (const PackedReplica& replica : component) {
      component_quotas[replica.stage] = quotas[replica.stage];
    }
    max_seconds = std::max(max_seconds, PackTightly(cluster, component, component_quotas, counts));
    BalanceDedicatedWorkers(cluster, component, counts);
  }
  return max_seconds;
}

Hosting RemoveStandbyReplicas(const ClusterModel& cluster, Hosting hosting) {
  const auto is_standby = [&](size_t worker, int stage) {
    return cluster.stages[stage].standby_sites.contains(cluster.workers[worker].site);
  };
  std::vector<bool> has_active_host(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      if (!is_standby(worker, stage)) has_active_host[stage] = true;
    }
  }
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    std::erase_if(hosting[worker],
                  [&](int stage) { return has_active_host[stage] && is_standby(worker, stage); });
  }
  return hosting;
}

// Divides each group's stages among its sites in proportion to `factors` times the sites' speeds.
SiteQuotas DivideAmongSites(const ClusterModel& cluster, const Hosting& hosting,
                            const std::vector<StageGroup>& groups,
                            const std::map<std::string, double>& factors) {
  SiteQuotas quotas;
  for (const auto& entry : factors) quotas[entry.first].resize(cluster.stages.size());
  for (const StageGroup& group : groups) {
    std::map<std::string, double> weights;
    double total_weight = 0;
    for (size_t worker = 0; worker < hosting.size(); ++worker) {
      const WorkerModel& model = cluster.workers[worker];
      for (const int stage : hosting[worker]) {
        if (!std::binary_search(group.stages.begin(), group.stages.end(), stage)) continue;
        const double weight =
            factors.at(model.site) * model.speed / static_cast<double>(hosting[worker].size());
        weights[model.site] += weight;
        total_weight += weight;
      }
    }
    double cumulative_weight = 0;
    int assigned_count = 0;
    for (const auto& [site, weight] : weights) {
      cumulative_weight += weight;
      const auto end = static_cast<int>(
          std::lround(cluster.microbatch_count * cumulative_weight / total_weight));
      for (const int stage : group.stages) quotas[site][stage] = end - assigned_count;
      assigned_count = end;
    }
  }
  return quotas;
}

// With equal shares, activations stay inside their site. Returns the latest deadline.
double AssignEqualSiteShares(const ClusterModel& cluster, const Hosting& hosting,
                             const std::vector<StageGroup>& groups, MicrobatchCounts& best_counts) {
  const std::vector<SiteRange> sites = ListSites(cluster);
  std::map<std::string, double> factors;
  for (const SiteRange& site : sites) factors[site.name] = 1;
  double best_seconds = std::numeric_limits<double>::infinity();
  MicrobatchCounts counts = best_counts;
  SiteQuotas previous_quotas;
  for (int round = 0; round < kBalancingRoundCount; ++round) {
    const SiteQuotas quotas = DivideAmongSites(cluster, hosting, groups, factors);
    if (std::exchange(previous_quotas, quotas) == quotas) break;
    std::map<std::string, double> site_seconds;
    double max_seconds = 0;
    for (const SiteRange& site : sites) {
      site_seconds[site.name] =
          AssignQuotas(cluster, ListReplicas(cluster, hosting, site.begin, site.end),
                       quotas.at(site.name), counts);
      max_seconds = std::max(max_seconds, site_seconds[site.name]);
    }
    if (max_seconds < best_seconds) {
      best_seconds = max_seconds;
      best_counts = counts;
    }
    for (auto& [site, factor] : factors) {
      factor *= max_seconds / std::max(site_seconds[site], max_seconds / 4);
    }
  }
  return best_seconds;
}

}  // namespace

std::vector<SiteRange> ListSites(const ClusterModel& cluster) {
  std::vector<SiteRange> sites;
  for (size_t worker = 0; worker < cluster.workers.size(); ++worker) {
    const std::string& site = cluster.workers[worker].site;
    if (sites.empty() || sites.back().name != site) sites.push_back({site, worker});
    sites.back().end = worker + 1;
  }
  return sites;
}

std::vector<std::set<std::string>> ListHomeSites(const ClusterModel& cluster) {
  std::vector<std::set<std::string>> sites(cluster.stages.size());
  for (const WorkerModel& worker : cluster.workers) {
    if (worker.home_stage) sites[*worker.home_stage].insert(worker.site);
  }
  return sites;
}

std::vector<StageGroup> ListStageGroups(const ClusterModel& cluster, const Hosting& hosting) {
  std::vector<std::set<std::string>> sites(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) sites[stage].insert(cluster.workers[worker].site);
  }
  std::vector<StageGroup> groups;
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    auto group = std::find_if(groups.begin(), groups.end(),
                              [&](const StageGroup& other) { return other.sites == sites[stage]; });
    if (group == groups.end()) group = groups.insert(group, {sites[stage], {}});
    group->stages.push_back(stage);
  }
  return groups;
}

bool IsWorthwhileGain(const ClusterModel& cluster, double seconds, double new_seconds) {
  return seconds - new_seconds >
         kMinWorthwhileGainSeconds + kMinWorthwhileGain * std::max(seconds, cluster.step_seconds);
}

MicrobatchCounts ComputeShares(ClusterModel cluster, const Hosting& hosting) {
  if (!cluster.has_overlapping_steps) {
    for (StageWork& stage : cluster.stages) stage.update_work *= kExposedUpdatePart;
  }
  const Hosting active = RemoveStandbyReplicas(cluster, hosting);
  MicrobatchCounts counts(cluster.stages.size(), std::vector<int>(cluster.workers.size()));
  const double seconds =
      AssignQuotas(cluster, ListReplicas(cluster, active, 0, active.size()),
                   std::vector<int>(cluster.stages.size(), cluster.microbatch_count), counts);
  const std::vector<StageGroup> groups = ListStageGroups(cluster, active);
  if (std::any_of(groups.begin(), groups.end(), [](const StageGroup& group) {
        return group.sites.size() > 1 && group.stages.size() > 1;
      })) {
    MicrobatchCounts equal_counts = counts;
    const double equal_seconds = AssignEqualSiteShares(cluster, active, groups, equal_counts);
    if (!IsWorthwhileGain(cluster, equal_seconds, seconds)) counts = std::move(equal_counts);
  }
  ConcentrateShares(cluster, active, counts);
  return counts;
}

std::vector<double> ComputeStageSeconds(const ClusterModel& cluster, const Hosting& hosting,
                                        const MicrobatchCounts& counts) {
  std::vector<double> stage_seconds(cluster.stages.size());
  std::vector<int> total_counts(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    double work = 0;
    for (const int stage : hosting[worker]) {
      const int count = counts[stage][worker];
      total_counts[stage] += count;
      work +=
          cluster.stages[stage].update_work +
          (count > 0 ? count + cluster.audits_per_step : 0) * cluster.stages[stage].microbatch_work;
    }
    for (const int stage : hosting[worker]) {
      if (counts[stage][worker] == 0) continue;
      stage_seconds[stage] = std::max(stage_seconds[stage], work / cluster.workers[worker].speed);
    }
  }
  for (size_t stage = 0; stage < stage_seconds.size(); ++stage) {
    if (total_counts[stage] == cluster.microbatch_count) continue;
    stage_seconds[stage] = std::numeric_limits<double>::infinity();
  }
  return stage_seconds;
}

}  // namespace farpipe
