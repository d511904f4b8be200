#include "protocol/scheduling/site_stages.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace farpipe {
namespace {

// With this many hosts, a stage is audited, and survives the loss of one without a replay.
constexpr int kRedundantHostCount = 2;
constexpr int kBalancingRoundCount = 20;

struct UnassignedWorkers {
  SiteStages* site = nullptr;
  int worker_count = 0;
  int max_stage_count = 0;  // Of the stages without a home worker.
  bool has_data = false;
  int stage_count = 0;
};

std::vector<UnassignedWorkers> ListUnassignedWorkers(const ClusterModel& cluster,
                                                     const std::vector<int>& free_stages,
                                                     std::vector<SiteStages>& sites) {
  const auto free_count = static_cast<int>(free_stages.size());
  std::vector<UnassignedWorkers> pools;
  for (SiteStages& site : sites) {
    UnassignedWorkers pool{&site};
    for (size_t worker = site.site.begin; worker < site.site.end; ++worker) {
      const WorkerModel& model = cluster.workers[worker];
      if (model.home_stage) continue;
      ++pool.worker_count;
      pool.max_stage_count += std::min(model.max_stage_count, free_count);
      pool.has_data |= model.has_data;
    }
    const bool lacks_first_stage = !pool.has_data && free_stages.front() == 0;
    pool.max_stage_count = std::min(pool.max_stage_count, free_count - (lacks_first_stage ? 1 : 0));
    if (pool.max_stage_count > 0) pools.push_back(pool);
  }
  std::stable_partition(pools.begin(), pools.end(), [](const auto& pool) { return pool.has_data; });
  return pools;
}

// The sites take consecutive ranges of two laps through `free_stages`, in proportion to their
// workers. A site with a worker for every stage takes them all.
void DistributeFreeStages(const ClusterModel& cluster, std::vector<int> free_stages,
                          std::vector<SiteStages>& sites) {
  const auto free_count = static_cast<int>(free_stages.size());
  std::vector<UnassignedWorkers> pools = ListUnassignedWorkers(cluster, free_stages, sites);
  const auto get_rank = [](const UnassignedWorkers& pool) {
    return std::pair(pool.stage_count == pool.max_stage_count,
                     static_cast<double>(pool.stage_count) / pool.worker_count);
  };
  for (int slot = 0; slot < kRedundantHostCount * free_count && !pools.empty(); ++slot) {
    UnassignedWorkers& pool = *std::min_element(
        pools.begin(), pools.end(),
        [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); });
    pool.stage_count = std::min(pool.stage_count + 1, pool.max_stage_count);
  }
  std::vector<int> site_counts(cluster.stages.size());
  for (const UnassignedWorkers& pool : pools) {
    const auto get_stage_rank = [&](int stage) {
      return std::tuple(stage == 0 && !pool.has_data, site_counts[stage], stage);
    };
    std::sort(free_stages.begin(), free_stages.end(),
              [&](int left, int right) { return get_stage_rank(left) < get_stage_rank(right); });
    const int count = pool.worker_count >= free_count ? pool.max_stage_count : pool.stage_count;
    for (int index = 0; index < count; ++index) {
      pool.site->min_host_counts[free_stages[index]] = 1;
      ++site_counts[free_stages[index]];
    }
  }
}

// A site that has no stage keeps one that it hosts, or else helps the one with the most work for
// the speed of its hosts.
void AssignIdleSite(const ClusterModel& cluster, const Hosting& current, SiteStages& site) {
  std::vector<double> rates(cluster.stages.size());
  bool has_data = false;
  for (size_t worker = 0; worker < current.size(); ++worker) {
    const bool is_local = worker >= site.site.begin && worker < site.site.end;
    has_data |= is_local && cluster.workers[worker].has_data;
    for (const int stage : current[worker]) {
      rates[stage] += cluster.workers[worker].speed / cluster.stages[stage].microbatch_work /
                      static_cast<double>(current[worker].size());
      if (is_local && site.min_host_counts.empty()) site.min_host_counts[stage] = 1;
    }
  }
  const auto slowest = std::min_element(rates.begin() + (has_data ? 0 : 1), rates.end());
  if (site.min_host_counts.empty() && slowest != rates.end()) {
    site.min_host_counts[static_cast<int>(slowest - rates.begin())] = 1;
  }
}

