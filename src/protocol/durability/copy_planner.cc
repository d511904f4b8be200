#include "protocol/durability/copy_planner.h"

#include <cstdlib>

#include "base/random.h"
#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

constexpr size_t kCopyCount = 2;
// Without a limit, all copies would go to the one worker that has never had an error.
constexpr Duration kConditionLifetime = seconds(120);
// An overloaded worker ranks like one whose disk error is this old. So it is avoided while there is
// any other, but a commit does not wait long for disks that keep failing.
constexpr Duration kOverloadAge = kConditionLifetime / 2;
constexpr Duration kMinSaveWait = seconds(1);
// Outlasts the 3 s in which a joiner follows referrals, and one further dial.
constexpr Duration kMeetingTimeout = seconds(5);

// For this long, the status expects a site that is away to hold the pins.
constexpr Duration kMaxSiteAbsence = std::chrono::minutes(10);
constexpr int kMinCrashLoopRestartCount = 2;

// Returns `first_step` and the next older snapshots that are on one machine. With hundreds of
// states, a leader's rounds are rare (ComputeInventoryInterval), so small ones are copied in
// batches.
std::set<Step> ListRepairSteps(const CopyPlanner& planner, const Context& context, Stage stage,
                               const StageView& view,
                               const std::map<Step, RetentionReason>& retained_steps,
                               std::optional<Step> first_step) {
  constexpr size_t kMaxBatchStateCount = 256;
  constexpr size_t kMaxBatchParameterCount = 4'000'000;
  if (!first_step) return {};
  std::set<Step> steps = {*first_step};
  if (view.states.size() < kMaxBatchStateCount) return steps;
  const auto parameter_count =
      static_cast<size_t>(CountParameters(*context.options.definition, stage));
  const size_t max_count = std::min(kMaxBatchStateCount, kMaxBatchParameterCount / parameter_count);
  for (auto entry = std::make_reverse_iterator(view.states.find(*first_step));
       entry != view.states.rend() && steps.size() < max_count; ++entry) {
    if (retained_steps.contains(entry->first) && planner.CanAddCopy(view, entry->second, false)) {
      steps.insert(entry->first);
    }
  }
  return steps;
}

}  // namespace

// A replica of this stage that is no expected holder is catching up, and its link is busy with an
// older state. A mirror goes to this stage, or else to a distant one, whose link is the least
// likely to carry activations. The hash spreads the copies over equal targets, and is the same in
// every run.
CopyTargetRank RankCopyTarget(const WorkerInfo& worker, Stage stage, const std::string& site,
                              bool needs_site, Time penalty_time) {
  const int distance = std::abs(worker.stage - stage);
  return {needs_site == (worker.site == site),
          penalty_time,
          !worker.ready,
          (distance == 0) != needs_site,
          needs_site ? -distance : distance,
          RandomStream{ComputeDigest(AsBytes(worker.name)).low}.GetBits(stage.value())};
}

CopyPlanner::Holders CopyPlanner::ListExpectedHolders(const StageView& view,
                                                      const StateView& state) {
  Holders holders = ListWorkingDisks(state.disk_holders);
  const Step step = state.info.step;
  if (step < view.base_step || step > view.base_step + kMaxUncommittedSteps) return holders;
  for (const ReplicaView& replica : view.replicas) {
    if (replica.worker_info->disk_error.empty() &&
        replica.GetUsableStep(view.base_step) >= step - 1 &&
        !ContainsValue(state.disk_holders, replica.worker_info)) {
      holders.push_back(replica.worker_info);
    }
  }
  return holders;
}

