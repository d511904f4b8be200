#include "protocol/scheduling/leader.h"

#include "protocol/batching.h"
#include "protocol/commit/late_commit.h"
#include "protocol/durability/mirror_rule.h"
#include "protocol/durability/takeover_rule.h"
#include "protocol/scheduling/cluster_model.h"
#include "protocol/scheduling/member_assignments.h"
#include "protocol/scheduling/stage_status.h"
#include "protocol/scheduling/start_gate.h"

namespace farpipe {
namespace {

// A long first step waits this long for the coordinator's shares.
constexpr Duration kMaxSharesWait = seconds(30);

const Placement* FindPlacement(const StageSummary* summary,
                               std::map<Step, Placement> StageSummary::*placements, Step step) {
  return summary != nullptr ? FindOrNull(summary->*placements, step) : nullptr;
}

// Adds to the sorted `steps` the retained snapshots whose only files cannot be read at present.
// `view` lacks those, but their disks must not be retired.
void AddUnreadableSnapshots(const Context& context, const StageView& view,
                            const Inbox<Inventory>& inventories, std::vector<Step>& steps) {
  std::set<Step> all_steps(steps.begin(), steps.end());
  inventories.ForEach([&](const WorkerInfo&, const Inventory& inventory) {
    if (inventory.stage != view.stage || inventory.epoch != context.epoch) return;
    for (const Step step : inventory.unconfirmed_steps) {
      if (step <= view.committed_step && !view.states.contains(step) &&
          context.retention.IsRetainedSnapshot(step, view.committed_step)) {
        all_steps.insert(step);
      }
    }
  });
  steps.assign(all_steps.begin(), all_steps.end());
}

Duration FindReportedUnavailability(const StageView& view) {
  Duration duration{};
  for (const ReplicaView& replica : view.replicas) {
    duration = std::max(duration, view.GetReportedUnavailability(replica));
  }
  return duration;
}

}  // namespace

Leader::Leader(Context& context, Stage stage, Overlay& overlay, const Ledger& ledger,
               InvalidationLog& invalidations, const StageInboxes& inboxes)
    : context_(context),
      stage_(stage),
      overlay_(overlay),
      ledger_(ledger),
      inboxes_(inboxes[stage.value()]),
      committer_(context, stage, overlay.membership(), ledger, invalidations, inboxes_),
      run_(context, overlay.membership(), ledger, inboxes),
      copy_planner_(context, stage, overlay.membership()),
      catch_up_planner_(context, overlay.membership()),
      report_gate_(context.now),
      shares_deadline_(context.now + (ComputeStartDelay(context.options) > Duration()
                                          ? kMaxSharesWait
                                          : Duration())) {}

// Assignments from an old commit, or from a part of the stage, would make replicas discard good
// work.
bool Leader::HasCurrentReports(const StageView& view) {
  const bool is_alone =
      overlay_.membership().ListReachable().size() == 1 && !context_.options.join_addresses.empty();
  // A guest can lead before the standby's promotion. Its summary would then lack the standby's
  // state, and the leaders that join a replay at that moment would go back to the last checkpoint.
  const auto has_state = [](const ReplicaView& replica) {
    return !replica.inventory->states.empty();
  };
  const bool awaits_standby = !overlay_.membership().ListStandbys(stage_).empty() &&
                              IsTakenOver(view) && std::ranges::none_of(view.replicas, has_state);
  // Before the first commit, a few late replicas have little work to lose.
  const bool has_enough_reports =
      view.has_all_reports || (view.agreed_step == Step(0) && IsStartingLongSteps(context_) &&
                               IsNearlyAll(view.replicas.size(), view.replica_count));
  const bool has_reports = report_gate_.Update(
      context_.now, view.replica_count, has_enough_reports && !is_alone && !awaits_standby,
      ComputeBatchingDelay(context_, overlay_.membership()));
  return has_reports && view.reported_agreed_step <= view.agreed_step;
}

StageSummary Leader::SummarizeStates(const StageView& view) const {
  StageSummary summary{stage_, context_.epoch, view.agreed_step};
  for (const auto& [step, state] : view.states) {
    summary.available_steps.insert(step);
    if (!context_.retention.IsSnapshotStep(step)) continue;
    if (SpansSites(state.confirmed_holders)) summary.mirrored_steps.insert(step);
    if (!state.disk_holders.empty() && !copy_planner_.CanAddCopy(view, state, true)) {
      summary.copied_steps.insert(step);
    }
  }
  summary.final_sites = copy_planner_.ListFinalSites(view);
  if (summary.final_sites.size() > 1) {
    summary.unmirrored_steps = copy_planner_.ListUncopyableSteps(view);
    for (const Step step : summary.unmirrored_steps) {
      if (!view.states.contains(step) && !context_.pins.Contains(step)) {
        summary.missing_steps.insert(step);
      }
    }
  }
  if (!summary.copied_steps.empty() || !summary.final_sites.empty()) {
    summary.mirror_checksum = context_.GetMirrorChecksum();
  }
  SummarizeTakeover(context_, overlay_.membership(), view, summary);
  summary.mirroring_step = context_.mirroring_step;
  summary.takeover.mirroring_step = context_.takeover_mirroring_step;
  return summary;
}

void Leader::PublishTimes(const StageView& view) {
  // The solver needs every stage. While a cluster starts, this saves many short-lived sessions.
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return;
  }
  Step unstarted_step = view.newest_state_step + 1;
  for (const auto& [step, plan] : plans_) {
    if (plan.has_started()) unstarted_step = std::max(unstarted_step, step + 1);
  }
  if (const WorkerInfo* coordinator = overlay_.membership().FindCoordinator()) {
    StageTimes times = times_reporter_.Update(view, unstarted_step);
    times.has_suspect = committer_.NeedsAuditors();
    times.overrun_standbys = catch_up_planner_.ListOverrunStandbys();
    overlay_.Publish(coordinator->name, std::move(times));
  }
}

