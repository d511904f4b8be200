#include "protocol/scheduling/takeover.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>

namespace farpipe {
namespace {

struct SiteLoad {
  double work = 0;  // Of one microbatch.
  double speed = 0;
};

// A stage's work is divided equally among its sites.
std::map<std::string, SiteLoad> ComputeSiteLoads(const ClusterModel& cluster,
                                                 const StageSites& sites) {
  std::map<std::string, SiteLoad> loads;
  for (const WorkerModel& worker : cluster.workers) loads[worker.site].speed += worker.speed;
  for (size_t stage = 0; stage < sites.size(); ++stage) {
    for (const std::string& site : sites[stage]) {
      loads[site].work +=
          cluster.stages[stage].microbatch_work / static_cast<double>(sites[stage].size());
    }
  }
  return loads;
}

bool IsGuest(const WorkerModel& worker, int stage) {
  return worker.home_stage.value_or(stage) != stage;
}

// Returns a stage that `worker` may give up, because another worker hosts it too.
std::optional<int> FindSurplusStage(const ClusterModel& cluster, const Hosting& hosting,
                                    size_t worker) {
  for (const int stage : hosting[worker]) {
    const auto has_stage = [&](const std::set<int>& stages) { return stages.contains(stage); };
    if (stage != cluster.workers[worker].home_stage &&
        std::ranges::count_if(hosting, has_stage) > 1) {
      return stage;
    }
  }
  return std::nullopt;
}

bool TryAddStage(const ClusterModel& cluster, size_t worker, int stage, Hosting& hosting) {
  const WorkerModel& model = cluster.workers[worker];
  if (stage == 0 && !model.has_data) return false;
  if (std::ssize(hosting[worker]) >= model.max_stage_count) {
    const std::optional<int> surplus = FindSurplusStage(cluster, hosting, worker);
    if (!surplus) return false;
    hosting[worker].erase(*surplus);
  }
  hosting[worker].insert(stage);
  return true;
}

bool TryAddHost(const ClusterModel& cluster, int stage, const std::string& site, Hosting& hosting) {
  std::vector<size_t> workers(hosting.size());
  for (size_t worker = 0; worker < workers.size(); ++worker) workers[worker] = worker;
  std::ranges::stable_sort(workers, {}, [&](size_t worker) {
    const WorkerModel& model = cluster.workers[worker];
    return std::tuple(model.site != site, hosting[worker].size(), -model.speed);
  });
  return std::ranges::any_of(
      workers, [&](size_t worker) { return TryAddStage(cluster, worker, stage, hosting); });
}

}  // namespace

StageSites ListStageSites(const ClusterModel& cluster, const Hosting& hosting) {
  StageSites sites(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) sites[stage].insert(cluster.workers[worker].site);
  }
  return sites;
}

std::map<std::string, double> ComputeTakeoverQuotas(const ClusterModel& cluster,
                                                    const StageSites& sites,
                                                    const std::vector<int>& stages,
                                                    const std::string& lost_site) {
  std::map<std::string, SiteLoad> loads = ComputeSiteLoads(cluster, sites);
  loads.erase(lost_site);
  SiteLoad total;
  for (const StageWork& stage : cluster.stages) total.work += stage.microbatch_work;
  for (const auto& [site, load] : loads) total.speed += load.speed;
  std::map<std::string, double> quotas;
  double spare_work = 0;
  for (const auto& [site, load] : loads) {
    // A site that is busy already gets a small quota, so that their sum is positive.
    spare_work += quotas[site] =
        std::max(total.work * load.speed / total.speed - load.work, 1e-6 * total.work);
  }
  for (auto& [site, quota] : quotas) quota *= static_cast<double>(stages.size()) / spare_work;
  return quotas;
}

