#include "planner/microbatch_owners.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "protocol/leader/site_lanes.h"

namespace farpipe {

TaskCosts ComputeTaskCosts(const StageCost& cost, const WorkerConfig& worker) {
  const auto convert_seconds = [&](double seconds) {
    return std::max<int64_t>(std::llround(seconds * 1e6 / (worker.speed * worker.threads)), 1);
  };
  return {convert_seconds(cost.forward_seconds), convert_seconds(cost.backward_seconds),
          convert_seconds(cost.weight_gradient_seconds)};
}

std::vector<Owners> AssignAllStages(const std::vector<WorkerConfig>& workers,
                                    const std::vector<StageProfile>& profiles, int microbatch_count,
                                    const StartDelays& delays) {
  std::deque<Presence> presences;
  std::vector<std::vector<const Presence*>> replicas(profiles.size());
  std::vector<std::vector<ReplicaLoad>> loads(profiles.size());
  std::vector<Capacities> capacities(profiles.size());
  for (const WorkerConfig& worker : workers) {
    const TaskCosts costs = ComputeTaskCosts(profiles[worker.stage].tasks, worker);
    presences.emplace_back().site = worker.site;
    replicas[worker.stage].push_back(&presences.back());
    const Duration* delay = FindOrNull(delays, worker.name);
    loads[worker.stage].push_back({costs, delay != nullptr ? delay->count() : 0});
    SiteCapacity& capacity = capacities[worker.stage][worker.site];
    ++capacity.replica_count;
    capacity.microbatches_per_second += 1e6F / static_cast<float>(costs.GetTotal());
  }
  const SiteShares shares = ChooseSiteShares(capacities, microbatch_count, {});
  std::vector<Owners> owners(profiles.size(), Owners(microbatch_count, kNoOwner));
  for (size_t stage = 0; stage < profiles.size(); ++stage) {
    for (const Lane& lane : SplitIntoLanes(replicas[stage], shares, microbatch_count)) {
      AssignOrphans(loads[stage], lane, owners[stage]);
    }
  }
  return owners;
}

}  // namespace farpipe
