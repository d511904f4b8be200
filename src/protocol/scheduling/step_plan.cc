#include "protocol/scheduling/step_plan.h"

#include <numeric>

#include "base/random.h"
#include "protocol/scheduling/reduction_tree.h"
#include "protocol/scheduling/start_gate.h"

namespace farpipe {
namespace {

constexpr Duration kMinTreeWait = seconds(2);
constexpr Duration kMaxTreeWait = seconds(120);
// Bounds the estimates, whatever a report says.
constexpr int64_t kMaxOtherWorkUs = int64_t{1} << 52;
// A member is overloaded if its microbatches take this many times as long as planned.
constexpr double kOverloadFactor = 1.4;
// In a large stage, a member's first tasks share its core with handshakes, and each move needs four
// more. In the first steps, it is overloaded only after this delay, and by this much time.
constexpr Duration kFirstMeasurementDelay = milliseconds(1500);
constexpr double kMinUnplannedOverloadUs = 250'000;
// A member is overdue if it is late for a step by this time, and by a usual step.
constexpr Duration kMinOverdueDuration = seconds(1);
// A share is obsolete if it is more than this many times the largest of the newest shares.
constexpr int kObsoleteShareFactor = 2;
// If a whole site is slow, the previous stage's leader notices that within this time.
constexpr Duration kUpstreamMoveDelay = milliseconds(500);

}  // namespace

StepPlan::StepPlan(const Context& context, Step step)
    : context_(context),
      step_(step),
      order_(CreateAssignmentOrder(context.GetTraining().microbatches)),
      owners_(context.GetTraining().microbatches, kNoOwner),
      forward_senders_(owners_),
      backward_senders_(owners_),
      version_(RandomStream{context.options.incarnation}.GetBits(context.now.count())) {}

bool StepPlan::UpdateMembers(const StageView& view) {
  std::map<Identity, int> previous_indices;
  for (const Identity& identity : identities_) {
    previous_indices.emplace(identity, static_cast<int>(previous_indices.size()));
  }
  std::vector<Identity> identities;
  std::vector<int> new_indices(identities_.size(), kNoOwner);
  // CatchUpPlanner supplies a site without a share, so that its lag does not disturb the plan. Work
  // that it has taken under earlier shares remains, unless the shares are urgent: the site has then
  // lost its share because its sum takes longer to cross the link than its work to be repeated.
  std::set<std::string_view> sites;
  for (const Share& share : shares_) sites.insert(share.site);
  const bool has_computing_replica =
      std::any_of(view.replicas.begin(), view.replicas.end(), [&](const ReplicaView& replica) {
        return sites.contains(replica.worker_info->site) && view.IsCurrent(replica, step_);
      });
  const auto is_remote_standby = [&](const ReplicaView& replica, const int* previous_index) {
    if (!has_computing_replica || sites.contains(replica.worker_info->site)) return false;
    if (has_urgent_shares_) return true;
    const StepProgress* progress = replica.FindProgress(step_);
    return (progress == nullptr || progress->summed.empty()) &&
           (previous_index == nullptr || !has_started_ || !ContainsValue(owners_, *previous_index));
  };
  // A withdrawing replica keeps its stage until another has its newest state. If it began each step
  // whose parent only it has, none ever would.
  const auto awaits_successor = [&](const ReplicaView& replica) {
    if (!replica.worker_info->is_lagging || !replica.IsLeaving()) return false;
    const StepProgress* progress = replica.FindProgress(step_);
    if (view.IsFinished(step_) || (progress != nullptr && !progress->summed.empty())) return false;
    bool has_successor = false;
    for (const ReplicaView& other : view.replicas) {
      if (other.IsLeaving()) continue;
      if (view.IsCurrent(other, step_)) return false;
      has_successor |= other.GetUsableStep(view.base_step) >= view.base_step;
    }
    return has_successor;
  };
  const auto collect = [&](bool admits) {
    members_.clear();
    for (const ReplicaView& replica : view.replicas) {
      Identity identity(replica.GetName(), replica.worker_info->incarnation);
      const int* previous_index = FindOrNull(previous_indices, identity);
      if (!view.IsCurrent(replica, step_) || (previous_index == nullptr && !admits)) continue;
      if (is_remote_standby(replica, previous_index) || awaits_successor(replica)) continue;
      if (previous_index != nullptr)
        new_indices[*previous_index] = static_cast<int>(members_.size());
      members_.push_back(&replica);
      identities.push_back(std::move(identity));
    }
  };
  collect(!view.IsFinished(step_));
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
        !(progress->*messages).Contains(Microbatch(static_cast<int>(index)))) {
      sender = owners_[index];
    }
  }
}

