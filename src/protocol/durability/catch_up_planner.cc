#include "protocol/durability/catch_up_planner.h"

#include "protocol/durability/takeover_rule.h"
#include "stage/update_costs.h"

namespace farpipe {
namespace {

// The holders of a state triple in the time of two transfers (journal/bug-A290-open-step.md).
constexpr int kMaxFetchesPerHolder = 2;

bool IsAboutToHaveTotal(const StageView& view, const ReplicaView& replica, Step step) {
  return step > view.agreed_step && view.IsCurrent(replica, step) && !replica.IsLeaving();
}

// Returns the source of the newest total of `assignment`, which may be null, or an empty name.
WorkerName GetLastSource(const Assignment* assignment) {
  return assignment != nullptr && !assignment->reductions.empty()
             ? assignment->reductions.rbegin()->second.feedback_source
             : "";
}

// Whether a worker outside `site` is a current guest of the stage.
bool HasCurrentGuest(const StageView& view, const std::string& site) {
  return std::ranges::any_of(view.replicas, [&](const ReplicaView& replica) {
    const WorkerInfo& worker = *replica.worker_info;
    return worker.site != site && worker.has_home_stage && worker.stage != view.stage &&
           replica.GetUsableStep(view.base_step) >= view.base_step - 1;
  });
}

}  // namespace

size_t GetRingPredecessor(Stage stage, size_t site_count, size_t site_index, size_t distance) {
  const size_t stride = stage.value() % 2 == 0 ? 1 : site_count - 1;
  return (site_index + distance * stride) % site_count;
}

bool CatchUpPlanner::HasTotalsAfter(const StageView& view, Step step, int max_lag_steps) {
  if (step > view.base_step || step < view.base_step - max_lag_steps) return false;
  for (Step next = step + 1; next <= view.base_step; ++next) {
    if (!view.totals.contains(next)) return false;
  }
  return true;
}

// A standby keeps its totals until it has applied them, whereas the replicas drop those. After a
// takeover, they are the only way to the base state.
bool CatchUpPlanner::CanCatchUp(const StageView& view, const ReplicaView& replica,
                                Step step) const {
  if ((replica.is_standby || !view.states.contains(view.base_step)) && step < view.base_step) {
    step = std::min(replica.FollowTotals(step), view.base_step);
  }
  return HasTotalsAfter(
      view, step,
      restart_counts_.contains(replica.GetName()) ? kMaxExtendedLagSteps : kMaxLagSteps);
}

void CatchUpPlanner::CountRestart(const StageView& view, const ReplicaView& replica,
                                  const StateSource& load) {
  const Assignment* previous = FindOrNull(previous_assignment_, replica.GetName());
  if (previous != nullptr && previous->load && previous->load->info.step < load.info.step &&
      previous->load->info.step < view.base_step - kMaxLagSteps) {
    ++restart_counts_[replica.GetName()];
  }
}

// A standby that this leader has not supplied so far may have been cut off.
void CatchUpPlanner::RecordOverrun(const StageView& view, const ReplicaView& standby,
                                   std::optional<Step> state_step) {
  const Assignment* previous = FindOrNull(previous_assignment_, standby.GetName());
  if (previous == nullptr) return;
  if (previous->load) state_step = previous->load->info.step;
  if (state_step && standby.FollowTotals(*state_step) < view.base_step - kMaxLagSteps) {
    overrun_standbys_.insert(standby.GetName());
  }
}

std::string CatchUpPlanner::DescribeRestarts(const WorkerName& name) const {
  const int* count = FindOrNull(restart_counts_, name);
  if (count == nullptr || *count < 2) return "";
  return fmt::format(
      "its link is too slow to catch up: {} states became obsolete during their transfer", *count);
}

// A transfer in progress continues although newer states exist, or it might never finish.
std::optional<StateSource> CatchUpPlanner::SelectRestart(const StageView& view,
                                                         const ReplicaView& replica) const {
  const StateView* base_state = FindOrNull(view.states, view.base_step);
  const Assignment* previous = FindOrNull(previous_assignment_, replica.GetName());
  if (previous != nullptr && previous->load &&
      CanCatchUp(view, replica, previous->load->info.step)) {
    StateSource source = *previous->load;
    if (const StateView* state = FindOrNull(view.states, source.info.step)) {
      return state->CreateSource(*replica.worker_info);
    }
    // Only the source worker that is sending the state still has it. It may belong to another
    // stage.
    std::erase_if(source.source_workers, [&](const WorkerName& source_worker) {
      return membership_.FindReachable(source_worker) == nullptr;
    });
    if (!source.source_workers.empty() &&
        ContainsValue(replica.inventory->incoming_states, source.info.digest)) {
      return source;
    }
  }
  if (view.base_step == Step(0)) return StateSource();
  if (base_state == nullptr) return std::nullopt;
  return base_state->CreateSource(*replica.worker_info);
}

bool CatchUpPlanner::AwaitsSiteCopy(const StageView& view, const ReplicaView& replica,
                                    const StateInfo& info) {
  const std::string& site = replica.worker_info->site;
  const StateView* state = FindOrNull(view.states, info.step);
  // A disk is read once for each transfer, so concurrent transfers would all end last.
  if (state != nullptr && info.step == view.base_step && state->memory_holders.empty()) {
    return !fetching_sites_.insert(site).second &&
           !ContainsValue(state->disk_holders, replica.worker_info);
  }
  // A site that returns after a takeover fetches the states of all of its stages at once.
  if ((view.replica_count <= context_.options.thresholds.max_small_stage_replicas &&
       !HasCurrentGuest(view, site)) ||
      info.step == Step(0)) {
    return false;
  }
  if (state != nullptr) {
    const auto is_local = [&](const WorkerInfo* holder) { return holder->site == site; };
    if (std::any_of(state->memory_holders.begin(), state->memory_holders.end(), is_local) ||
        std::any_of(state->disk_holders.begin(), state->disk_holders.end(), is_local)) {
      return false;
    }
  }
  return !fetching_sites_.insert(site).second;
}

// A fetch that outlasts a step may be limited by its receiver, so it no longer counts.
int CatchUpPlanner::CountFetches(const WorkerName& holder) const {
  const Duration timeout = std::max(context_.step_duration, kRefreshInterval);
  return static_cast<int>(std::ranges::count_if(guest_fetches_, [&](const auto& entry) {
    return entry.second.holder == holder && context_.now < entry.second.start_time + timeout;
  }));
}

// A holder divides its core and its network among its transfers, so they would all end last.
bool CatchUpPlanner::ReserveHolder(const StageView& view, const ReplicaView& replica,
                                   StateSource& load) {
  const StateView* state = FindOrNull(view.states, load.info.step);
  if (state == nullptr || load.source_workers.empty() || replica.is_standby ||
      ContainsValue(state->disk_holders, replica.worker_info) || !IsTakenOver(view)) {
    return true;
  }
  std::vector<WorkerName> holders;
  for (const WorkerInfo* holder : state->memory_holders) {
    if (holder->site == replica.worker_info->site && !holder->RespondsSlowly()) {
      holders.push_back(holder->name);
    }
  }
  if (holders.empty()) return true;
  const GuestFetch* fetch = FindOrNull(guest_fetches_, replica.GetName());
  if (fetch == nullptr || fetch->step != load.info.step) {
    WorkerName holder = load.source_workers.front();
    if (CountFetches(holder) >= kMaxFetchesPerHolder) {
      holder = std::ranges::min(holders, {}, std::bind_front(&CatchUpPlanner::CountFetches, this));
    }
    if (CountFetches(holder) >= kMaxFetchesPerHolder) return false;
    fetch = &(guest_fetches_[replica.GetName()] = {holder, load.info.step, context_.now});
  }
  if (ContainsValue(holders, fetch->holder)) {
    std::erase(load.source_workers, fetch->holder);
    load.source_workers.insert(load.source_workers.begin(), fetch->holder);
  }
  return true;
}

// The search ends at the first site with a holder, so there is no cycle.
const ReplicaView& CatchUpPlanner::FindRingSource(const StageView& view, const ReplicaView& replica,
                                                  Step step) const {
  const std::string& own_site = replica.worker_info->site;
  const std::optional<Step> own_step = replica.GetUsableStep(view.base_step);
  const size_t own_index = std::find(sites_.begin(), sites_.end(), own_site) - sites_.begin();
  for (size_t distance = 1;; ++distance) {
    FARPIPE_CHECK(distance < sites_.size());
    const std::string& site =
        sites_[GetRingPredecessor(view.stage, sites_.size(), own_index, distance)];
    const ReplicaView* requester = nullptr;
    for (const ReplicaView* other : replicas_) {
      if (other->worker_info->site != site || other->is_standby) continue;
      if (other->inventory->totals.contains(step)) return *other;
      // A replica that lags behind `replica` would delay it.
      const std::optional<Step> other_step = other->GetUsableStep(view.base_step);
      if (requester == nullptr && own_step && other_step >= own_step && other_step < step) {
        requester = other;
      }
    }
    if (requester != nullptr) return *requester;
  }
}

// A site's requesters form a tree below the nearest holder. Each source is a holder or an earlier
// requester, so there is no cycle.
const ReplicaView& CatchUpPlanner::SelectTotalSource(const StageView& view,
                                                     const ReplicaView& replica, Step step,
                                                     const ReplicaView* earlier_source) {
  std::vector<const ReplicaView*>& requesters =
      total_requesters_[{replica.worker_info->site, step}];
  const ReplicaView* source = view.FindTotalHolder(step, *replica.worker_info);
  if (source->worker_info->site != replica.worker_info->site) {
    if (!requesters.empty()) {
      source = requesters[(requesters.size() - 1) / kTreeFanIn];
    } else if (!replica.is_standby &&
               view.replica_count > context_.options.thresholds.max_small_stage_replicas) {
      source = &FindRingSource(view, replica, step);
    }
    // One sender keeps the totals in order. Two would share the link, and delay the earlier total.
    if (earlier_source != nullptr && source->inventory->totals.contains(step) &&
        earlier_source->worker_info->site == source->worker_info->site &&
        (earlier_source->inventory->totals.contains(step) ||
         earlier_source->GetUsableStep(view.base_step) == step - 1)) {
      source = earlier_source;
    }
  } else if (requesters.size() >= kTreeFanIn) {
    source = requesters[requesters.size() / kTreeFanIn - 1];
  }
  // A source that appears later does not displace the one that is sending.
  const Assignment* previous = FindOrNull(previous_assignment_, replica.GetName());
  if (const auto* earlier =
          previous != nullptr ? FindOrNull(previous->reductions, step) : nullptr) {
    const bool has_parent = earlier->shards.size() == 1 && !earlier->shards.front().parent.empty();
    const ReplicaView* sender =
        view.FindReplica(has_parent ? earlier->shards.front().parent : earlier->feedback_source);
    // A member of the plan whose site has the total depends on no other site.
    const auto is_supplied_member = [&] {
      const std::string& site = sender->worker_info->site;
      const auto* members = FindOrNull(plan_members_, {site, step});
      return site != replica.worker_info->site && members != nullptr &&
             ContainsValue(*members, sender) && IsAboutToHaveTotal(view, *sender, step) &&
             view.FindTotalHolder(step, *sender->worker_info)->worker_info->site == site;
    };
    if (sender != nullptr &&
        (sender->inventory->totals.contains(step) || ContainsValue(requesters, sender) ||
         is_supplied_member() || (replica.is_standby && IsAboutToHaveTotal(view, *sender, step)))) {
      source = sender;
    }
  }
  requesters.push_back(&replica);
  return *source;
}

void CatchUpPlanner::AddTotalSources(const StageView& view, const ReplicaView& replica,
                                     Step state_step, Assignment& assignment) {
  const ReplicaView* earlier_source = nullptr;
  // The newest total precedes its update, which may be waiting for this replica's site.
  for (Step step = state_step + 1; step <= view.base_step + kMaxUncommittedSteps + 1; ++step) {
    if (!view.totals.contains(step) || replica.inventory->totals.contains(step)) continue;
    earlier_source = &SelectTotalSource(view, replica, step, earlier_source);
    const WorkerName& source = earlier_source->GetName();
    const auto [entry, inserted] = assignment.reductions.try_emplace(step);
    // The next stage may have dropped the state that the feedback came from.
    entry->second.feedback_source = source;
    if (inserted) entry->second.shards = {{.parent = source}};
  }
}

void CatchUpPlanner::AddNextTotalSources(const StageView& view, const ReplicaView& standby,
                                         Step state_step, Assignment& assignment) const {
  const WorkerName previous_source =
      GetLastSource(FindOrNull(previous_assignment_, standby.GetName()));
  const Step last_step = std::min(context_.GetFinalStep(), view.newest_state_step + 2);
  for (Step step = std::max(state_step, view.agreed_step) + 1; step <= last_step; ++step) {
    if (view.totals.contains(step) || standby.inventory->totals.contains(step)) continue;
    const auto get_rank = [&](const ReplicaView& replica) {
      return std::tuple(!IsAboutToHaveTotal(view, replica, step), replica.worker_info->IsSlow(),
                        replica.GetName() != previous_source, replica.costs.GetTotal());
    };
    const WorkerName& source = std::ranges::min_element(view.replicas, {}, get_rank)->GetName();
    assignment.reductions[step] = {.shards = {{.parent = source}}, .feedback_source = source};
  }
}

void CatchUpPlanner::AddPlanSources(const StageView& view, const ReplicaView& replica,
                                    Assignment& assignment) {
  const std::string& site = replica.worker_info->site;
  const size_t site_index = std::ranges::find(sites_, site) - sites_.begin();
  const std::string& source_site =
      sites_[GetRingPredecessor(view.stage, sites_.size(), site_index, 1)];
  const WorkerName previous_source =
      GetLastSource(FindOrNull(previous_assignment_, replica.GetName()));
  for (Step step = view.base_step + 1; step <= view.newest_state_step + 2; ++step) {
    const auto* members = FindOrNull(plan_members_, {source_site, step});
    if (members == nullptr || plan_members_.contains({site, step}) || view.totals.contains(step) ||
        assignment.reductions.contains(step) ||
        !total_requesters_.try_emplace({site, step}).second) {
      continue;
    }
    // A total takes up to ten times as long on a new connection, so the sender stays.
    const auto get_rank = [&](const ReplicaView* source) {
      return std::tuple(source->worker_info->IsSlow(), source->GetName() != previous_source,
                        source->costs.GetTotal());
    };
    const WorkerName& source = std::ranges::min(*members, {}, get_rank)->GetName();
    assignment.reductions[step] = {.shards = {{.parent = source}}, .feedback_source = source};
  }
}

Step CatchUpPlanner::AddAssignment(const StageView& view, const ReplicaView& replica,
                                   Assignment& assignment) {
  std::optional<Step> state_step = replica.GetUsableStep(view.base_step);
  if (state_step >= view.base_step) restart_counts_.erase(replica.GetName());
  if (!state_step || (*state_step < view.base_step && !CanCatchUp(view, replica, *state_step))) {
    assignment.load = SelectRestart(view, replica);
    if (replica.is_standby && assignment.load) RecordOverrun(view, replica, state_step);
    if (assignment.load) CountRestart(view, replica, *assignment.load);
    if (assignment.load && (AwaitsSiteCopy(view, replica, assignment.load->info) ||
                            !ReserveHolder(view, replica, *assignment.load))) {
      assignment.load.reset();
      previous_assignment_.erase(replica.GetName());
      return view.base_step + 1;
    }
    // Without a state to load, its own totals shorten the replay that follows.
    state_step = assignment.load ? assignment.load->info.step : state_step.value_or(view.base_step);
  } else if (const StateView* next = FindOrNull(view.states, *state_step + 1);
             next != nullptr &&
             *state_step < std::min(view.agreed_step, view.base_step + kMaxUncommittedSteps) &&
             !view.totals.contains(*state_step + 1) &&
             !replica.inventory->totals.contains(*state_step + 1)) {
    // Only committed states are loaded: the commit rule counts the replicas that compute a state.
    if (!AwaitsSiteCopy(view, replica, next->info)) {
      assignment.load = next->CreateSource(*replica.worker_info);
    }
  }
  AddTotalSources(view, replica, *state_step, assignment);
  // Its first segments would leave during the replicas' exchange, and slow that to the link's rate
  // (journal/segmented-update.md).
  if (!HasManySegments(*context_.options.definition, view.stage)) {
    if (replica.is_standby) {
      AddNextTotalSources(view, replica, *state_step, assignment);
    } else if (!assignment.load && *state_step >= view.base_step - 1 &&
               view.replica_count > context_.options.thresholds.max_small_stage_replicas) {
      AddPlanSources(view, replica, assignment);
    }
  }
  previous_assignment_[replica.GetName()] = {.load = assignment.load,
                                             .reductions = assignment.reductions};
  return *state_step + 1;
}

void CatchUpPlanner::BeginRound(const StageView& view,
                                const std::map<WorkerName, Assignment>& assignments) {
  plan_members_.clear();
  total_requesters_.clear();
  fetching_sites_.clear();
  sites_.clear();
  replicas_.clear();
  for (const ReplicaView& replica : view.replicas) {
    replicas_.push_back(&replica);
    const std::string& site = replica.worker_info->site;
    if (sites_.empty() || sites_.back() != site) sites_.push_back(site);
    const Assignment* assignment = FindOrNull(assignments, replica.GetName());
    if (assignment == nullptr) continue;
    for (const auto& entry : assignment->reductions) {
      plan_members_[{site, entry.first}].push_back(&replica);
    }
  }
  std::stable_partition(replicas_.begin(), replicas_.end(),
                        [](const ReplicaView* replica) { return !replica->worker_info->IsSlow(); });
  std::set<WorkerName> standby_names;
  for (const ReplicaView& standby : view.standbys) {
    if (view.replicas.empty()) break;
    replicas_.push_back(&standby);
    standby_names.insert(standby.GetName());
  }
  std::erase_if(overrun_standbys_,
                [&](const WorkerName& name) { return !standby_names.contains(name); });
  const auto has_left = [&](const auto& entry) {
    return view.FindReplica(entry.first) == nullptr && !standby_names.contains(entry.first);
  };
  std::erase_if(previous_assignment_, has_left);
  std::erase_if(restart_counts_, has_left);
  std::erase_if(guest_fetches_, [&](const auto& entry) {
    const ReplicaView* replica = view.FindReplica(entry.first);
    return replica == nullptr || replica->GetUsableStep(view.base_step) >= entry.second.step;
  });
}

void CatchUpPlanner::AddAssignments(const StageView& view,
                                    std::map<WorkerName, Assignment>& assignments) {
  BeginRound(view, assignments);
  Step oldest_needed_total = view.base_step + 1;
  for (const ReplicaView* replica : replicas_) {
    Assignment& assignment = assignments[replica->GetName()];
    const Step step = assignment.oldest_needed_total = AddAssignment(view, *replica, assignment);
    oldest_needed_total = std::min(
        oldest_needed_total, replica->is_standby ? replica->FollowTotals(step - 1) + 1 : step);
  }
  for (const ReplicaView* replica : replicas_) {
    Step& step = assignments[replica->GetName()].oldest_needed_total;
    step = replica->is_standby ? std::min(step, oldest_needed_total) : oldest_needed_total;
  }
}

}  // namespace farpipe