const StageShares* Leader::FindShares() const {
  const WorkerInfo* coordinator = overlay_.membership().FindCoordinator();
  return coordinator != nullptr ? inboxes_.shares.Find(coordinator->name) : nullptr;
}

// The first few replicas of a large cluster must not take the whole first step.
bool Leader::MayPlan(const StageView& view) const {
  const auto has_work = [](const ReplicaView& replica) {
    return replica.progress != nullptr && !replica.progress->steps.empty();
  };
  return !plans_.empty() || FindShares() != nullptr || context_.now >= shares_deadline_ ||
         std::any_of(view.replicas.begin(), view.replicas.end(), has_work);
}

// Plans exist one step ahead of the work, so that subscriptions are in place when it starts. The
// plan of the base step remains for replicas that are still receiving its sums.
void Leader::UpdatePlans(const StageView& view) {
  const Step last_step = std::min(
      context_.GetFinalStep(), view.newest_state_step + 2 + context_.GetTraining().GetMaxDelay());
  std::erase_if(plans_, [&](const auto& entry) {
    return entry.first < view.base_step || entry.first > last_step;
  });
  std::erase_if(site_roots_, [&](const auto& entry) { return !plans_.contains(entry.first); });
  for (Step step = view.base_step + 1; step <= last_step; ++step) {
    plans_.try_emplace(step, context_, step);
  }
  for (auto& [step, plan] : plans_) {
    plan.Update(
        view, FindShares(), overlay_.membership(),
        FindPlacement(run_.FindSummary(stage_ - 1), &StageSummary::forward_placements, step));
  }
}

bool Leader::AddPlanAssignment(const StageView& view, const StepPlan& plan,
                               AssignmentsByWorker& assignment) {
  const Step step = plan.step();
  SiteRoots& site_roots = site_roots_[step];
  const SiteRoots* previous_roots = FindOrNull(site_roots_, step - 1);
  if (previous_roots != nullptr && (site_roots.empty() || !plan.has_started())) {
    site_roots = *previous_roots;
  }
  std::vector<MemberAssignment> member_assignment = CreateMemberAssignment(
      context_, overlay_.membership(), view, plan,
      {FindPlacement(run_.FindSummary(stage_ - 1), &StageSummary::forward_placements, step),
       FindPlacement(run_.FindSummary(stage_ + 1), &StageSummary::backward_placements, step)},
      site_roots);
  // Once a total exists that this tree did not produce, the replicas get that one instead.
  const bool uses_tree = plan.UsesTree(view);
  for (size_t member = 0; member < member_assignment.size(); ++member) {
    auto& [tasks, reduction] = member_assignment[member];
    Assignment& worker_assignment = assignment[plan.members()[member]->GetName()];
    if (step > view.base_step) worker_assignment.tasks[step] = std::move(tasks);
    if (uses_tree) worker_assignment.reductions[step] = std::move(reduction);
  }
  if (!committer_.NeedsWholeUpdate(step)) {
    update_planner_.AddAssignments(view, plan, committer_.evidence(), assignment);
  }
  const bool breaks_tie = step > view.base_step && committer_.NeedsAudit(step) &&
                          AddAuditAssignment(committer_.evidence(), view, plan, assignment);
  if (step <= view.agreed_step || !context_.NeedsValidation(step)) return breaks_tie;
  const StageSummary* next_summary = run_.FindSummary(stage_ + 1);
  const ValidationAuditOptions options{
      context_.GetValidationGroupCount(), committer_.NeedsValidationAudit(step),
      next_summary != nullptr && next_summary->receipts.contains(step)};
  return AddValidationAudits(committer_.evidence(), view, plan, options, assignment) || breaks_tie;
}