Step StepPlan::GetRequiredParent(Stage stage) const {
  const Microbatch last(context_.GetTraining().microbatches - 1);
  return step_ - 1 - context_.options.definition->GetWeightDelay(stage, last);
}

Duration StepPlan::GetLateness(const StageView& view, const ReplicaView& member) const {
  const bool is_late =
      open_time_ && member.GetUsableStep(view.base_step) < GetRequiredParent(view.stage);
  return is_late ? context_.now - *open_time_ : Duration();
}

std::vector<ReplicaLoad> StepPlan::EstimateLoads(const StageView& view) const {
  std::vector<ReplicaLoad> loads;
  for (const ReplicaView* member : members_) {
    // The longer a replica has been late for the step, the longer it is expected to remain so.
    const Duration lateness = GetLateness(view, *member);
    ReplicaLoad load{member->costs, lateness.count(), member->FindProgress(step_)};
    load.is_overdue = context_.step_duration > Duration() &&
                      lateness > std::max(context_.step_duration, kMinOverdueDuration);
    if (load.progress != nullptr) {
      load.delay_us += std::clamp<int64_t>(load.progress->other_work_us, 0, kMaxOtherWorkUs);
    }
    load.accepts_work = !member->IsLeaving();
    load.hosted_stages = member->worker_info->hosted_stages;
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

StepPlan::MembersBySite StepPlan::GroupMembersBySite() const {
  MembersBySite sites;
  for (int member = 0; member < std::ssize(members_); ++member) {
    sites[members_[member]->worker_info->site].push_back(member);
  }
  return sites;
}

bool StepPlan::UpdateShares(const StageShares* shares) {
  if (shares == nullptr || shares->shares.empty()) return false;
  max_newest_share_count_ =
      std::ranges::max_element(shares->shares, {}, &Share::microbatch_count)->microbatch_count;
  if (shares->shares == shares_) return false;
  const bool applies =
      shares->first_step == Step(0) || (step_ >= shares->first_step && !has_started_);
  if (!applies && !shares_.empty()) return false;
  shares_ = shares->shares;
  has_urgent_shares_ = shares->first_step == Step(0);
  return true;
}

void StepPlan::FollowShares(const std::vector<ReplicaLoad>& loads) {
  std::map<std::string_view, int> indices;
  for (const ReplicaView* member : members_) {
    indices.emplace(member->GetName(), static_cast<int>(indices.size()));
  }
  auto next = order_.begin();
  for (const Share& share : shares_) {
    const int* member = FindOrNull(indices, share.worker);
    for (const auto end = next + share.microbatch_count; next != end; ++next) {
      int& owner = owners_[*next];
      const StepProgress* progress = owner != kNoOwner ? loads[owner].progress : nullptr;
      const bool is_returning =
          progress != nullptr && (progress->gradients.Contains(Microbatch(*next)) ||
                                  progress->backward_started.Contains(Microbatch(*next)) ||
                                  progress->summed.Contains(Microbatch(*next)));
      if (member != nullptr && !is_returning &&
          (owner == kNoOwner || members_[owner]->worker_info->site != share.site)) {
        owner = *member;
      }
    }
  }
}

void StepPlan::AssignRemaining(const std::vector<ReplicaLoad>& loads) {
  if (!ContainsValue(owners_, kNoOwner)) return;
  const MembersBySite sites = GroupMembersBySite();
  std::map<std::string_view, std::vector<int>> unowned_by_site;
  auto next = order_.begin();
  for (const Share& share : shares_) {
    for (const auto end = next + share.microbatch_count; next != end; ++next) {
      if (owners_[*next] == kNoOwner) unowned_by_site[share.site].push_back(*next);
    }
  }
  for (const auto& [site, microbatches] : unowned_by_site) {
    if (sites.contains(site)) AssignUnowned(loads, sites.at(site), microbatches, owners_);
  }
  std::vector<int> unowned = order_;
  std::erase_if(unowned, [&](int microbatch) { return owners_[microbatch] != kNoOwner; });
  std::vector<int> all_members(members_.size());
  std::iota(all_members.begin(), all_members.end(), 0);
  AssignUnowned(loads, all_members, unowned, owners_);
}

// A site that starts late is not overloaded until it is overdue: its usual lag is the same in all
// stages.
bool StepPlan::MarkOverloaded(std::vector<ReplicaLoad>& loads) const {
  std::vector<int> owned_counts(loads.size());
  for (const int owner : owners_) ++owned_counts[owner];
  int64_t least_us = std::numeric_limits<int64_t>::max();
  for (const ReplicaLoad& load : loads) least_us = std::min(least_us, load.costs.GetTotal());
  const bool is_large_start = IsLarge() && IsStartingLongSteps(context_);
  bool has_marked = false;
  for (size_t member = 0; member < loads.size(); ++member) {
    const int64_t* found_us = FindOrNull(planned_costs_us_, members_[member]->GetName());
    const auto planned_us = static_cast<double>(found_us != nullptr ? *found_us : least_us);
    const auto cost_us = static_cast<double>(loads[member].costs.GetTotal());
    // The first host after a takeover gets the whole step, because the others lack the state.
    const int share_count = share_counts_[member] > kObsoleteShareFactor * max_newest_share_count_
                                ? max_newest_share_count_
                                : share_counts_[member];
    const bool is_noise =
        found_us == nullptr && is_large_start &&
        (context_.now < open_time_.value_or(context_.now) + kFirstMeasurementDelay ||
         owned_counts[member] * (cost_us - planned_us) < kMinUnplannedOverloadUs) &&
        owned_counts[member] <= kOverloadFactor * (share_count + 1);
    has_marked |= loads[member].is_overloaded =
        !loads[member].accepts_work || loads[member].is_overdue ||
        (!is_noise &&
         (cost_us > kOverloadFactor * planned_us ||
          owned_counts[member] * cost_us > kOverloadFactor * (share_count + 1) * planned_us));
  }
  return has_marked;
}

// A site without a share stays without work, because its sum would delay the step.
void StepPlan::MoveMicrobatches(std::vector<ReplicaLoad> loads, const Membership& membership,
                                const Placement* upstream) {
  for (size_t member = 0; member < loads.size(); ++member) {
    loads[member].accepts_work &= !members_[member]->worker_info->RespondsSlowly() ||
                                  !membership.IsDispensable(*members_[member]->worker_info);
  }
  // The reports of a large stage are batched, and too old to correct anything but an overload.
  if (!MarkOverloaded(loads) && IsLarge()) return;
  // Reports lag, so a microbatch that has just moved looks like the least advanced one. If it moved
  // on, it could be restarted again and again at the end of the step.
  for (ReplicaLoad& load : loads) load.pinned = load.is_overloaded ? nullptr : &moved_;
  std::vector<std::vector<int>> sites;
  std::map<std::string_view, int> site_indices;
  for (auto& [site, members] : GroupMembersBySite()) {
    MoveWithinSite(loads, members, /*needs_overload=*/IsLarge(), owners_);
    const auto is_local = [&, &site = site](const Share& share) { return share.site == site; };
    if (std::none_of(shares_.begin(), shares_.end(), is_local)) continue;
    site_indices[site] = static_cast<int>(sites.size());
    sites.push_back(std::move(members));
  }
  if (sites.size() < 2 || !MarkOverloaded(loads)) return;
  if (!overload_time_) overload_time_ = context_.now;
  std::vector<int> upstream_sites(owners_.size(), kNoSite);
  if (upstream != nullptr && upstream->owners.size() == owners_.size()) {
    std::vector<int> member_sites;
    for (const WorkerName& name : upstream->members) {
      const WorkerInfo* worker_info = membership.FindReachable(name);
      const int* site =
          worker_info != nullptr ? FindOrNull(site_indices, worker_info->site) : nullptr;
      member_sites.push_back(site != nullptr ? *site : kNoSite);
    }
    for (size_t index = 0; index < owners_.size(); ++index) {
      const size_t sender = upstream->owners[index];
      if (sender < member_sites.size()) upstream_sites[index] = member_sites[sender];
    }
  }
  const Owners previous_owners = owners_;
  MoveAcrossSites(loads, sites, upstream_sites, context_.now < *overload_time_ + kUpstreamMoveDelay,
                  owners_);
  // The next stage follows the sender.
  for (size_t index = 0; index < owners_.size(); ++index) {
    if (owners_[index] != previous_owners[index]) forward_senders_[index] = owners_[index];
  }
}

void StepPlan::Update(const StageView& view, const StageShares* shares,
                      const Membership& membership, const Placement* upstream) {
  const Owners previous_owners = owners_;
  const bool is_finished = view.IsFinished(step_);
  has_started_ =
      is_finished ||
      std::any_of(view.replicas.begin(), view.replicas.end(), [&](const ReplicaView& replica) {
        const StepProgress* progress = replica.FindProgress(step_);
        return progress != nullptr && !(progress->forward_started.empty() &&
                                        progress->summed.empty() && progress->inputs.empty());
      });
  const bool shares_changed = !is_finished && UpdateShares(shares);
  const bool members_changed = UpdateMembers(view);
  if (!open_time_ && !members_.empty() && view.newest_state_step >= GetRequiredParent(view.stage)) {
    open_time_ = context_.now;
  }
  const std::vector<ReplicaLoad> loads = EstimateLoads(view);
  duplicates_.assign(members_.size(), {});
  for (const ReplicaView* member : members_) {
    if (!shares_changed || member->progress == nullptr || !member->progress->costs.is_complete) {
      continue;
    }
    planned_costs_us_[member->GetName()] = member->costs.GetTotal();
  }
  if (members_changed || shares_changed) {
    std::map<std::string_view, int> counts;
    for (const Share& share : shares_) counts[share.worker] = share.microbatch_count;
    share_counts_.clear();
    for (const ReplicaView* member : members_) share_counts_.push_back(counts[member->GetName()]);
  }
  if (!members_.empty() && !has_started_ && (members_changed || shares_changed)) {
    std::fill(owners_.begin(), owners_.end(), kNoOwner);
    FollowShares(loads);
    AssignRemaining(loads);
  } else if (!members_.empty() && (!is_finished || ContainsValue(owners_, kNoOwner))) {
    AdoptReportedWork(loads);
    if (shares_changed) FollowShares(loads);
    AssignRemaining(loads);
    if (has_started_ && !is_finished && step_ > view.base_step) {
      const Owners unmoved_owners = owners_;
      MoveMicrobatches(loads, membership, upstream);
      for (int index = 0; index < std::ssize(owners_); ++index) {
        if (owners_[index] != unmoved_owners[index]) moved_.Insert(Microbatch(index));
      }
    }
  }
  if (members_changed || shares_changed || !has_started_ || HasSlowedSpare(loads)) {
    UpdateSpareAuditors(loads);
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
  const auto is_blocking_tree = [&](const ReplicaView* member) {
    return ContainsValue(member->inventory->blocked_tree_steps, step_);
  };
  if (tree_deadline_ &&
      (HasAbandonedMicrobatch() || std::ranges::any_of(members_, is_blocking_tree))) {
    tree_deadline_ = context_.now;
  }
}

// A spare also updates, and an audit that outlasts the next step would delay the one after it.
void StepPlan::UpdateSpareAuditors(const std::vector<ReplicaLoad>& loads) {
  spare_auditors_.assign(members_.size(), kNoOwner);
  if (!IsLarge()) return;
  spare_costs_us_.clear();
  for (const ReplicaLoad& load : loads) spare_costs_us_.push_back(load.costs.GetTotal());
  for (const auto& [site, members] : GroupMembersBySite()) {
    AssignSpareAuditors(loads, members, owners_, context_.step_duration.count() / 2,
                        spare_auditors_);
  }
}

bool StepPlan::HasSlowedSpare(const std::vector<ReplicaLoad>& loads) const {
  return std::ranges::any_of(spare_auditors_, [&](int spare) {
    return spare != kNoOwner && static_cast<double>(loads[spare].costs.GetTotal()) >
                                    kOverloadFactor * static_cast<double>(spare_costs_us_[spare]);
  });
}

const ReplicaView* StepPlan::FindSpareAuditor(const ReplicaView& replica) const {
  const auto member = std::ranges::find(members_, &replica);
  const int auditor =
      member != members_.end() ? spare_auditors_[member - members_.begin()] : kNoOwner;
  return auditor != kNoOwner ? members_[auditor] : nullptr;
}

bool StepPlan::HasAbandonedMicrobatch() const {
  for (int index = 0; index < std::ssize(owners_) && !members_.empty(); ++index) {
    const StepProgress* progress = members_[owners_[index]]->FindProgress(step_);
    if (progress != nullptr && progress->has_stopped &&
        !progress->summed.Contains(Microbatch(index))) {
      return true;
    }
  }
  return false;
}

bool StepPlan::UsesTree(const StageView& view) const {
  return !tree_deadline_ || (HasOwnTotal(view) && context_.now < *tree_deadline_);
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
  // The neighbours get the codec and the feedback from a site's first member, so that is a fast
  // one.
  std::vector<size_t> members(identities_.size());
  std::iota(members.begin(), members.end(), size_t{0});
  std::stable_sort(members.begin(), members.end(), [&](size_t left, size_t right) {
    return share_counts_[left] > share_counts_[right];
  });
  std::vector<int> positions(members.size());
  for (const size_t member : members) {
    positions[member] = static_cast<int>(placement.members.size());
    placement.members.push_back(identities_[member].first);
  }
  for (const int sender : is_forward ? forward_senders_ : backward_senders_) {
    placement.owners.push_back(positions.at(sender));
  }
  return placement;
}

}  // namespace farpipe
