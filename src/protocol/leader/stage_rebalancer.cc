#include "protocol/leader/stage_rebalancer.h"

#include <tuple>

namespace farpipe {
namespace {

// The donor must remain this much faster than the recipient is, so that no move is undone.
constexpr float kMinSpeedRatio = 1.15F;

SiteCapacity SumSites(const Capacities& capacities) {
  SiteCapacity total;
  for (const auto& [site, capacity] : capacities) {
    total.replica_count += capacity.replica_count;
    total.microbatches_per_second += capacity.microbatches_per_second;
  }
  return total;
}

// Returns the stage with the greatest need, unless a stage has no current replica.
std::optional<Stage> FindRecipient(std::span<const Capacities> stages) {
  const auto get_need = [](const Capacities& stage) {
    const SiteCapacity total = SumSites(stage);
    return std::tuple(std::min(total.replica_count, 2), total.microbatches_per_second);
  };
  const auto neediest =
      std::min_element(stages.begin(), stages.end(),
                       [&](auto& left, auto& right) { return get_need(left) < get_need(right); });
  if (neediest == stages.end() || neediest->empty()) return std::nullopt;
  return Stage(static_cast<int>(neediest - stages.begin()));
}

// Returns the fastest stage that has a spare replica in a site of `recipient`.
std::optional<Stage> FindDonor(std::span<const Capacities> stages, Stage recipient) {
  std::optional<Stage> donor;
  float donor_speed = 0;
  for (int index = 0; index < static_cast<int>(stages.size()); ++index) {
    const SiteCapacity total = SumSites(stages[index]);
    const bool shares_site = std::any_of(
        stages[index].begin(), stages[index].end(),
        [&](const auto& entry) { return stages[recipient.value()].contains(entry.first); });
    if (Stage(index) != recipient && total.replica_count > 2 && shares_site &&
        total.microbatches_per_second > donor_speed) {
      donor = Stage(index);
      donor_speed = total.microbatches_per_second;
    }
  }
  return donor;
}

}  // namespace

const ReplicaView* StageRebalancer::FindSpareReplica(const StageView& view,
                                                     std::span<const Capacities> stages,
                                                     Stage recipient) const {
  const Capacities& needy = stages[recipient.value()];
  const SiteCapacity needy_total = SumSites(needy);
  const float own_speed = SumSites(stages[context_.options.stage.value()]).microbatches_per_second;
  const bool lacks_spare = needy_total.replica_count == 1;
  const float min_speed = needy_total.microbatches_per_second * kMinSpeedRatio;
  const ReplicaView* slowest = nullptr;
  for (const ReplicaView& replica : view.replicas) {
    const Presence& presence = *replica.presence;
    if (presence.name == context_.GetName() || !needy.contains(presence.site) ||
        (recipient == Stage(0) && !presence.has_data) ||
        !view.IsCurrent(replica, view.front_step + 1)) {
      continue;
    }
    if (presence.name == leaver_ && is_draining_) return &replica;
    if (slowest == nullptr || replica.costs.GetTotal() > slowest->costs.GetTotal())
      slowest = &replica;
  }
  if (slowest == nullptr) return nullptr;
  return lacks_spare || own_speed - slowest->GetMicrobatchesPerSecond() >= min_speed ? slowest
                                                                                     : nullptr;
}

void StageRebalancer::Update(const StageView& view, std::span<const Capacities> stages) {
  const Duration delay = milliseconds(context_.options.settings.rebalance_delay_ms);
  std::optional<Stage> recipient = delay > Duration() ? FindRecipient(stages) : std::nullopt;
  const ReplicaView* spare = nullptr;
  if (recipient && FindDonor(stages, *recipient) == context_.options.stage) {
    spare = FindSpareReplica(view, stages, *recipient);
  }
  const bool has_left = is_draining_ && view.FindReplica(leaver_) == nullptr;
  if (spare == nullptr || has_left) recipient.reset();
  if (std::exchange(recipient_, recipient) != recipient) imbalance_start_time_ = context_.now;
  is_draining_ = recipient && context_.now >= imbalance_start_time_ + delay;
  leaver_ = recipient ? spare->GetName() : "";
}

std::optional<Stage> StageRebalancer::FindMove(const WorkerName& worker,
                                               const std::map<Step, StepPlan>& plans) const {
  if (!is_draining_ || worker != leaver_) return std::nullopt;
  const auto has_work = [&](const auto& entry) { return entry.second.HasWork(worker); };
  return std::none_of(plans.begin(), plans.end(), has_work) ? recipient_ : std::nullopt;
}

}  // namespace farpipe