void CopyPlanner::UpdateTargetConditions(const StageView& view) {
  for (auto* times : {&disk_error_times_, &overload_times_}) {
    std::erase_if(*times, [&](const auto& entry) {
      return membership_.FindReachable(entry.first) == nullptr ||
             context_.now > entry.second + kConditionLifetime;
    });
  }
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    if (!worker->disk_error.empty()) disk_error_times_[worker->name] = context_.now;
  }
  for (const WorkerName& worker : view.overloaded_workers) overload_times_[worker] = context_.now;
  std::erase_if(restarts_,
                [&](const auto& entry) { return context_.now > entry.second.expiry_time; });
  for (auto& [name, restarts] : restarts_) {
    const WorkerInfo* worker = membership_.FindReachable(name);
    if (worker != nullptr && worker->incarnation != restarts.incarnation) {
      restarts = {worker->incarnation, restarts.count + 1, context_.now + kConditionLifetime};
    }
  }
}

bool CopyPlanner::IsUnreliable(const WorkerInfo& worker) const {
  const Restarts* restarts = FindOrNull(restarts_, worker.name);
  return worker.RespondsSlowly() || worker.is_fetching_log || worker.is_draining ||
         worker.DelaysCommits() ||
         (restarts != nullptr && restarts->count >= kMinCrashLoopRestartCount);
}

// A worker forgets a disk error that it has not met again, which does not prove the disk good.
Time CopyPlanner::GetPenaltyTime(const WorkerName& worker) const {
  const Time* error_time = FindOrNull(disk_error_times_, worker);
  return std::max(error_time != nullptr ? *error_time : Time::min(),
                  overload_times_.contains(worker) ? context_.now - kOverloadAge : Time::min());
}

const WorkerInfo* CopyPlanner::FindTarget(const Holders& holders, bool mirrors,
                                          const Holders& skipped) const {
  const bool needs_site = mirrors && !holders.empty() && !SpansSites(holders);
  const auto is_new_machine = [&](const WorkerInfo* worker) {
    return holders.empty() || !AreOnOneMachine(*worker, *holders.front());
  };
  const bool needs_machine = std::none_of(holders.begin(), holders.end(), is_new_machine);
  if (!needs_machine && !needs_site) return nullptr;
  const std::string& site = holders.empty() ? context_.options.site : holders.front()->site;
  const WorkerInfo* best = nullptr;
  std::tuple<bool, bool, CopyTargetRank> best_rank;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    const bool adds_machine = needs_machine && is_new_machine(worker);
    const bool is_useful =
        adds_machine || (needs_site && worker->site != site) || holders.size() < kCopyCount;
    if (!is_useful || !worker->disk_error.empty() || ContainsValue(holders, worker) ||
        ContainsValue(skipped, worker)) {
      continue;
    }
    const std::tuple rank(
        !adds_machine, IsUnreliable(*worker),
        RankCopyTarget(*worker, stage_, site, needs_site, GetPenaltyTime(worker->name)));
    if (best == nullptr || rank < best_rank) {
      best = worker;
      best_rank = rank;
    }
  }
  return best;
}

// The slow target keeps its order: if every disk is slow, replacing targets would complete no copy.
const WorkerInfo* CopyPlanner::FindHedgeTarget(const StageView& view, const StateView& state,
                                               Holders holders, Holders skipped) const {
  const auto is_slow = [&](const WorkerInfo* holder) {
    return ContainsValue(view.slow_copy_targets, holder) &&
           !ContainsValue(state.disk_holders, holder);
  };
  if (std::erase_if(holders, is_slow) == 0) return nullptr;
  skipped.insert(skipped.end(), view.slow_copy_targets.begin(), view.slow_copy_targets.end());
  const WorkerInfo* target = FindTarget(holders, false, skipped);
  return target != nullptr && GetPenaltyTime(target->name) == Time::min() ? target : nullptr;
}

bool CopyPlanner::IsOptional(const StageView& view, Step step) const {
  return step <= view.agreed_step &&
         (context_.retention.IsSnapshotStep(step) || step == takeover_step_) &&
         !context_.IsPermanent(step);
}

CopyPlanner::Holders CopyPlanner::ListWorkersWithoutSpace(const StageView& view, Step step) const {
  return IsOptional(view, step) ? view.workers_without_space : Holders();
}

