#include "protocol/scheduling/site_stages.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "protocol/scheduling/relay_sites.h"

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
  std::set<int> stages;  // Those that these workers are to host.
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
                          std::vector<UnassignedWorkers>& pools) {
  const auto free_count = static_cast<int>(free_stages.size());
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
  for (UnassignedWorkers& pool : pools) {
    const auto get_stage_rank = [&](int stage) {
      return std::tuple(stage == 0 && !pool.has_data, site_counts[stage], stage);
    };
    std::sort(free_stages.begin(), free_stages.end(),
              [&](int left, int right) { return get_stage_rank(left) < get_stage_rank(right); });
    const int count = pool.worker_count >= free_count ? pool.max_stage_count : pool.stage_count;
    for (int index = 0; index < count; ++index) {
      pool.stages.insert(free_stages[index]);
      ++site_counts[free_stages[index]];
    }
  }
}

// Moves stages between the pools until each is in as many sites as it should be. It is a bipartite
// matching by augmenting paths, so it fails only if no division within the pools' limits exists.
class SiteCoverage {
 public:
  // So far, `sites` have only the stages that their workers with a home stage host.
  SiteCoverage(const std::vector<SiteStages>& sites, std::vector<UnassignedWorkers>& pools)
      : sites_(sites), pools_(pools) {}

  // Adds one site to `stage` if it has fewer than `min_site_count`. No stage falls below that.
  void CoverStage(int stage, int min_site_count) {
    std::set<const UnassignedWorkers*> visited_pools;
    if (CountSites(stage) < min_site_count) AddSite(stage, min_site_count, visited_pools);
  }

 private:
  int CountSites(int stage) const {
    const auto has_guest = [&](const auto& site) { return site.min_host_counts.contains(stage); };
    const auto adds_site = [&](const UnassignedWorkers& pool) {
      return pool.stages.contains(stage) && !has_guest(*pool.site);
    };
    return static_cast<int>(std::ranges::count_if(sites_, has_guest) +
                            std::ranges::count_if(pools_, adds_site));
  }

  bool AddSite(int stage, int min_site_count, std::set<const UnassignedWorkers*>& visited_pools) {
    for (UnassignedWorkers& pool : pools_) {
      const std::map<int, int>& guests = pool.site->min_host_counts;
      if (guests.contains(stage) || pool.stages.contains(stage) || (stage == 0 && !pool.has_data) ||
          !visited_pools.insert(&pool).second) {
        continue;
      }
      if (std::ssize(pool.stages) >= pool.max_stage_count) {
        const auto released = std::ranges::find_if(pool.stages, [&](int other) {
          return guests.contains(other) || CountSites(other) > min_site_count ||
                 AddSite(other, min_site_count, visited_pools);
        });
        if (released == pool.stages.end()) continue;
        pool.stages.erase(released);
      }
      pool.stages.insert(stage);
      return true;
    }
    return false;
  }

  const std::vector<SiteStages>& sites_;
  std::vector<UnassignedWorkers>& pools_;
};

// Gives the stages that are no worker's home stage to the unassigned workers, and returns those
// that they take. A guest on a worker with a home stage does not relieve them of a stage unless
// their memory is short, because the solver adds and removes guests for speed alone.
std::set<int> AssignFreeStages(const ClusterModel& cluster, std::vector<SiteStages>& sites) {
  std::vector<int> free_stages(cluster.stages.size());
  std::iota(free_stages.begin(), free_stages.end(), 0);
  for (const WorkerModel& worker : cluster.workers) {
    if (worker.home_stage) std::erase(free_stages, *worker.home_stage);
  }
  if (free_stages.empty()) return {};
  std::vector<UnassignedWorkers> pools = ListUnassignedWorkers(cluster, free_stages, sites);
  DistributeFreeStages(cluster, free_stages, pools);
  SiteCoverage coverage(sites, pools);
  for (int site_count = 1; site_count <= kRedundantHostCount; ++site_count) {
    for (const int stage : free_stages) coverage.CoverStage(stage, site_count);
  }
  std::set<int> assigned_stages;
  for (const UnassignedWorkers& pool : pools) {
    for (const int stage : pool.stages) pool.site->min_host_counts[stage] = 1;
    assigned_stages.insert(pool.stages.begin(), pool.stages.end());
  }
  return assigned_stages;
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
  for (const SiteRange& range : ListSites(cluster)) {
    SiteStages& site = sites.emplace_back(SiteStages{range});
    for (size_t worker = range.begin; worker < range.end; ++worker) {
      if (!cluster.workers[worker].home_stage) continue;
      for (const int stage : current[worker]) site.min_host_counts[stage] = 1;
    }
  }
  if (sites.empty()) return sites;
  const std::set<int> free_stages = AssignFreeStages(cluster, sites);
  std::vector<int> site_counts(cluster.stages.size());
  for (SiteStages& site : sites) {
    if (site.min_host_counts.empty() && !IsRelaySite(cluster, site.site.name)) {
      AssignIdleSite(cluster, current, site);
    }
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
      const bool is_taken_over = std::ranges::none_of(
          cluster.workers,
          [stage = stage](const WorkerModel& worker) { return worker.home_stage == stage; });
      if (site_counts[stage] == 1 &&
          (free_stages.contains(stage) ||
           ((has_spare_workers || is_taken_over) && allows_secondary_stages))) {
        count = kRedundantHostCount;
      }
    }
  }
  ComputeQuotas(cluster, sites);
  return sites;
}

}  // namespace farpipe