void Leader::PublishAssignments(const StageView& view, AssignmentsByWorker& assignment,
                                const std::optional<CommitProposal>& proposal) {
  catch_up_planner_.AddAssignments(view, assignment);
  for (const ReplicaView& replica : view.replicas) {
    assignment[replica.GetName()].replaced_step = view.FindReplacedStep(replica);
  }
  for (const WorkerName& name : replay_gate_.ListProtectedReplicas(context_.now, view, run_)) {
    assignment.erase(name);
  }
  for (auto& [worker, worker_assignment] : assignment) {
    worker_assignment.stage = stage_;
    worker_assignment.epoch = context_.epoch;
    worker_assignment.base_step = view.base_step;
    worker_assignment.agreed_step = view.agreed_step;
    std::erase_if(worker_assignment.reductions,
                  [oldest = worker_assignment.oldest_needed_total](const auto& entry) {
                    return entry.first < oldest;
                  });
    worker_assignment.unavailability_ms = static_cast<int32_t>(
        std::min<int64_t>(run_.GetUnavailability() / milliseconds(1), INT32_MAX));
    worker_assignment.proposal = proposal;
    worker_assignment.retention = run_.GetRetentionLimits();
    overlay_.Publish(worker, std::move(worker_assignment));
  }
}

void Leader::PublishCopyAssignments(const StageView& view) {
  auto copies = copy_planner_.PlanCopies(view, run_.GetRetentionLimits());
  const bool is_handed_over =
      handover_planner_.PlanHandover(view, run_.GetRetentionLimits().common_step, copies);
  for (const WorkerName& target : std::exchange(copy_targets_, {})) copies.try_emplace(target);
  for (const WorkerName& holder : view.stageless_holders) copies.try_emplace(holder);
  const bool needs_auditors = committer_.NeedsAuditors();
  for (const WorkerInfo* worker : overlay_.membership().ListReachable()) {
    if (!needs_auditors) break;
    if (worker->DelaysCommits()) copies.try_emplace(worker->name);
  }
  for (auto& [target, states] : copies) {
    if (!states.empty()) copy_targets_.insert(target);
    CopyAssignment assignment{stage_, context_.epoch, std::move(states)};
    // A target that begins to drain later must not take this for its own handover.
    const WorkerInfo* worker = overlay_.membership().FindReachable(target);
    if (is_handed_over && worker != nullptr && worker->is_draining) {
      assignment.handed_over_step = view.committed_step;
    }
    assignment.needs_auditors = needs_auditors;
    for (const StateSource& source : assignment.states) {
      const Step step = source.info.step;
      if (copy_planner_.IsOptional(view, step)) assignment.optional_steps.push_back(step);
    }
    if (ContainsValue(view.stageless_holders, target)) {
      assignment.retention = run_.GetRetentionLimits();
    }
    overlay_.Publish(target, std::move(assignment));
  }
}

