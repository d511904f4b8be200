#include "protocol/durability/catch_up_planner.h"

namespace farpipe {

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

int CatchUpPlanner::GetMaxLagSteps(const ReplicaView& replica) const {
  return restart_counts_.contains(replica.GetName()) ? kMaxExtendedLagSteps : kMaxLagSteps;
}

void CatchUpPlanner::CountRestart(const StageView& view, const ReplicaView& replica,
                                  const StateSource& load) {
  const Assignment* previous = FindOrNull(previous_assignment_, replica.GetName());
  if (previous != nullptr && previous->load && previous->load->info.step < load.info.step &&
      previous->load->info.step < view.base_step - kMaxLagSteps) {
    ++restart_counts_[replica.GetName()];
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
      HasTotalsAfter(view, previous->load->info.step, GetMaxLagSteps(replica))) {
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
  if (view.replica_count <= context_.options.thresholds.max_small_stage_replicas ||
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
      if (other->worker_info->site != site) continue;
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
    } else if (view.replica_count > context_.options.thresholds.max_small_stage_replicas) {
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
    if (sender != nullptr &&
        (sender->inventory->totals.contains(step) || ContainsValue(requesters, sender))) {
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

Step CatchUpPlanner::AddAssignment(const StageView& view, const ReplicaView& replica,
                                   Assignment& assignment) {
  std::optional<Step> state_step = replica.GetUsableStep(view.base_step);
  if (state_step >= view.base_step) restart_counts_.erase(replica.GetName());
  if (!state_step || (*state_step < view.base_step &&
                      !HasTotalsAfter(view, *state_step, GetMaxLagSteps(replica)))) {
    assignment.load = SelectRestart(view, replica);
    if (assignment.load) CountRestart(view, replica, *assignment.load);
    if (assignment.load && AwaitsSiteCopy(view, replica, assignment.load->info)) {
      assignment.load.reset();
      previous_assignment_.erase(replica.GetName());
      return view.base_step + 1;
    }
    state_step = assignment.load ? assignment.load->info.step : view.base_step;
  } else if (const StateView* next = FindOrNull(view.states, *state_step + 1);
             next != nullptr &&
             *state_step < std::min(view.agreed_step, view.base_step + kMaxUncommittedSteps) &&
             !view.totals.contains(*state_step + 1)) {
    // Only committed states are loaded: the commit rule counts the replicas that compute a state.
    if (!AwaitsSiteCopy(view, replica, next->info)) {
      assignment.load = next->CreateSource(*replica.worker_info);
    }
  }
  AddTotalSources(view, replica, *state_step, assignment);
  previous_assignment_[replica.GetName()] = {.load = assignment.load,
                                             .reductions = assignment.reductions};
  return *state_step + 1;
}

void CatchUpPlanner::BeginRound(const StageView& view) {
  total_requesters_.clear();
  fetching_sites_.clear();
  sites_.clear();
  replicas_.clear();
  for (const ReplicaView& replica : view.replicas) {
    replicas_.push_back(&replica);
    const std::string& site = replica.worker_info->site;
    if (sites_.empty() || sites_.back() != site) sites_.push_back(site);
  }
  std::stable_partition(replicas_.begin(), replicas_.end(),
                        [](const ReplicaView* replica) { return !replica->worker_info->IsSlow(); });
  const auto has_left = [&](const auto& entry) { return view.FindReplica(entry.first) == nullptr; };
  std::erase_if(previous_assignment_, has_left);
  std::erase_if(restart_counts_, has_left);
}

Step CatchUpPlanner::AddAssignments(const StageView& view,
                                    std::map<WorkerName, Assignment>& assignments) {
  BeginRound(view);
  Step oldest_needed_total = view.base_step + 1;
  for (const ReplicaView* replica : replicas_) {
    oldest_needed_total = std::min(oldest_needed_total,
                                   AddAssignment(view, *replica, assignments[replica->GetName()]));
  }
  return oldest_needed_total;
}

}  // namespace farpipe