// Splits the stages that several sites share so that all are equally busy.
void ComputeQuotas(const ClusterModel& cluster, std::vector<SiteStages>& sites) {
  std::vector<double> speeds;
  for (const SiteStages& site : sites) {
    double& speed = speeds.emplace_back();
    for (size_t worker = site.site.begin; worker < site.site.end; ++worker) {
      speed += cluster.workers[worker].speed;
    }
  }
  std::vector<double> weights(sites.size(), 1);
  const auto get_weight = [&](size_t site, int stage) {
    const bool is_standby = cluster.stages[stage].standby_sites.contains(sites[site].site.name);
    return is_standby ? 0 : weights[site];
  };
  for (int round = 0; round < kBalancingRoundCount; ++round) {
    std::vector<double> totals(cluster.stages.size());
    for (size_t site = 0; site < sites.size(); ++site) {
      for (const auto& [stage, count] : sites[site].min_host_counts) {
        totals[stage] += get_weight(site, stage);
      }
    }
    for (size_t site = 0; site < sites.size(); ++site) {
      double work = 0;
      sites[site].quotas.assign(cluster.stages.size(), 0);
      for (const auto& [stage, count] : sites[site].min_host_counts) {
        const double part = totals[stage] > 0 ? get_weight(site, stage) / totals[stage] : 0;
        sites[site].quotas[stage] = static_cast<int>(std::lround(part * cluster.microbatch_count));
        work += part * cluster.stages[stage].microbatch_work;
      }
      if (work > 0) weights[site] *= speeds[site] / work;
    }
    const double max_weight = *std::max_element(weights.begin(), weights.end());
    for (double& weight : weights) weight = std::max(weight / max_weight, 1e-9);
  }
}

}  // namespace

std::vector<SiteStages> DivideStagesAmongSites(const ClusterModel& cluster, const Hosting& current,
                                               bool allows_secondary_stages) {
  std::vector<SiteStages> sites;
  std::set<int> free_stages;
  for (int stage = 0; stage < std::ssize(cluster.stages); ++stage) free_stages.insert(stage);
  for (const SiteRange& range : ListSites(cluster)) {
    SiteStages& site = sites.emplace_back(SiteStages{range});
    for (size_t worker = range.begin; worker < range.end; ++worker) {
      if (!cluster.workers[worker].home_stage) continue;
      for (const int stage : current[worker]) {
        site.min_host_counts[stage] = 1;
        free_stages.erase(stage);
      }
    }
  }
  if (sites.empty()) return sites;
  if (!free_stages.empty()) {
    DistributeFreeStages(cluster, {free_stages.begin(), free_stages.end()}, sites);
  }
  std::vector<int> site_counts(cluster.stages.size());
  for (SiteStages& site : sites) {
    if (site.min_host_counts.empty()) AssignIdleSite(cluster, current, site);
    for (const auto& [stage, count] : site.min_host_counts) ++site_counts[stage];
  }
  for (SiteStages& site : sites) {
    const bool has_spare_workers =
        site.site.end - site.site.begin >= kRedundantHostCount * site.min_host_counts.size();
    // With about one worker per stage, nearly every worker would host a further one. Where other
    // sites host the same stages, unequal shares even out the work for less (journal/solver.md).
    const auto is_exclusive = [&](const auto& entry) { return site_counts[entry.first] == 1; };
    site.allows_secondary_stages =
        allows_secondary_stages &&
        (has_spare_workers || std::ranges::any_of(site.min_host_counts, is_exclusive));
    for (auto& [stage, count] : site.min_host_counts) {
      if (site_counts[stage] == 1 &&
          (free_stages.contains(stage) || (has_spare_workers && allows_secondary_stages))) {
        count = kRedundantHostCount;
      }
    }
  }
  ComputeQuotas(cluster, sites);
  return sites;
}

}  // namespace farpipe
