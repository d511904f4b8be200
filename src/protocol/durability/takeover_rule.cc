#include "protocol/durability/takeover_rule.h"

#include "protocol/durability/mirror_rule.h"
#include "protocol/durability/second_site.h"
#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

// Whether the other stages keep their states of `step` for a standby that has come only that far.
bool IsWithinReach(const Context& context, const StageView& view, Step step) {
  const int64_t lag_steps = view.agreed_step - step;
  if (lag_steps <= 1 || lag_steps > kMaxLagSteps) return lag_steps <= 1;
  const int64_t extra_count = 1 - context.retention.CountCommitsUntilExpiry(step, view.agreed_step);
  return static_cast<double>(extra_count *
                             CountParameters(*context.options.definition, view.stage)) *
             kStateBytesPerParameter <=
         kMaxStandbyCheckpointBytes;
}

bool DoAllStagesSpanSites(const Context& context, const Membership& membership) {
  for (Stage stage; stage < Stage(context.GetStageCount()); ++stage) {
    const WorkerList& replicas = membership.ListReplicas(stage);
    if (replicas.empty() || replicas.front()->site == replicas.back()->site) return false;
  }
  return true;
}

}  // namespace

bool IsTakenOver(const StageView& view) {
  const auto is_guest = [&](const ReplicaView& replica) {
    return replica.worker_info->has_home_stage && replica.worker_info->stage != view.stage;
  };
  return !view.replicas.empty() && std::ranges::all_of(view.replicas, is_guest);
}

std::optional<Step> FindStandbyStep(const ReplicaView& standby) {
  const std::vector<HeldState>& states = standby.inventory->states;
  if (states.empty()) return std::nullopt;
  return standby.FollowTotals(states.back().info.step);
}

void SummarizeTakeover(const Context& context, const Membership& membership, const StageView& view,
                       StageSummary& summary) {
  if (context.options.settings.rebalance_delay_ms == 0) return;
  TakeoverSummary& takeover = summary.takeover;
  // Each change of these steps reaches every replica, and the commit rule covers such a run.
  const bool is_spread = DoAllStagesSpanSites(context, membership);
  for (const auto& [step, state] : view.states) {
    if (!is_spread && step <= view.agreed_step &&
        SpansSites(ListWorkingDisks(state.resumable_holders))) {
      takeover.mirrored_steps.insert(step);
    }
  }
  for (const ReplicaView& standby : view.standbys) {
    const std::optional<Step> step = FindStandbyStep(standby);
    if (step && IsWithinReach(context, view, *step)) {
      takeover.standby_step = std::max(takeover.standby_step, step);
    }
  }
  if (view.states.contains(view.agreed_step) || !view.has_all_reports) return;
  std::optional<Step> newest_step;
  for (const ReplicaView& replica : view.replicas) {
    const std::vector<HeldState>& states = replica.inventory->states;
    if (states.empty() || !view.states.contains(states.back().info.step)) continue;
    const Step last_step = std::min(*FindStandbyStep(replica), view.agreed_step);
    for (Step step = states.back().info.step; step <= last_step; ++step) {
      summary.available_steps.insert(step);
    }
    newest_step = std::max(newest_step, std::optional(last_step));
  }
  takeover.lacks_agreed_state =
      newest_step != view.agreed_step &&
      (IsTakenOver(view) ||
       (newest_step && IsShortReplay(context.retention, *newest_step, view.agreed_step)));
}

bool IsShortReplay(const RetentionPolicy& policy, Step step, Step agreed_step) {
  return agreed_step - step <= (policy.commit_every == 1 ? kMaxLagSteps : 1);
}

void MergeTakeoverSummary(const TakeoverSummary& summary, TakeoverSummary& common) {
  if (summary.standby_step) {
    common.standby_step =
        std::min(common.standby_step.value_or(*summary.standby_step), *summary.standby_step);
  }
  std::erase_if(common.mirrored_steps,
                [&](Step step) { return !summary.mirrored_steps.contains(step); });
  common.mirroring_step = std::max(common.mirroring_step, summary.mirroring_step);
  common.lacks_agreed_state |= summary.lacks_agreed_state;
}

TakeoverSteps ComputeTakeoverSteps(const RetentionPolicy& policy, const StageSummary& common,
                                   Step agreed_step, const RetentionLimits& limits,
                                   const TakeoverSteps& previous, int mirror_interval_steps) {
  if (limits.common_step >= policy.final_step) return {.mirrored_step = policy.final_step};
  const TakeoverSummary& takeover = common.takeover;
  TakeoverSteps steps;
  if (takeover.standby_step || takeover.lacks_agreed_state) {
    steps.standby_step = std::min(takeover.standby_step.value_or(agreed_step), limits.common_step);
  }
  if (!takeover.mirrored_steps.empty()) steps.mirrored_step = *takeover.mirrored_steps.rbegin();
  if (mirror_interval_steps <= 0) return steps;
  const Step chosen_step = std::max(previous.mirroring_step, takeover.mirroring_step);
  if (chosen_step > steps.mirrored_step && common.available_steps.contains(chosen_step)) {
    steps.mirroring_step = chosen_step;
    return steps;
  }
  // A snapshot's mirror serves a takeover too.
  if (limits.mirroring_step > Step(0)) return steps;
  for (const Step step : common.available_steps) {
    if (step <= agreed_step && step - steps.mirrored_step >= mirror_interval_steps &&
        step.value() % policy.commit_every == 0) {
      steps.mirroring_step = step;
    }
  }
  return steps;
}

}  // namespace farpipe
