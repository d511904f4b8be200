#include "protocol/scheduling/stage_donor.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr int kSpareReplicaDivisor = 4;

// Whether the stage's commits would no longer reach two sites without `replica` and `leavers`.
bool IsNeededForSecondSite(const ReplicaView& replica,
                           const std::vector<const ReplicaView*>& replicas,
                           const StageMoves& leavers) {
  const std::string* remaining_site = nullptr;
  for (const ReplicaView* other : replicas) {
    if (other == &replica || leavers.contains(other->GetName())) continue;
    const std::string& site = other->presence->site;
    if (site == replica.presence->site || (remaining_site != nullptr && site != *remaining_site)) {
      return false;
    }
    remaining_site = &site;
  }
  return true;
}

}  // namespace

// Workers with the data are counted separately, because only they can serve stage 0.
std::vector<SpareReplica> SelectSpareReplicas(std::vector<const ReplicaView*> replicas,
                                              const WorkerName& leader) {
  std::erase_if(replicas, [&leader, all_replicas = replicas](const ReplicaView* replica) {
    return replica->GetName() == leader || IsNeededForSecondSite(*replica, all_replicas, {});
  });
  std::stable_sort(replicas.begin(), replicas.end(), [](const auto* left, const auto* right) {
    return left->costs.GetTotal() > right->costs.GetTotal();
  });
  const auto get_group = [](const ReplicaView* replica) {
    return std::pair<std::string_view, bool>(replica->presence->site, replica->presence->has_data);
  };
  std::map<std::pair<std::string_view, bool>, int> uncovered_counts;
  for (const ReplicaView* replica : replicas) ++uncovered_counts[get_group(replica)];
  std::vector<SpareReplica> spare_replicas;
  for (const ReplicaView* replica : replicas) {
    int& uncovered_count = uncovered_counts[get_group(replica)];
    if (uncovered_count <= 0) continue;
    uncovered_count -= kSpareReplicaDivisor;
    spare_replicas.push_back({replica->GetName(), replica->GetMicrobatchesPerSecond()});
  }
  return spare_replicas;
}

void StageDonor::Update(const StageView& view, const StageMoves& moves) {
  std::vector<const ReplicaView*> replicas;
  for (const ReplicaView& replica : view.replicas) {
    if (view.IsCurrent(replica, view.front_step + 1)) replicas.push_back(&replica);
  }
  leavers_.clear();
  for (const ReplicaView* replica : replicas) {
    const Stage* recipient = FindOrNull(moves, replica->GetName());
    if (recipient != nullptr && *recipient != context_.options.stage &&
        replicas.size() - leavers_.size() > kMinDonorReplicaCount &&
        !IsNeededForSecondSite(*replica, replicas, leavers_)) {
      leavers_[replica->GetName()] = *recipient;
    }
  }
  // Speeds are sampled once per step, so that their noise causes no traffic.
  const std::pair version(view.front_step, replicas.size());
  if (std::exchange(selection_version_, version) != version) {
    spare_replicas_ = SelectSpareReplicas(std::move(replicas), context_.GetName());
  }
}

std::optional<Stage> StageDonor::FindMove(const WorkerName& worker,
                                          const std::map<Step, StepPlan>& plans) const {
  const Stage* recipient = FindOrNull(leavers_, worker);
  const auto has_work = [&](const auto& entry) { return entry.second.HasWork(worker); };
  if (recipient == nullptr || std::any_of(plans.begin(), plans.end(), has_work))
    return std::nullopt;
  return *recipient;
}

}  // namespace farpipe
