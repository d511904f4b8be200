#include "protocol/scheduling/shared_stages.h"

#include <algorithm>
#include <tuple>

#include "protocol/context.h"

namespace farpipe {
namespace {

// How long a worker cannot compute in a step, in microbatch times: for each stage before its own at
// the cluster's mean speed, and for its own last microbatch at its own speed.
constexpr double kIdleMicrobatchesPerStage = 0.55;
constexpr double kOwnIdleMicrobatches = 1.7;
// The difference between two sites' times, as a part of the longer one, from which a guest is added
// and at which it stays.
constexpr double kMinAddedImbalance = 0.12;
constexpr double kMinKeptImbalance = 0.04;
// An exchange may take this part of the busier site's time; the drain hides about that much.
constexpr double kMaxExchangePart = 0.08;
// A longer one may take this part of what the sharing saves.
constexpr double kMaxExchangeGainPart = 1.0 / 3;
constexpr double kKeptExchangeFactor = 1.25;
// A site that is this close to the busiest one delays the step too.
constexpr double kBottleneckTolerance = 0.9;
// A standby has the state already, so it is the guest unless another is this much better.
constexpr double kStandbyPreference = 1.3;

// Consecutive stages whose workers share their work.
struct Pool {
  int first_stage = 0;
  int last_stage = 0;
  double work = 0;
  double speed = 0;
  double GetSeconds() const { return work / speed; }
};

// The pool of each stage's home workers.
std::vector<Pool> ListStagePools(const ClusterModel& cluster) {
  std::vector<Pool> pools;
  pools.reserve(cluster.stages.size());
  for (int stage = 0; stage < std::ssize(cluster.stages); ++stage) {
    pools.push_back(
        {stage, stage, cluster.microbatch_count * cluster.stages[stage].microbatch_work});
  }
  for (const WorkerModel& worker : cluster.workers) {
    const StageWork& stage = cluster.stages[*worker.home_stage];
    Pool& pool = pools[*worker.home_stage];
    pool.work += stage.update_work + cluster.audits_per_step * stage.microbatch_work;
    pool.speed += worker.speed;
  }
  return pools;
}

// Merges the pool at `index` with the next one.
void MergePools(size_t index, std::vector<Pool>& pools) {
  const auto next = pools.begin() + static_cast<ptrdiff_t>(index) + 1;
  pools[index].last_stage = next->last_stage;
  pools[index].work += next->work;
  pools[index].speed += next->speed;
  pools.erase(next);
}

}  // namespace

bool HasConsecutiveSites(const ClusterModel& cluster) {
  const std::vector<std::set<std::string>> sites = ListHomeSites(cluster);
  size_t range_count = 0;
  for (size_t stage = 0; stage < sites.size(); ++stage) {
    if (sites[stage].size() != 1) return false;
    if (stage == 0 || sites[stage] != sites[stage - 1]) ++range_count;
  }
  return range_count == ListSites(cluster).size() &&
         std::ranges::all_of(cluster.workers,
                             [](const auto& worker) { return worker.home_stage.has_value(); });
}

void ChargeFillAndDrain(ClusterModel& cluster) {
  if (cluster.has_overlapping_steps) return;
  Pool total;
  for (const Pool& pool : ListStagePools(cluster)) {
    total.work += pool.work;
    total.speed += pool.speed;
  }
  const double microbatch_seconds =
      total.GetSeconds() * static_cast<double>(cluster.workers.size()) /
      static_cast<double>(cluster.stages.size()) / cluster.microbatch_count;
  for (WorkerModel& worker : cluster.workers) {
    const double idle_seconds =
        kIdleMicrobatchesPerStage * *worker.home_stage * microbatch_seconds +
        kOwnIdleMicrobatches * cluster.stages[*worker.home_stage].microbatch_work / worker.speed;
    worker.speed /= 1 + idle_seconds / total.GetSeconds();
  }
}

// The pair of neighbouring pools with the greatest imbalance is merged, while there is one.
SharedStages ChooseSharedStages(const ClusterModel& cluster, const SharedStages& present,
                                const ExchangeEstimator& estimate_exchange) {
  const std::vector<std::set<std::string>> sites = ListHomeSites(cluster);
  std::vector<Pool> pools = ListStagePools(cluster);
  for (size_t stage = sites.size() - 1; stage > 0; --stage) {
    if (sites[stage] == sites[stage - 1]) MergePools(stage - 1, pools);
  }
  SharedStages shared;
  while (true) {
    const double max_seconds = std::ranges::max(pools, {}, &Pool::GetSeconds).GetSeconds();
    // Whether it is present, the imbalance, the index of the first pool, the stage and its helper.
    std::optional<std::tuple<bool, double, size_t, int, std::string>> best;
    for (size_t index = 0; index + 1 < pools.size(); ++index) {
      const double first_seconds = pools[index].GetSeconds();
      const double second_seconds = pools[index + 1].GetSeconds();
      const double seconds = std::max(first_seconds, second_seconds);
      const double imbalance = std::abs(first_seconds - second_seconds) / seconds;
      int stage = pools[index].last_stage;
      int neighbor = stage + 1;
      if (second_seconds > first_seconds) std::swap(stage, neighbor);
      const std::string& site = *sites[neighbor].begin();
      const std::string* present_site = FindOrNull(present, stage);
      const bool is_present = present_site != nullptr && *present_site == site;
      const std::optional<double> exchange_seconds =
          estimate_exchange(stage, *sites[stage].begin(), site);
      const double gain_seconds = seconds - (pools[index].work + pools[index + 1].work) /
                                                (pools[index].speed + pools[index + 1].speed);
      const double max_exchange_seconds =
          std::max(kMaxExchangePart * seconds, kMaxExchangeGainPart * gain_seconds) *
          (is_present ? kKeptExchangeFactor : 1);
      // The next step waits for stage 0's exchange at once.
      if (stage == 0 || shared.contains(stage) || !exchange_seconds ||
          *exchange_seconds > max_exchange_seconds ||
          imbalance < (is_present ? kMinKeptImbalance : kMinAddedImbalance) ||
          (!is_present && seconds < kBottleneckTolerance * max_seconds)) {
        continue;
      }
      best = std::max(best, std::optional(std::tuple(is_present, imbalance, index, stage, site)));
    }
    if (!best) return shared;
    const auto& [is_present, imbalance, index, stage, site] = *best;
    shared[stage] = site;
    MergePools(index, pools);
  }
}

bool IsBusiestStageOfSite(const ClusterModel& cluster, int stage) {
  const std::vector<std::set<std::string>> sites = ListHomeSites(cluster);
  const std::vector<Pool> pools = ListStagePools(cluster);
  return std::ranges::none_of(pools, [&](const Pool& pool) {
    return sites[pool.first_stage] == sites[stage] && pool.GetSeconds() > pools[stage].GetSeconds();
  });
}

// It is a fast worker of the stage that has the most time to spare.
std::optional<size_t> FindRemoteGuest(const ClusterModel& cluster, const Hosting& hosting,
                                      const Hosting& standbys, int stage, const std::string& site) {
  const std::vector<Pool> pools = ListStagePools(cluster);
  const auto get_rank = [&](size_t worker) {
    const WorkerModel& model = cluster.workers[worker];
    const double speed = model.speed * (standbys[worker].contains(stage) ? kStandbyPreference : 1);
    return std::pair(hosting[worker].size(), pools[*model.home_stage].GetSeconds() / speed);
  };
  std::optional<size_t> best;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    const WorkerModel& model = cluster.workers[worker];
    if (model.site != site || std::ssize(hosting[worker]) >= model.max_stage_count) {
      continue;
    }
    if (!best || get_rank(worker) < get_rank(*best)) best = worker;
  }
  return best;
}

}  // namespace farpipe