bool CopyPlanner::CanAddCopy(const StageView& view, const StateView& state, bool mirrors) const {
  return FindTarget(ListWorkingDisks(state.disk_holders), mirrors,
                    ListWorkersWithoutSpace(view, state.info.step)) != nullptr;
}

// Any one site may be released after the end, so it waits for everything that the run retains.
std::set<std::string> CopyPlanner::ListFinalSites(const StageView& view) const {
  const Step final_step = context_.retention.final_step;
  const StateView* final_state = FindOrNull(view.states, final_step);
  const WorkerList& members = membership_.ListReachable();
  // The copies of a draining worker may be gone by the time that a site is released. A worker
  // that is not ready may have further pins.
  if (final_state == nullptr || view.committed_step < final_step ||
      membership_.HasDrainingWorker() || (!SpansSites(members) && context_.expects_other_site) ||
      !std::ranges::all_of(members, &WorkerInfo::ready)) {
    return {};
  }
  for (const auto& [step, reason] : context_.ListLineageSteps(final_step)) {
    const StateView* state = FindOrNull(view.states, step);
    if (state == nullptr) continue;  // See ListUncopyableSteps.
    // A snapshot for which no other disk has space stays where it is.
    const WorkerList expected =
        reason == RetentionReason::kSnapshot ? ListWorkingDisks(state->disk_holders) : members;
    if (CanAddCopy(view, *state, true) ||
        (!expected.empty() && !IsMirrored(state->confirmed_holders, expected))) {
      return {};
    }
  }
  return ListSites(final_state->confirmed_holders);
}

std::set<Step> CopyPlanner::ListUncopyableSteps(const StageView& view) const {
  std::set<Step> steps;
  for (const auto& [step, reason] : context_.ListLineageSteps(context_.retention.final_step)) {
    const StateView* state = FindOrNull(view.states, step);
    if (state == nullptr && reason == RetentionReason::kSnapshot && context_.retention_history &&
        context_.retention_history->WasDiscarded(context_.retention, context_.options.history,
                                                 step)) {
      continue;
    }
    if (state == nullptr || !SpansSites(state->confirmed_holders)) steps.insert(step);
  }
  return steps;
}

bool CopyPlanner::HasSingleCopy(const StageView& view) const {
  const auto first = view.states.find(view.committed_step);
  return view.committed_step > Step(0) && first != view.states.end() &&
         std::none_of(first, view.states.end(), [&](const auto& entry) {
           return IsOnEnoughMachines(entry.second.resumable_holders, membership_.ListReachable());
         });
}

// A short run must not end in one site only because it has not met the others yet. The timeout
// counts from the worker's start, because a stage's leader may change more often than it expires.
bool CopyPlanner::IsMeetingPeers() const {
  const auto is_reached = [&](const std::string& address) {
    return std::ranges::any_of(membership_.ListReachable(), [&](const WorkerInfo* worker) {
      return worker->address == address;
    });
  };
  return context_.now < context_.start_time.value_or(Time()) + kMeetingTimeout &&
         !std::ranges::all_of(context_.options.join_addresses, is_reached);
}

bool CopyPlanner::IsOverdue(const StateView& state) {
  SaveTimes& times =
      save_times_.try_emplace(state.info.step, SaveTimes{context_.now}).first->second;
  if (!times.timeout && !state.disk_holders.empty()) {
    times.timeout = kMinSaveWait + 3 * (context_.now - times.start_time);
  }
  return times.timeout && context_.now >= times.start_time + *times.timeout;
}

void CopyPlanner::UpdateSlowDisks(const StageView& view, const StateView& state) {
  std::erase_if(slow_disks_, [&](const WorkerName& name) {
    const ReplicaView* replica = view.FindReplica(name);
    return replica == nullptr || ContainsValue(state.disk_holders, replica->worker_info);
  });
  SaveTimes* times = FindOrNull(save_times_, state.info.step);
  if (times == nullptr || !times->timeout) return;
  for (const WorkerInfo* holder : state.memory_holders) {
    const Time resident_time =
        times->resident_times.try_emplace(holder->name, context_.now).first->second;
    if (context_.now >= resident_time + *times->timeout &&
        !ContainsValue(state.disk_holders, holder)) {
      slow_disks_.insert(holder->name);
    }
  }
}

