#include "planner/cluster_view.h"

#include <algorithm>
#include <cmath>

#include "protocol/scheduling/copy_planner.h"
#include "protocol/scheduling/site_lanes.h"
#include "protocol/scheduling/stage_donor.h"
#include "protocol/scheduling/stage_rebalancer.h"

namespace farpipe {
namespace {

TaskCosts ComputeTaskCosts(const StageCost& cost, const WorkerConfig& worker) {
  const auto convert_seconds = [&](double seconds) {
    return std::max<int64_t>(std::llround(seconds * 1e6 / (worker.speed * worker.threads)), 1);
  };
  return {convert_seconds(cost.forward_seconds), convert_seconds(cost.backward_seconds),
          convert_seconds(cost.weight_gradient_seconds)};
}

}  // namespace

ClusterView::ClusterView(const Config& config, const std::vector<StageProfile>& profiles)
    : microbatch_count_(config.definition.training.microbatches),
      workers_(profiles.size()),
      replicas_(profiles.size()),
      replica_presences_(profiles.size()),
      capacities_(profiles.size()) {
  std::vector<WorkerConfig> workers = config.cluster.workers;
  std::sort(workers.begin(), workers.end(), [](const auto& left, const auto& right) {
    return std::tie(left.site, left.name) < std::tie(right.site, right.name);
  });
  for (const WorkerConfig& worker : workers) {
    presences_.push_back({.name = worker.name,
                          .stage = Stage(worker.stage),
                          .site = worker.site,
                          .ready = true,
                          .has_data = true});
    views_.push_back({.presence = &presences_.back(),
                      .costs = ComputeTaskCosts(profiles[worker.stage].tasks, worker)});
    workers_[worker.stage].push_back(worker);
    replicas_[worker.stage].push_back(&views_.back());
    replica_presences_[worker.stage].push_back(&presences_.back());
    SiteCapacity& capacity = capacities_[worker.stage][worker.site];
    ++capacity.replica_count;
    capacity.microbatches_per_second += views_.back().GetMicrobatchesPerSecond();
  }
}

SiteShares ClusterView::ChooseShares(Duration exchange_duration) const {
  return ChooseSiteShares(capacities_, microbatch_count_, {}, {}, exchange_duration);
}

Assignment ClusterView::AssignMicrobatches(const SiteShares& shares,
                                           const StartDelays& delays) const {
  Assignment assignment{shares};
  for (size_t stage = 0; stage < replicas_.size(); ++stage) {
    std::vector<ReplicaLoad> loads;
    for (const ReplicaView* replica : replicas_[stage]) {
      const Duration* delay = FindOrNull(delays, replica->GetName());
      loads.push_back({replica->costs, delay != nullptr ? delay->count() : 0});
    }
    Owners& owners = assignment.owners.emplace_back(microbatch_count_, kNoOwner);
    for (const Lane& lane : SplitIntoLanes(replica_presences_[stage], shares, microbatch_count_)) {
      AssignOrphans(loads, lane, owners);
    }
  }
  return assignment;
}

void ClusterView::RebalanceMicrobatches(int stage, const SiteShares& shares,
                                        std::span<const ReplicaLoad> loads, Owners& owners) const {
  for (const Lane& group : GroupForRebalancing(replica_presences_[stage], shares)) {
    RebalanceOwners(loads, group.replicas, owners);
  }
}

const Presence* ClusterView::FindCopyTarget(int stage, bool is_mirror) const {
  const auto get_rank = [&](const Presence& worker) {
    return RankCopyTarget(worker, Stage(stage), workers_[stage].front().site, is_mirror);
  };
  const Presence* best = nullptr;
  for (const Presence& worker : presences_) {
    if (worker.stage == Stage(stage)) continue;
    if (best == nullptr || get_rank(worker) < get_rank(*best)) best = &worker;
  }
  return best;
}

StageMoves ClusterView::SelectMoves(const SiteShares& shares) const {
  std::vector<MoveCandidate> candidates;
  for (const std::vector<const ReplicaView*>& replicas : replicas_) {
    for (const SpareReplica& spare : SelectSpareReplicas(replicas, replicas.front()->GetName())) {
      const ReplicaView* replica =
          *std::find_if(replicas.begin(), replicas.end(),
                        [&](const ReplicaView* other) { return other->GetName() == spare.name; });
      candidates.push_back({replica->presence, spare.microbatches_per_second});
    }
  }
  return SelectMovesInLanes(capacities_, shares, candidates, microbatch_count_, {});
}

}  // namespace farpipe
