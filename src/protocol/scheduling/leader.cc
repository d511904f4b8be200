#include "protocol/scheduling/leader.h"

#include "protocol/batching.h"
#include "protocol/scheduling/plan_orders.h"
#include "protocol/scheduling/site_lanes.h"
#include "protocol/scheduling/stage_status.h"

namespace farpipe {
namespace {

constexpr float kSpeedTolerance = 0.08F;

const Placement* FindPlacement(const StageSummary* summary, Step step) {
  return summary != nullptr ? FindOrNull(summary->placements, step) : nullptr;
}

}  // namespace

Leader::Leader(Context& context, Overlay& overlay, const Ledger& ledger,
               InvalidationLog& invalidations, const LeaderInboxes& inboxes)
    : context_(context),
      overlay_(overlay),
      ledger_(ledger),
      inboxes_(inboxes),
      committer_(context, context.options.stage, overlay.membership(), ledger, invalidations,
                 inboxes),
      run_(context, overlay.membership(), ledger, inboxes.summaries),
      copy_planner_(context, overlay.membership()),
      catch_up_planner_(context, overlay.membership()),
      rebalancer_(context, overlay.membership(), run_),
      donor_(context),
      start_gate_(context),
      exchange_timer_(context),
      report_gate_(context.now) {}

// Orders from an old commit, or from a part of the stage, would make replicas discard good work.
bool Leader::IsInformed(const StageView& view) {
  const bool is_alone =
      overlay_.membership().ListReachable().size() == 1 && !context_.options.join_addresses.empty();
  const bool has_reports =
      report_gate_.Update(context_.now, view.replica_count, view.has_all_reports && !is_alone,
                          ComputeBatchingDelay(context_, overlay_.membership()));
  return has_reports && view.reported_commit_step <= view.commit_step;
}

StageSummary Leader::SummarizeStates(const StageView& view) const {
  StageSummary summary{context_.options.stage, context_.epoch, view.commit_step};
  for (const auto& [step, state] : view.states) {
    summary.available_steps.insert(step);
    if (context_.retention.IsSnapshotStep(step) && copy_planner_.IsMirrored(state)) {
      summary.mirrored_steps.insert(step);
    }
  }
  return summary;
}

// Speeds are sampled once per step and after a large change, so that their noise causes no traffic.
std::vector<Capacities> Leader::UpdateCapacities(const StageView& view) {
  Capacities current;
  for (const ReplicaView& replica : view.replicas) {
    if (!view.IsCurrent(replica, view.front_step + 1)) continue;
    SiteCapacity& capacity = current[replica.presence->site];
    ++capacity.replica_count;
    capacity.microbatches_per_second += replica.GetMicrobatchesPerSecond();
  }
  const auto is_similar = [](const auto& left, const auto& right) {
    const float speed = right.second.microbatches_per_second;
    return left.first == right.first && left.second.replica_count == right.second.replica_count &&
           std::abs(left.second.microbatches_per_second - speed) <= kSpeedTolerance * speed;
  };
  if (std::exchange(capacities_step_, view.front_step) != view.front_step ||
      !std::equal(current.begin(), current.end(), capacities_.begin(), capacities_.end(),
                  is_similar)) {
    capacities_ = std::move(current);
  }
  std::vector<Capacities> all;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const StageSummary* summary = run_.FindSummary(stage);
    if (summary == nullptr && stage != context_.options.stage) return {};
    all.push_back(stage == context_.options.stage ? capacities_ : summary->capacities);
  }
  return all;
}

void Leader::UpdateMoves(const StageView& view, const std::vector<Capacities>& capacities) {
  if (context_.IsFirstStage() && !plans_.empty()) {
    rebalancer_.Update(capacities, plans_.rbegin()->second.lanes().shares, donor_.spare_replicas());
  }
  const StageSummary* first_stage = run_.FindSummary(Stage(0));
  donor_.Update(view, first_stage != nullptr && !context_.IsFirstStage() ? first_stage->moves
                                                                         : rebalancer_.moves());
}

// Plans exist one step ahead of the work, so that subscriptions are in place when it starts. The
// plan of the base step remains for replicas that are still receiving its sums.
void Leader::UpdatePlans(const StageView& view, const std::vector<Capacities>& capacities) {
  const Step last_step =
      std::min(context_.GetFinalStep(), view.front_step + 2 + context_.GetTraining().update_delay);
  std::erase_if(plans_, [&](const auto& entry) {
    return entry.first < view.base_step || entry.first > last_step;
  });
  for (Step step = view.base_step + 1; step <= last_step; ++step) {
    // Stage 0 may plan the step later, and will probably keep its shares.
    const StepPlan* previous = FindOrNull(plans_, step - 1);
    plans_.try_emplace(step, context_, step,
                       previous != nullptr ? previous->lanes().shares : SiteShares());
  }
  if (context_.IsFirstStage()) exchange_timer_.Update(view);
  const StageSummary* first_stage = run_.FindSummary(Stage(0));
  const ScaleThresholds& thresholds = context_.options.thresholds;
  const Capacities site_speeds = context_.IsFirstStage()
                                     ? FindSlowestStages(capacities, thresholds.min_lane_replicas)
                                     : Capacities();
  for (auto& [step, plan] : plans_) {
    SiteLanes lanes = plan.lanes();
    if (context_.IsFirstStage() && (!plan.is_imminent() || lanes.shares.empty())) {
      lanes.shares = ChooseSiteShares(capacities, context_.GetTraining().microbatches, lanes.shares,
                                      thresholds, exchange_timer_.EstimateDuration());
    } else if (first_stage != nullptr && first_stage->lanes.contains(step)) {
      lanes = first_stage->lanes.at(step);
    }
    plan.Update(view, lanes, site_speeds, donor_.leavers());
  }
}