std::vector<Step> CopyPlanner::ListUnmirroredSteps(const StageView& view) const {
  std::vector<Step> steps;
  WorkerList known = membership_.ListReachable();
  const bool has_other_site = context_.now < context_.other_site_contact_time + kMaxSiteAbsence;
  std::ranges::copy_if(
      membership_.ListUnreachable(), std::back_inserter(known), [&](const WorkerInfo* worker) {
        return !worker->is_draining && !context_.forgotten_workers.contains(worker->name);
      });
  const std::map<Step, RetentionReason> retained = context_.ListLineageSteps(view.committed_step);
  for (const auto& [step, state] : view.states) {
    const RetentionReason* reason = FindOrNull(retained, step);
    const bool is_permanent = reason != nullptr && *reason != RetentionReason::kSnapshot;
    bool is_safe = true;
    if (is_permanent && has_other_site) {
      is_safe = IsMirrored(state.confirmed_holders, known);
    } else if (step == view.committed_step && step > Step(0) && !is_permanent) {
      // Its holders log the commit a moment after the leader learns of it.
      is_safe = IsOnEnoughMachines(state.resumable_holders, known);
    } else if (reason != nullptr) {
      is_safe = IsOnEnoughMachines(state.confirmed_holders, known);
    }
    if (!is_safe) steps.push_back(step);
  }
  return steps;
}

std::vector<Step> CopyPlanner::ListLostPins(const StageView& view) const {
  std::vector<Step> steps;
  std::ranges::copy_if(context_.pins.steps(), std::back_inserter(steps), [&](Step step) {
    return step <= view.agreed_step && !view.states.contains(step);
  });
  return steps;
}

void CopyPlanner::SelectStep(const StageView& view, const std::function<bool(Step)>& is_kept,
                             bool mirrors, std::optional<Step>& selected) const {
  const auto needs_mirror = [&](Step step) {
    const StateView* state = FindOrNull(view.states, step);
    return is_kept(step) && step <= view.agreed_step && state != nullptr &&
           CanAddCopy(view, *state, mirrors);
  };
  if (selected && needs_mirror(*selected)) return;
  selected.reset();
  for (const auto& entry : view.states) {
    if (needs_mirror(entry.first)) selected = entry.first;
  }
}

void CopyPlanner::SelectFinalSites() {
  std::map<std::string, std::set<Stage>> stages_by_site;
  for (const WorkerInfo* worker : ListWorkingDisks(membership_.ListReachable())) {
    stages_by_site[worker->site].insert(worker->hosted_stages.begin(), worker->hosted_stages.end());
  }
  for (size_t count = 0; count < kCopyCount && !stages_by_site.empty(); ++count) {
    const auto best = std::ranges::max_element(
        stages_by_site, {}, [](const auto& entry) { return entry.second.size(); });
    final_sites_.insert(stages_by_site.extract(best).key());
  }
}

const WorkerInfo* CopyPlanner::FindFinalSiteTarget(const Holders& holders) const {
  for (const std::string& site : final_sites_) {
    if (holders.empty() || ListSites(holders).contains(site)) continue;
    Holders skipped = membership_.ListReachable();
    std::erase_if(skipped, [&](const WorkerInfo* worker) { return worker->site == site; });
    if (const WorkerInfo* target = FindTarget({holders.front()}, true, skipped)) return target;
  }
  return nullptr;
}

// The snapshot that all stages mirror comes first.
void CopyPlanner::SelectSnapshot(const StageView& view,
                                 const std::map<Step, RetentionReason>& retained_steps,
                                 const RetentionLimits& limits) {
  const auto is_retained = [&](Step step) { return retained_steps.contains(step); };
  const auto is_permanent = [&](Step step) {
    return is_retained(step) && retained_steps.at(step) != RetentionReason::kSnapshot;
  };
  SelectStep(view, is_permanent, true, permanent_step_);
  SelectStep(view, is_retained, false, repair_step_);
  if (limits.mirroring_step > Step(0)) {
    mirroring_step_ = limits.mirroring_step;
    return;
  }
  SelectStep(view, is_retained, true, mirroring_step_);
}

