#include "protocol/scheduling/step_plan.h"

#include "base/random.h"
#include "protocol/scheduling/lane_moves.h"
#include "protocol/scheduling/reduction_tree.h"
#include "protocol/scheduling/site_lanes.h"

namespace farpipe {
namespace {

constexpr Duration kMinTreeWait = seconds(2);
constexpr Duration kMaxTreeWait = seconds(120);
// A large stage assigns a started step again when it has grown by this part.
constexpr size_t kGrowthDivisor = 4;
// A site computes alone only while it has the members for a majority in an audit, and one member
// for this many microbatches.
constexpr size_t kMinAuditMemberCount = 3;
constexpr size_t kMaxMicrobatchesPerSiteMember = 8;

}  // namespace

StepPlan::StepPlan(const Context& context, Step step, SiteShares shares)
    : context_(context),
      step_(step),
      owners_(context.GetTraining().microbatches, kNoOwner),
      forward_senders_(owners_),
      backward_senders_(owners_),
      version_(RandomStream{context.options.incarnation}.GetBits(context.now.count())),
      lanes_{std::move(shares)} {}

const std::string* StepPlan::FindComputingSite(const StageView& view) const {
  if (lanes_.shares.size() != 1) return nullptr;
  const std::string& site = lanes_.shares.begin()->first;
  const size_t replica_count =
      std::count_if(view.replicas.begin(), view.replicas.end(), [&](const ReplicaView& replica) {
        return replica.presence->site == site && view.IsCurrent(replica, step_);
      });
  const size_t min_replica_count =
      std::max(kMinAuditMemberCount, owners_.size() / kMaxMicrobatchesPerSiteMember);
  return replica_count >= min_replica_count ? &site : nullptr;
}

bool StepPlan::UpdateMembers(const StageView& view) {
  std::map<Identity, int> previous_indices;
  for (const Identity& identity : identities_) {
    previous_indices.emplace(identity, static_cast<int>(previous_indices.size()));
  }
  std::vector<Identity> identities;
  std::vector<int> new_indices(identities_.size(), kNoOwner);
  const std::string* computing_site = FindComputingSite(view);
  // Work that a replica of another site has taken under earlier shares remains, and is audited.
  const auto is_remote_standby = [&](const ReplicaView& replica, const int* previous_index) {
    if (computing_site == nullptr || replica.presence->site == *computing_site) return false;
    const StepProgress* progress = replica.FindProgress(step_);
    return (progress == nullptr || progress->results.empty()) &&
           (previous_index == nullptr || !ContainsValue(owners_, *previous_index));
  };
  const auto collect = [&](bool admits) {
    members_.clear();
    for (const ReplicaView& replica : view.replicas) {
      Identity identity(replica.GetName(), replica.presence->incarnation);
      const int* previous_index = FindOrNull(previous_indices, identity);
      if (!view.IsCurrent(replica, step_) || (previous_index == nullptr && !admits)) continue;
      if (is_remote_standby(replica, previous_index)) continue;
      if (previous_index != nullptr)
        new_indices[*previous_index] = static_cast<int>(members_.size());
      members_.push_back(&replica);
      identities.push_back(std::move(identity));
    }
  };
  // A finished step still admits a second member, as its auditor.
  collect(!view.IsFinished(step_) || identities_.size() < 2);
  if (members_.empty()) collect(true);
  for (Owners* indices : {&owners_, &forward_senders_, &backward_senders_}) {
    for (int& index : *indices) {
      if (index != kNoOwner) index = new_indices[index];
    }
  }
  return std::exchange(identities_, identities) != identities;
}

void StepPlan::UpdateSenders(MicrobatchSet StepProgress::*messages, Owners& senders) const {
  for (size_t index = 0; index < senders.size(); ++index) {
    int& sender = senders[index];
    if (sender == owners_[index]) continue;
    const StepProgress* progress =
        sender != kNoOwner ? members_[sender]->FindProgress(step_) : nullptr;
    if (progress == nullptr ||
        !(progress->*messages).Contains(Microbatch(static_cast<int>(index))) ||
        (!lanes_.shares.empty() &&
         members_[sender]->presence->site != members_[owners_[index]]->presence->site)) {
      sender = owners_[index];
    }
  }
}

std::vector<ReplicaLoad> StepPlan::EstimateLoads(const StageView& view) const {
  const Step oldest_parent = step_ - 1 - context_.GetTraining().update_delay;

  std::vector<ReplicaLoad> loads;
  for (const ReplicaView* member : members_) {
    ReplicaLoad load{member->costs, 0, member->FindProgress(step_)};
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

std::vector<Lane> StepPlan::CreateLanes(const StageMoves& leavers, LaneUse use) const {
  const auto is_leaving = [&](const auto* member) { return leavers.contains(member->GetName()); };
  const bool has_staying_member = !std::all_of(members_.begin(), members_.end(), is_leaving);
  std::vector<const Presence*> candidates;
  for (const ReplicaView* member : members_) {
    candidates.push_back(has_staying_member && is_leaving(member) ? nullptr : member->presence);
  }
  if (use == LaneUse::kRebalancing) return GroupForRebalancing(candidates, lanes_.shares);
  return SplitIntoLanes(candidates, lanes_.shares, static_cast<int>(owners_.size()));
}

void StepPlan::AssignLanes(const std::vector<ReplicaLoad>& loads, const StageMoves& leavers,
                           Owners& owners) const {
  if (!ContainsValue(owners, kNoOwner)) return;
  for (const Lane& lane : CreateLanes(leavers, LaneUse::kAssignment))
    AssignOrphans(loads, lane, owners);
}

// While a cluster starts, the first replicas take the whole step. Moving its microbatches one at a
// time would leave every replica with neighbours all over the other stages and sites.
bool StepPlan::HasOutgrownAssignment() const {
  return members_.size() > context_.options.thresholds.max_small_stage_replicas &&
         members_.size() > assignment_member_count_ + assignment_member_count_ / kGrowthDivisor;
}

void StepPlan::ReleaseUnstartedWork(const std::vector<ReplicaLoad>& loads) {
  assignment_member_count_ = members_.size();
  for (size_t index = 0; index < owners_.size(); ++index) {
    const Microbatch microbatch(static_cast<int>(index));
    const StepProgress* progress =
        owners_[index] != kNoOwner ? loads[owners_[index]].progress : nullptr;
    if (progress == nullptr || !(progress->forward_started.Contains(microbatch) ||
                                 progress->summed.Contains(microbatch))) {
      owners_[index] = kNoOwner;
    }
  }
}

void StepPlan::MoveBetweenLanes(const std::vector<ReplicaLoad>& loads,
                                std::span<const Lane> sites) {
  std::vector<const std::string*> member_sites;
  member_sites.reserve(members_.size());
  for (const ReplicaView* member : members_) member_sites.push_back(&member->presence->site);
  const LanePlan plan{member_sites, loads, owners_};
  ExtendLaneMoves(plan, site_speeds_, context_.GetStageCount(), lanes_.moves);
  ApplyLaneMoves(plan, sites, lanes_.moves);
}

// Until the step starts, the microbatches are assigned anew when the conditions change, and once
// more with the latest speeds just before it does.
void StepPlan::Balance(const StageView& view, const std::vector<ReplicaLoad>& loads,
                       const StageMoves& leavers, bool must_reassign) {
  const bool has_started = std::any_of(loads.begin(), loads.end(), [](const ReplicaLoad& load) {
    return load.progress != nullptr &&
           !(load.progress->forward_started.empty() && load.progress->summed.empty());
  });
  const bool was_imminent = is_imminent_;
  is_imminent_ = open_time_ || view.IsFinished(step_ - 1 - context_.GetTraining().update_delay);
  if (!was_imminent && (must_reassign || is_imminent_)) slow_members_ = FindSlowMembers(members_);
  if (!has_started && (must_reassign || is_imminent_ != was_imminent)) {
    Owners candidate(owners_.size(), kNoOwner);
    AssignLanes(loads, leavers, candidate);
    if (must_reassign ||
        IsSignificantGain(EstimateFinishUs(loads, owners_), EstimateFinishUs(loads, candidate))) {
      owners_ = candidate;
    }
    assignment_member_count_ = members_.size();
    return;
  }
  AdoptReportedWork(loads);
  if (HasOutgrownAssignment()) ReleaseUnstartedWork(loads);
  AssignLanes(loads, leavers, owners_);
  if (context_.options.settings.routing == "dynamic" && has_started && step_ > view.base_step) {
    const std::vector<Lane> groups = CreateLanes(leavers, LaneUse::kRebalancing);
    if (lanes_.shares.size() > 1) MoveBetweenLanes(loads, groups);
    for (const Lane& group : groups) RebalanceOwners(loads, group.replicas, owners_);
  }
}

void StepPlan::Update(const StageView& view, const SiteLanes& lanes, const Capacities& site_speeds,
                      const StageMoves& leavers) {
  const Owners previous_owners = owners_;
  const bool shares_changed = std::exchange(lanes_, lanes).shares != lanes.shares;
  const bool members_changed = UpdateMembers(view);
  if (shares_changed) assignment_member_count_ = 0;
  site_speeds_ = site_speeds;
  duplicates_.assign(members_.size(), {});
  if (!members_.empty()) {
    if (!open_time_ && view.front_step >= step_ - 1 - context_.GetTraining().update_delay) {
      open_time_ = context_.now;
    }
    const std::vector<ReplicaLoad> loads = EstimateLoads(view);
    if (!view.IsFinished(step_)) {
      Balance(view, loads, leavers, members_changed || shares_changed);
    } else if (ContainsValue(owners_, kNoOwner)) {
      AdoptReportedWork(loads);
      AssignLanes(loads, leavers, owners_);
    }
  }
  UpdateSenders(&StepProgress::outputs, forward_senders_);
  UpdateSenders(&StepProgress::input_gradients, backward_senders_);
  if (members_changed || owners_ != previous_owners) ++version_;
  if (members_changed) member_version_ = ~version_;
  if (!view.IsFinished(step_)) {
    tree_deadline_.reset();
  } else if (!tree_deadline_) {
    // The time until the first total includes a transfer of sums, so it scales with the links.
    // A new leader has seen only a part of it, and a transfer that the deadline cancels is lost.
    const Duration step_duration = context_.now - open_time_.value_or(context_.now);
    tree_deadline_ = context_.now + std::clamp(2 * step_duration, kMinTreeWait, kMaxTreeWait);
  }
}

bool StepPlan::UsesTree(const StageView& view) const {
  return !tree_deadline_ || (HasOwnTotal(view) && context_.now < *tree_deadline_);
}

bool StepPlan::HasWork(const WorkerName& worker) const {
  return std::any_of(owners_.begin(), owners_.end(), [&](int owner) {
    return owner != kNoOwner && identities_[owner].first == worker;
  });
}

bool StepPlan::HasOwnTotal(const StageView& view) const {
  const auto* holders = FindOrNull(view.totals, step_);
  return holders != nullptr &&
         std::any_of(holders->begin(), holders->end(), [&](const ReplicaView* holder) {
           const uint64_t version = holder->inventory->totals.at(step_);
           return version == version_ || version == member_version_;
         });
}

Placement StepPlan::CreatePlacement(bool is_forward) const {
  Placement placement;
  if (members_.empty()) return placement;
  // The neighbours get the codec and the feedback from a site's first member. A slow one is a leaf
  // of the reduction tree, and so the last to have them.
  std::vector<int> positions(identities_.size());
  for (const bool is_slow : {false, true}) {
    for (size_t member = 0; member < identities_.size(); ++member) {
      const WorkerName& name = identities_[member].first;
      if (slow_members_.contains(name) != is_slow) continue;
      positions[member] = static_cast<int>(placement.members.size());
      placement.members.push_back(name);
    }
  }
  for (const int sender : is_forward ? forward_senders_ : backward_senders_) {
    placement.owners.push_back(positions.at(sender));
  }
  return placement;
}

}  // namespace farpipe