bool Leader::AddPlanOrders(const StageView& view, const StepPlan& plan,
                           OrdersByWorker& orders) const {
  const Step step = plan.step();
  const Stage stage = context_.options.stage;
  std::vector<MemberOrders> member_orders =
      CreateMemberOrders(context_, overlay_.membership(), view, plan,
                         {FindPlacement(run_.FindSummary(stage - 1), step),
                          FindPlacement(run_.FindSummary(stage + 1), step)});
  const bool breaks_tie = step > view.base_step && committer_.NeedsAudit(step) &&
                          AddAuditOrders(committer_.evidence(), plan, member_orders);
  // Once a total exists that this tree did not produce, the replicas get that one instead.
  const bool uses_tree = plan.UsesTree(view);
  for (size_t member = 0; member < member_orders.size(); ++member) {
    auto& [tasks, reduction] = member_orders[member];
    Orders& worker_orders = orders[plan.members()[member]->GetName()];
    if (step > view.base_step) worker_orders.tasks[step] = std::move(tasks);
    if (uses_tree) worker_orders.reductions[step] = std::move(reduction);
  }
  return breaks_tie;
}

void Leader::PublishOrders(const StageView& view, OrdersByWorker& orders,
                           const std::optional<CommitProposal>& proposal) {
  catch_up_planner_.BeginRound(view);
  Step oldest_needed_total = view.base_step + 1;
  for (const ReplicaView& replica : view.replicas) {
    oldest_needed_total = std::min(
        oldest_needed_total, catch_up_planner_.AddOrders(view, replica, orders[replica.GetName()]));
  }
  for (auto& [worker, worker_orders] : orders) {
    worker_orders.stage = context_.options.stage;
    worker_orders.epoch = context_.epoch;
    worker_orders.base_step = view.base_step;
    worker_orders.oldest_needed_total = oldest_needed_total;
    std::erase_if(worker_orders.reductions,
                  [&](const auto& entry) { return entry.first < oldest_needed_total; });
    worker_orders.proposal = proposal;
    worker_orders.move_to = donor_.FindMove(worker, plans_);
    worker_orders.retention = run_.GetRetentionLimits();
    overlay_.Publish(worker, std::move(worker_orders));
  }
}

void Leader::PublishCopyOrders(const StageView& view) {
  auto copies = copy_planner_.PlanCopies(view, run_.GetRetentionLimits());
  for (const WorkerName& target : std::exchange(copy_targets_, {})) copies.try_emplace(target);
  for (auto& [target, states] : copies) {
    if (!states.empty()) copy_targets_.insert(target);
    overlay_.Publish(target, CopyOrders{context_.options.stage, context_.epoch, std::move(states)});
  }
}

void Leader::PublishSummary(const StageView& view, StageSummary summary) {
  summary.replaying = run_.IsReplaying();
  summary.mirroring_step = run_.GetRetentionLimits().mirroring_step;
  summary.capacities = capacities_;
  summary.moves = rebalancer_.moves();
  for (const auto& [step, plan] : plans_) {
    if (context_.IsFirstStage()) summary.lanes[step] = plan.lanes();
  }
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const Presence* leader = overlay_.membership().FindLeader(stage);
    if (leader == nullptr || stage == summary.stage) continue;
    summary.spare_replicas =
        stage == Stage(0) ? donor_.spare_replicas() : std::vector<SpareReplica>();
    summary.placements.clear();
    for (const auto& [step, plan] : plans_) {
      if (step > view.base_step && std::abs(stage - summary.stage) == 1) {
        summary.placements[step] = plan.CreatePlacement(stage > summary.stage);
      }
    }
    overlay_.Publish(leader->name, summary);
  }
}

void Leader::Advance(const std::set<WorkerName>& status_requesters) {
  StageView view(context_, overlay_.membership(), ledger_, inboxes_);
  if (!IsInformed(view)) return;
  StageSummary summary = SummarizeStates(view);
  run_.Update(summary);
  view.SetBaseStep(run_.GetBaseStep());
  const std::vector<Capacities> capacities = UpdateCapacities(view);
  UpdateMoves(view, capacities);
  second_site_gate_.Update(view);
  const bool may_plan = start_gate_.Update(view, capacities, run_.FindSummary(Stage(0)));
  if (may_plan) UpdatePlans(view, capacities);

  committer_.CollectEvidence(view.base_step);
  OrdersByWorker orders;
  bool is_tie_break_ordered = false;
  for (const auto& [step, plan] : plans_) is_tie_break_ordered |= AddPlanOrders(view, plan, orders);
  // Withholding receipts only delays a commit.
  std::string waiting_for;
  if (!may_plan) {
    waiting_for = "the workers that are still joining";
  } else if (!second_site_gate_.is_open()) {
    waiting_for = "a replica in a second site to catch up";
  } else {
    summary.receipts = committer_.IssueReceipts();
  }
  const std::optional<CommitProposal> proposal =
      committer_.ProposeCommit(run_.ListNextReceipts(summary));
  if (!committer_.ResolveDisputes(is_tie_break_ordered)) return;

  PublishOrders(view, orders, proposal);
  PublishCopyOrders(view);
  PublishSummary(view, std::move(summary));
  if (status_requesters.empty()) return;
  if (waiting_for.empty()) waiting_for = committer_.DescribeWait();
  const StatusReply reply = DescribeStage(context_, view, inboxes_.statistics, plans_, waiting_for);
  for (const WorkerName& requester : status_requesters) overlay_.Send(requester, reply);
}

}  // namespace farpipe