// A standby, or a replica in a second site, saves that step itself unless it has skipped it.
void CopyPlanner::SelectTakeoverStep(const StageView& view, Step step) {
  takeover_step_.reset();
  const StateView* state = FindOrNull(view.states, step);
  if (step == Step(0) || state == nullptr || state->disk_holders.empty()) return;
  const auto will_save = [&](const ReplicaView& replica) {
    const std::vector<HeldState>& states = replica.inventory->states;
    return replica.worker_info->site != state->disk_holders.front()->site &&
           replica.worker_info->disk_error.empty() &&
           (states.empty() || states.front().info.step <= step);
  };
  if (std::ranges::none_of(view.standbys, will_save) &&
      std::ranges::none_of(view.replicas, will_save)) {
    takeover_step_ = step;
  }
}

std::map<WorkerName, std::vector<StateSource>> CopyPlanner::PlanCopies(
    const StageView& view, const RetentionLimits& limits) {
  UpdateTargetConditions(view);
  const std::map<Step, RetentionReason> retained_steps =
      context_.ListLineageSteps(view.agreed_step);
  SelectSnapshot(view, retained_steps, limits);
  SelectTakeoverStep(view, limits.takeover.mirroring_step);
  if (view.agreed_step == context_.retention.final_step) SelectFinalSites();
  save_times_.erase(save_times_.begin(), save_times_.upper_bound(view.agreed_step));
  const std::set<Step> repair_steps =
      ListRepairSteps(*this, context_, stage_, view, retained_steps, repair_step_);
  std::map<WorkerName, std::vector<StateSource>> copies;
  for (const auto& [step, state] : view.states) {
    const bool mirrors =
        step == mirroring_step_ || step == permanent_step_ || step == takeover_step_;
    // The commit that a stop has made is at no checkpoint step.
    const bool needs_copies =
        step == view.committed_step ||
        (step > view.committed_step && context_.retention.IsCheckpointStep(step));
    if (step == Step(0) || !(mirrors || needs_copies || repair_steps.contains(step))) continue;
    Holders holders = ListExpectedHolders(view, state);
    // A disk that is slow, but within its timeout, must not set the rate of commits.
    Holders slow_holders = ListWorkersWithoutSpace(view, step);
    bool needs_site = mirrors;
    if (step >= view.agreed_step) UpdateSlowDisks(view, state);
    if (step > view.agreed_step) {
      slow_holders = holders;
      std::erase_if(holders, [&, &state = state](const WorkerInfo* holder) {
        return slow_disks_.contains(holder->name) && !ContainsValue(state.disk_holders, holder);
      });
      // A state crosses a link only for a slow disk: a replica that is late waits for that link.
      needs_site = needs_site || (SpansSites(slow_holders) && !SpansSites(holders));
      if (IsOverdue(state)) holders = ListWorkingDisks(state.disk_holders);
    }
    const auto find_target = [&, is_final = step == context_.retention.final_step] {
      const WorkerInfo* target = is_final ? FindFinalSiteTarget(holders) : nullptr;
      return target != nullptr ? target : FindTarget(holders, needs_site, slow_holders);
    };
    while (const WorkerInfo* target = find_target()) {
      copies[target->name].push_back(state.CreateSource(*target));
      holders.push_back(target);
      restarts_.try_emplace(target->name,
                            Restarts{target->incarnation, 0, context_.now + kConditionLifetime});
    }
    if (step <= view.agreed_step) continue;
    if (const WorkerInfo* target = FindHedgeTarget(view, state, holders, slow_holders)) {
      copies[target->name].push_back(state.CreateSource(*target));
    }
  }
  return copies;
}

}  // namespace farpipe
