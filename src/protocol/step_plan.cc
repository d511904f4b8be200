#include "protocol/step_plan.h"

#include "base/random.h"

namespace farpipe {
namespace {

constexpr TaskCosts kDefaultCosts{1000, 1000, 1000};
// Bounds the estimates, whatever a report says.
constexpr int64_t kMaxTaskUs = int64_t{1} << 36;
constexpr Duration kMinTreeWait = seconds(2);
constexpr Duration kMaxTreeWait = seconds(120);

TaskCosts ClampCosts(const TaskCosts& costs) {
  const auto clamp = [](int64_t value) { return std::clamp<int64_t>(value, 1, kMaxTaskUs); };
  return {clamp(costs.forward_us), clamp(costs.backward_us), clamp(costs.weight_gradient_us)};
}

std::optional<TaskCosts> FindMeasuredCosts(const ReplicaView& replica) {
  if (replica.progress == nullptr || replica.progress->costs == TaskCosts()) return std::nullopt;
  return ClampCosts(replica.progress->costs);
}

}  // namespace

StepPlan::StepPlan(const Context& context, Step step)
    : context_(context),
      step_(step),
      owners_(context.GetTraining().microbatches, kNoOwner),
      version_(RandomStream{context.options.incarnation}.GetBits(context.now.count())) {}

bool StepPlan::UpdateMembers(const StageView& view) {
  std::map<Identity, int> previous_indices;
  for (const Identity& identity : identities_) {
    previous_indices.emplace(identity, static_cast<int>(previous_indices.size()));
  }
  std::vector<Identity> identities;
  std::vector<int> new_indices(identities_.size(), kNoOwner);
  const auto collect = [&](bool admits) {
    members_.clear();
    for (const ReplicaView& replica : view.replicas) {
      Identity identity(replica.GetName(), replica.presence->incarnation);
      const int* previous_index = FindOrNull(previous_indices, identity);
      if (!view.IsCurrent(replica, step_) || (previous_index == nullptr && !admits)) continue;
      if (previous_index != nullptr)
        new_indices[*previous_index] = static_cast<int>(members_.size());
      members_.push_back(&replica);
      identities.push_back(std::move(identity));
    }
  };
  collect(!view.IsFinished(step_));
  if (members_.empty()) collect(true);
  for (int& owner : owners_) {
    if (owner != kNoOwner) owner = new_indices[owner];
  }
  return std::exchange(identities_, identities) != identities;
}

std::vector<ReplicaLoad> StepPlan::EstimateLoads(const StageView& view) const {
  // A replica that has not been measured is taken to be as fast as the median.
  std::vector<TaskCosts> measured;
  for (const ReplicaView* member : members_) {
    if (const auto costs = FindMeasuredCosts(*member)) measured.push_back(*costs);
  }
  std::sort(measured.begin(), measured.end(), [](const TaskCosts& left, const TaskCosts& right) {
    return left.GetTotal() < right.GetTotal();
  });
  const TaskCosts default_costs = measured.empty() ? kDefaultCosts : measured[measured.size() / 2];
  const Step oldest_parent = step_ - 1 - context_.GetTraining().update_delay;

  std::vector<ReplicaLoad> loads;
  for (const ReplicaView* member : members_) {
    ReplicaLoad load{FindMeasuredCosts(*member).value_or(default_costs), 0,
                     member->FindProgress(step_)};
    // The longer a replica has been late for the step, the longer it is expected to remain so.
    if (open_time_ && member->GetUsableStep(view.base_step) < oldest_parent) {
      load.delay_us = (context_.now - *open_time_).count();
    }
    loads.push_back(load);
  }
  return loads;
}

// A microbatch belongs to whoever has summed it, so that it need not be subtracted.
void StepPlan::AdoptReportedWork(const std::vector<ReplicaLoad>& loads) {
  const auto is_valid = [&](Microbatch microbatch) {
    return static_cast<size_t>(microbatch.value()) < owners_.size();
  };
  for (int member = 0; member < static_cast<int>(loads.size()); ++member) {
    const StepProgress* progress = loads[member].progress;
    if (progress == nullptr) continue;
    for (const Microbatch microbatch : progress->assigned.ListMembers()) {
      if (is_valid(microbatch) && owners_[microbatch.value()] == kNoOwner) {
        owners_[microbatch.value()] = member;
      }
    }
    for (const Microbatch microbatch : progress->summed.ListMembers()) {
      if (!is_valid(microbatch)) continue;
      int& owner = owners_[microbatch.value()];
      const StepProgress* owner_progress = owner != kNoOwner ? loads[owner].progress : nullptr;
      if (owner_progress == nullptr || !owner_progress->summed.Contains(microbatch)) {
        owner = member;
      } else if (owner != member) {
        duplicates_[member].Insert(microbatch);
      }
    }
  }
}

void StepPlan::Balance(const StageView& view, const std::vector<ReplicaLoad>& loads,
                       bool members_changed) {
  const bool has_started = std::any_of(loads.begin(), loads.end(), [](const ReplicaLoad& load) {
    return load.progress != nullptr &&
           !(load.progress->forward_started.empty() && load.progress->summed.empty());
  });
  if (!has_started && (members_changed || !open_time_)) {
    const Owners dealt = DealMicrobatches(loads, static_cast<int>(owners_.size()));
    if (ContainsValue(owners_, kNoOwner) || members_changed ||
        IsSignificantGain(EstimateFinishUs(loads, owners_), EstimateFinishUs(loads, dealt))) {
      owners_ = dealt;
    }
    return;
  }
  AdoptReportedWork(loads);
  AssignOrphans(loads, owners_);
  if (context_.options.settings.routing == "dynamic" && step_ > view.base_step) {
    RebalanceOwners(loads, owners_);
  }
}

void StepPlan::Update(const StageView& view) {
  const Owners previous_owners = owners_;
  const bool members_changed = UpdateMembers(view);
  duplicates_.assign(members_.size(), {});
  if (!members_.empty()) {
    if (!open_time_ && view.front_step >= step_ - 1 - context_.GetTraining().update_delay) {
      open_time_ = context_.now;
    }
    const std::vector<ReplicaLoad> loads = EstimateLoads(view);
    if (!view.IsFinished(step_)) {
      Balance(view, loads, members_changed);
    } else if (ContainsValue(owners_, kNoOwner)) {
      AdoptReportedWork(loads);
      AssignOrphans(loads, owners_);
    }
  }
  if (members_changed || owners_ != previous_owners) ++version_;
  if (!view.IsFinished(step_)) {
    tree_deadline_.reset();
  } else if (!tree_deadline_) {
    // The time until the first total includes a transfer of sums, so it scales with the links.
    const Duration step_duration = context_.now - open_time_.value_or(context_.now);
    tree_deadline_ = context_.now + std::clamp(step_duration, kMinTreeWait, kMaxTreeWait);
  }
}

bool StepPlan::UsesTree(const StageView& view) const {
  return !tree_deadline_ || (HasOwnTotal(view) && context_.now < *tree_deadline_);
}

bool StepPlan::HasOwnTotal(const StageView& view) const {
  const auto* holders = FindOrNull(view.totals, step_);
  return holders != nullptr &&
         std::any_of(holders->begin(), holders->end(), [&](const ReplicaView* holder) {
           return holder->holdings->totals.at(step_) == version_;
         });
}

Placement StepPlan::CreatePlacement() const {
  Placement placement;
  if (members_.empty()) return placement;
  for (const Identity& identity : identities_) placement.members.push_back(identity.first);
  placement.owners.assign(owners_.begin(), owners_.end());
  return placement;
}

}  // namespace farpipe
