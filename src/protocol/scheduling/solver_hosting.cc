#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/scheduling/solver.h"

namespace farpipe {
namespace {

// Spare replicas can take over this part of the work of a site's fastest worker.
constexpr double kSpareMargin = 0.75;
// Spare replicas may lengthen the step by this factor, and other guests must shorten it by it.
constexpr double kHostingTolerance = 1.05;
// Where sites share stages, guests also add sums to the links, and on real machines they cost more
// than the prediction says (journal/solver.md).
constexpr double kSharedStageHostingTolerance = 1.3;
// A worker is no guest of a stage that would get less than this part of its time.
constexpr double kMinOverlap = 0.03;
constexpr double kMinMicrobatchesPerWorker = 32;
constexpr int kWeightIterationCount = 20;

// The work that a site does for each of its stages.
using SiteWork = std::map<int, double>;

struct SitePool {
  std::vector<size_t> workers;
  double speed = 0;
  int homeless_count = 0;  // Workers without a home stage.
  SiteWork work;
};

// Divides the stages that no worker with a home stage hosts into one range per site, in proportion
// to the number of workers without one. Counts, unlike speeds, do not fluctuate.
void DistributeUnhostedStages(const ClusterModel& cluster, std::vector<SitePool>& pools) {
  std::vector<int> stages(cluster.stages.size());
  std::iota(stages.begin(), stages.end(), 0);
  double total_count = 0;
  for (const SitePool& pool : pools) {
    std::erase_if(stages, [&](int stage) { return pool.work.contains(stage); });
    total_count += pool.homeless_count;
  }
  const auto has_data = [&](const SitePool& pool) {
    return std::any_of(pool.workers.begin(), pool.workers.end(), [&](size_t worker) {
      return cluster.workers[worker].has_data && !cluster.workers[worker].home_stage;
    });
  };
  std::vector<SitePool*> order;
  for (SitePool& pool : pools) {
    if (pool.homeless_count > 0) order.push_back(&pool);
  }
  std::stable_partition(order.begin(), order.end(), [&](auto* pool) { return has_data(*pool); });
  double end = 0;
  for (SitePool* pool : order) {
    const double length = static_cast<double>(stages.size()) * pool->homeless_count / total_count;
    const double begin = std::exchange(end, end + length);
    for (size_t index = 0; index < stages.size(); ++index) {
      const double middle = static_cast<double>(index) + 0.5;
      const bool is_nearest = static_cast<size_t>(begin + length / 2) == index;
      if ((middle >= begin && middle < end) || (is_nearest && length < 1))
        pool->work[stages[index]];
    }
  }
}

// A site that has no stage yet helps the one with the most work for the speed of its hosts.
int FindBottleneckStage(const ClusterModel& cluster, const Hosting& current) {
  std::vector<double> rates(cluster.stages.size());
  for (size_t worker = 0; worker < current.size(); ++worker) {
    for (const int stage : current[worker]) {
      rates[stage] += cluster.workers[worker].speed / cluster.stages[stage].microbatch_work /
                      static_cast<double>(current[worker].size());
    }
  }
  return static_cast<int>(std::min_element(rates.begin(), rates.end()) - rates.begin());
}

// Splits the stages that several sites share so that all are equally busy.
void DivideWork(const ClusterModel& cluster, std::vector<SitePool>& pools) {
  std::vector<double> weights(pools.size(), 1);
  for (int round = 0; round < kWeightIterationCount; ++round) {
    std::vector<double> totals(cluster.stages.size());
    for (size_t site = 0; site < pools.size(); ++site) {
      for (const auto& entry : pools[site].work) totals[entry.first] += weights[site];
    }
    double max_weight = 0;
    for (size_t site = 0; site < pools.size(); ++site) {
      double site_work = 0;
      for (auto& [stage, work] : pools[site].work) {
        site_work += work = cluster.stages[stage].microbatch_work * weights[site] / totals[stage];
      }
      max_weight = std::max(max_weight, weights[site] *= pools[site].speed / site_work);
    }
    for (double& weight : weights) weight /= max_weight;
  }
}

// A worker keeps its position among the others, and a new one goes where speed is most lacking.
void SortWorkers(const ClusterModel& cluster, const Hosting& current, SitePool& pool) {
  std::map<size_t, double> positions;
  std::map<int, double> speeds;
  for (const size_t worker : pool.workers) {
    std::set<int> stages = current[worker];
    if (const std::optional<int> home = cluster.workers[worker].home_stage) stages = {*home};
    std::erase_if(stages, [&](int stage) { return !pool.work.contains(stage); });
    if (stages.empty()) continue;
    positions[worker] = (*stages.begin() + *stages.rbegin()) / 2.0;
    for (const int stage : stages) {
      speeds[stage] += cluster.workers[worker].speed / static_cast<double>(stages.size());
    }
  }
  for (const size_t worker : pool.workers) {
    if (positions.contains(worker)) continue;
    const auto get_rank = [&](const SiteWork::value_type& entry) {
      return std::pair(entry.first == 0 && !cluster.workers[worker].has_data,
                       speeds[entry.first] / entry.second);
    };
    const int stage =
        std::min_element(pool.work.begin(), pool.work.end(), [&](auto& left, auto& right) {
          return get_rank(left) < get_rank(right);
        })->first;
    positions[worker] = stage;
    speeds[stage] += cluster.workers[worker].speed;
  }
  std::stable_sort(pool.workers.begin(), pool.workers.end(),
                   [&](size_t left, size_t right) { return positions[left] < positions[right]; });
}

std::vector<SitePool> CreatePools(const ClusterModel& cluster, const Hosting& current) {
  std::vector<SitePool> pools;
  for (const SiteRange& site : ListSites(cluster)) {
    SitePool& pool = pools.emplace_back();
    for (size_t worker = site.begin; worker < site.end; ++worker) {
      const WorkerModel& model = cluster.workers[worker];
      pool.workers.push_back(worker);
      pool.speed += model.speed;
      pool.homeless_count += model.home_stage ? 0 : 1;
      if (!model.home_stage) continue;
      pool.work[*model.home_stage];
      for (const int stage : current[worker]) pool.work[stage];
    }
  }
  DistributeUnhostedStages(cluster, pools);
  for (SitePool& pool : pools) {
    if (!pool.work.empty()) continue;
    const std::set<int>& stages = current[pool.workers.front()];
    pool.work[stages.empty() ? FindBottleneckStage(cluster, current) : *stages.begin()];
  }
  DivideWork(cluster, pools);
  for (SitePool& pool : pools) SortWorkers(cluster, current, pool);
  return pools;
}

bool CanAddStage(const WorkerModel& worker, const std::set<int>& stages, int stage) {
  return (stage > 0 || worker.has_data) && std::ssize(stages) < worker.max_stage_count;
}

// The workers' speeds and the stages' work each fill the interval from 0 to 1, and a worker hosts
// the stages that it overlaps. Losing a worker of width w moves the boundary at x by up to
// w (1 - x) to the right and w x to the left, so the stages are widened by `margin` times that.
void WrapStages(const ClusterModel& cluster, const SitePool& pool, std::optional<double> margin,
                Hosting& hosting) {
  double total_work = 0;
  double max_width = 0;
  for (const auto& entry : pool.work) total_work += entry.second;
  for (const size_t worker : pool.workers) {
    max_width = std::max(max_width, cluster.workers[worker].speed / pool.speed);
  }
  const double shift = margin.value_or(0) * max_width;
  double worker_end = 0;
  for (const size_t worker : pool.workers) {
    const WorkerModel& model = cluster.workers[worker];
    const double worker_begin = std::exchange(worker_end, worker_end + model.speed / pool.speed);
    if (model.home_stage) hosting[worker].insert(*model.home_stage);
    if (model.home_stage && !margin) continue;
    std::vector<std::pair<double, int>> overlaps;
    double end = 0;
    for (const auto& [stage, work] : pool.work) {
      const double begin = std::exchange(end, end + work / total_work);
      overlaps.emplace_back(std::min(worker_end, end + shift * (1 - end)) -
                                std::max(worker_begin, begin - shift * begin),
                            stage);
    }
    std::sort(overlaps.rbegin(), overlaps.rend());
    for (const auto& [overlap, stage] : overlaps) {
      if ((hosting[worker].empty() || overlap > kMinOverlap * (worker_end - worker_begin)) &&
          CanAddStage(model, hosting[worker], stage)) {
        hosting[worker].insert(stage);
      }
    }
  }
}

// With about one worker per stage, nearly every worker would be a guest, and pay for its updates,
// audits and messages. The prediction understates that (journal/solver.md).
bool CanAffordGuests(const ClusterModel& cluster, const SitePool& pool) {
  double microbatch_count = 0;
  for (const auto& [stage, work] : pool.work) {
    microbatch_count += cluster.microbatch_count * work / cluster.stages[stage].microbatch_work;
  }
  return pool.workers.size() >= 2 * pool.work.size() ||
         microbatch_count >= kMinMicrobatchesPerWorker * static_cast<double>(pool.workers.size());
}

// A stage that has no host in its site keeps a present one, or else goes to the worker without a
// home stage that hosts the fewest.
void CoverStages(const ClusterModel& cluster, const SitePool& pool, const Hosting& current,
                 Hosting& hosting) {
  for (const auto& entry : pool.work) {
    const int stage = entry.first;
    const auto get_rank = [&](size_t worker) {
      const WorkerModel& model = cluster.workers[worker];
      const bool can_add = CanAddStage(model, hosting[worker], stage);
      int rank = 4;
      if (!model.home_stage && can_add) rank = 2;
      if (current[worker].contains(stage)) rank = can_add ? 1 : 3;
      if (hosting[worker].contains(stage)) rank = 0;
      return std::pair(rank, hosting[worker].size());
    };
    const size_t worker = *std::min_element(
        pool.workers.begin(), pool.workers.end(),
        [&](size_t left, size_t right) { return get_rank(left) < get_rank(right); });
    if (get_rank(worker).first < 4) hosting[worker].insert(stage);
  }
}

}  // namespace

Hosting ChooseHosting(const ClusterModel& cluster, const Hosting& current, bool allows_guests) {
  const std::vector<SitePool> pools = CreatePools(cluster, current);
  const auto create_hosting = [&](std::optional<double> margin) {
    Hosting hosting(cluster.workers.size());
    for (const SitePool& pool : pools) {
      WrapStages(cluster, pool, CanAffordGuests(cluster, pool) ? margin : std::nullopt, hosting);
      CoverStages(cluster, pool, current, hosting);
    }
    return hosting;
  };
  Hosting minimal = create_hosting(std::nullopt);
  std::set<int> hosted_stages;
  for (const std::set<int>& stages : minimal) hosted_stages.insert(stages.begin(), stages.end());
  if (!allows_guests || hosted_stages.size() < cluster.stages.size()) return minimal;
  Hosting balanced = create_hosting(0);
  const double minimal_seconds = AllocateMicrobatches(cluster, minimal).step_seconds;
  const double balanced_seconds = AllocateMicrobatches(cluster, balanced).step_seconds;
  // Where sites share stages, they are each other's spares.
  size_t site_stage_count = 0;
  for (const SitePool& pool : pools) site_stage_count += pool.work.size();
  if (site_stage_count >= 2 * cluster.stages.size()) {
    return kSharedStageHostingTolerance * balanced_seconds < minimal_seconds ? balanced : minimal;
  }
  Hosting spare = create_hosting(kSpareMargin);
  if (AllocateMicrobatches(cluster, spare).step_seconds <=
      kHostingTolerance * std::min(minimal_seconds, balanced_seconds)) {
    return spare;
  }
  return kHostingTolerance * balanced_seconds < minimal_seconds ? balanced : minimal;
}

}  // namespace farpipe