void Leader::PublishSummary(const StageView& view, StageSummary summary) {
  summary.replaying = run_.IsReplaying();
  summary.mirroring_step = run_.GetRetentionLimits().mirroring_step;
  summary.takeover.mirroring_step = run_.GetRetentionLimits().takeover.mirroring_step;
  const Membership& membership = overlay_.membership();
  const auto is_leader = [&](const WorkerInfo* worker, Stage stage) {
    return stage >= Stage(0) && stage < Stage(context_.GetStageCount()) &&
           membership.FindLeader(stage) == worker;
  };
  const RunSummary run_summary = stage_ == Stage(0) ? run_.SummarizeRun(summary) : RunSummary();
  std::vector<const WorkerInfo*> receivers;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const WorkerInfo* leader = membership.FindLeader(stage);
    if (leader == nullptr || stage == stage_ || ContainsValue(receivers, leader)) continue;
    receivers.push_back(leader);
    if (stage_ == Stage(0)) overlay_.Publish(leader->name, run_summary);
    if (!is_leader(leader, stage_ - 1) && !is_leader(leader, stage_ + 1) &&
        (stage_ == Stage(0) || !is_leader(leader, Stage(0))))
      continue;
    StageSummary own_summary = summary;
    for (const auto& [step, plan] : plans_) {
      if (step <= view.base_step) continue;
      if (is_leader(leader, stage_ + 1))
        own_summary.forward_placements[step] = plan.CreatePlacement(true);
      if (is_leader(leader, stage_ - 1))
        own_summary.backward_placements[step] = plan.CreatePlacement(false);
    }
    overlay_.Publish(leader->name, std::move(own_summary));
  }
}

void Leader::RunLeaderRound(const std::set<WorkerName>& status_requesters) {
  StageView view(context_, stage_, overlay_.membership(), ledger_, inboxes_);
  if (!HasCurrentReports(view)) return;
  StageSummary summary = SummarizeStates(view);
  const StageShares* shares = FindShares();
  run_.Update(summary, FindReportedUnavailability(view),
              shares != nullptr ? shares->mirror_interval_steps : 0);
  if (run_.mirror_check()) context_.leader_check = run_.mirror_check();
  view.SetBaseStep(run_.GetBaseStep());
  const bool may_plan = MayPlan(view);
  if (may_plan) UpdatePlans(view);
  PublishTimes(view);

  committer_.CollectEvidence(view.base_step);
  AssignmentsByWorker assignment;
  bool is_tie_break_ordered = false;
  for (const auto& [step, plan] : plans_)
    is_tie_break_ordered |= AddPlanAssignment(view, plan, assignment);
  // Withholding receipts only delays a commit.
  std::string waiting_for;
  // Workers that start a run or a fork together must not commit in groups that have not met yet.
  const bool is_first_step =
      view.agreed_step == Step(0) || context_.retention.origin_steps.contains(view.agreed_step);
  // Nor must a machine that has met no other yet, whose results would go unaudited.
  const bool is_alone = !SpansMachines(overlay_.membership().ListReachable());
  if (!may_plan || ((is_first_step || is_alone) && copy_planner_.IsMeetingPeers())) {
    waiting_for = "the workers that are still joining";
  } else {
    summary.receipts = committer_.IssueReceipts();
    for (const WorkerName& name :
         lag_meter_.UpdateLag(context_, view, summary.receipts.contains(view.agreed_step + 1))) {
      assignment[name].is_lagging = true;
    }
    handover_planner_.WithholdReceipts(view, summary.receipts);
    summary.durable_steps =
        ListDurableSteps(view, committer_.evidence(), committer_.HasOpenSuspicion());
  }
  std::optional<CommitProposal> proposal = committer_.ProposeCommit(run_.ListNextReceipts(summary));
  if (!proposal) proposal = ProposeLateCommit(ledger_, run_.ListDurableSteps(summary));
  if (summary.epoch != context_.epoch ||
      !committer_.JudgeFailedUpdates(copy_planner_.IsMeetingPeers()) ||
      !committer_.ResolveDisputes(is_tie_break_ordered)) {
    return;
  }

  PublishAssignments(view, assignment, proposal);
  PublishCopyAssignments(view);
  PublishSummary(view, std::move(summary));
  if (status_requesters.empty()) return;
  if (waiting_for.empty()) waiting_for = committer_.DescribeWait();
  StatusReply reply = DescribeStage(context_, view, inboxes_.statistics, plans_, waiting_for);
  reply.stage.unmirrored_steps = copy_planner_.ListUnmirroredSteps(view);
  AddUnreadableSnapshots(context_, view, inboxes_.inventories, reply.stage.unmirrored_steps);
  reply.stage.has_single_copy = copy_planner_.HasSingleCopy(view);
  reply.mirror_checksum = context_.GetMirrorChecksum();
  reply.stage.lost_pins = copy_planner_.ListLostPins(view);
  for (WorkerStatus& worker : reply.workers) {
    if (worker.error.empty() && worker.state == "catching_up") {
      worker.error = catch_up_planner_.DescribeRestarts(worker.name);
    }
  }
  for (const WorkerName& requester : status_requesters) overlay_.Send(requester, reply);
}

}  // namespace farpipe