std::vector<std::string> DivideAmongSurvivors(const StageSites& sites,
                                              const std::vector<int>& stages,
                                              const std::map<std::string, double>& quotas) {
  const auto hosts_stage = [&](const std::string& site, int stage) {
    return stage >= 0 && stage < std::ssize(sites) && sites[stage].contains(site) ? 1 : 0;
  };
  std::vector<std::pair<std::string, double>> order(quotas.begin(), quotas.end());
  std::ranges::stable_sort(order, {}, [&](const auto& entry) {
    return hosts_stage(entry.first, stages.back() + 1) -
           hosts_stage(entry.first, stages.front() - 1);
  });
  std::vector<std::string> targets;
  double end = 0;
  for (const auto& [site, quota] : order) {
    end += quota;
    while (static_cast<double>(targets.size()) + 0.5 <= end) targets.push_back(site);
  }
  targets.resize(stages.size(), order.back().first);
  return targets;
}

bool AddTakeoverHosts(const ClusterModel& cluster, const Hosting& standbys, Hosting& hosting) {
  if (hosting.empty()) return false;
  Hosting next = hosting;
  const StageSites sites = ListStageSites(cluster, hosting);
  std::vector<int> stages;
  for (int stage = 0; stage < std::ssize(sites); ++stage) {
    if (!sites[stage].empty()) continue;
    bool has_host = false;
    for (size_t worker = 0; worker < next.size(); ++worker) {
      if (standbys[worker].contains(stage)) has_host |= TryAddStage(cluster, worker, stage, next);
    }
    if (!has_host) stages.push_back(stage);
  }
  if (!stages.empty()) {
    const StageSites next_sites = ListStageSites(cluster, next);
    const std::vector<std::string> targets = DivideAmongSurvivors(
        next_sites, stages, ComputeTakeoverQuotas(cluster, next_sites, stages, ""));
    for (size_t index = 0; index < stages.size(); ++index) {
      if (TryAddHost(cluster, stages[index], targets[index], next)) continue;
      // Standbys of other stages may have filled every worker that has the data.
      const bool has_standbys = !std::ranges::all_of(standbys, &std::set<int>::empty);
      return has_standbys && AddTakeoverHosts(cluster, Hosting(standbys.size()), hosting);
    }
  }
  hosting = std::move(next);
  return true;
}

void RemoveRemoteGuests(const ClusterModel& cluster, int stage, const Hosting& current,
                        const std::set<std::string>& incomplete_sites, Hosting& hosting) {
  std::set<std::string> own_sites;
  std::set<std::string> remote_sites;
  const std::string* current_site = nullptr;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    const WorkerModel& model = cluster.workers[worker];
    if (!hosting[worker].contains(stage)) continue;
    (IsGuest(model, stage) ? remote_sites : own_sites).insert(model.site);
    if (!IsGuest(model, stage) && current[worker].contains(stage)) current_site = &model.site;
  }
  std::erase_if(remote_sites, [&](const std::string& site) { return own_sites.contains(site); });
  if (current_site == nullptr || remote_sites.empty()) return;
  if (incomplete_sites.contains(*current_site)) {
    const auto compute_seconds = [&](const std::string& site) {
      StageSites sites = ListStageSites(cluster, hosting);
      sites[stage] = {site};
      const SiteLoad load = ComputeSiteLoads(cluster, sites).at(site);
      return load.work / load.speed;
    };
    if (compute_seconds(*current_site) > compute_seconds(*remote_sites.begin())) return;
  }
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    if (remote_sites.contains(cluster.workers[worker].site)) hosting[worker].erase(stage);
  }
}

std::string DescribeTakeoverObstacle(const ClusterModel& cluster, const std::string& site) {
  ClusterModel survivors = cluster;
  std::erase_if(survivors.workers, [&](const WorkerModel& worker) { return worker.site == site; });
  Hosting hosting;
  for (const WorkerModel& worker : survivors.workers) {
    hosting.push_back(worker.home_stage ? std::set{*worker.home_stage} : std::set<int>());
  }
  if (AddTakeoverHosts(survivors, Hosting(hosting.size()), hosting)) return "";
  if (std::ranges::none_of(survivors.workers, &WorkerModel::has_data)) {
    return "no worker in another site has the token files, which stage 0 needs";
  }
  for (WorkerModel& worker : survivors.workers) worker.has_data = true;
  if (AddTakeoverHosts(survivors, Hosting(hosting.size()), hosting)) {
    return "no worker in another site has both the token files and the memory for stage 0";
  }
  return fmt::format("the workers in other sites lack the memory or the disk space for {} stages",
                     cluster.stages.size());
}

}  // namespace farpipe
