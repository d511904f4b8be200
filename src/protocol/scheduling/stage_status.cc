#include "protocol/scheduling/stage_status.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/durability/catch_up_planner.h"
#include "protocol/durability/takeover_rule.h"

namespace farpipe {
namespace {

WorkerStatus DescribeReplica(const StageView& view, const ReplicaView& replica,
                             const StepPlan* plan) {
  const WorkerInfo& worker_info = *replica.worker_info;
  WorkerStatus status{worker_info.name, view.stage, worker_info.site, worker_info.address};
  status.error = worker_info.disk_error;
  if (!replica.inventory->states.empty()) {
    status.state_step = replica.inventory->states.back().info.step;
  }
  if (replica.progress != nullptr) {
    status.microbatch_seconds = static_cast<double>(replica.progress->costs.GetTotal()) * 1e-6;
  }
  const Step step = plan != nullptr ? plan->step() : view.newest_state_step;
  if (const StepProgress* progress = replica.FindProgress(step)) {
    status.assigned_microbatches = progress->assigned.size();
    status.finished_microbatches = progress->summed.size();
  }
  const auto is_old = [&](Step unresumable_step) { return unresumable_step < view.committed_step; };
  if (worker_info.is_fetching_log ||
      std::ranges::any_of(replica.inventory->unresumable_steps, is_old)) {
    status.state = "catching_up";
    return status;
  }
  if (view.IsCurrent(replica, step)) {
    const StepProgress* progress = replica.FindProgress(step);
    const bool has_other_work =
        progress != nullptr && progress->other_work_us > 0 && worker_info.hosted_stages.size() > 1;
    status.state = status.assigned_microbatches > 0 || has_other_work ? "computing" : "standby";
    return status;
  }
  // The totals reach a site without a share a few steps late.
  const auto is_in_site = [&](const ReplicaView* member) {
    return member->worker_info->site == worker_info.site && member->FindProgress(step) != nullptr &&
           !member->FindProgress(step)->assigned.empty();
  };
  const bool is_remote_standby = plan != nullptr && !plan->members().empty() &&
                                 std::ranges::none_of(plan->members(), is_in_site) &&
                                 status.state_step &&
                                 CatchUpPlanner::HasTotalsAfter(view, *status.state_step);
  status.state = is_remote_standby ? "standby" : "catching_up";
  if (status.error.empty() && status.state_step &&
      *status.state_step < view.base_step - CatchUpPlanner::kMaxLagSteps) {
    status.error = fmt::format("it is {} steps behind, and its link is too slow to catch up",
                               view.base_step - *status.state_step);
  }
  return status;
}

void DescribeWait(const Context& context, const StageView& view, const StepPlan* plan,
                  StatusReply& reply) {
  std::string& waiting_for = reply.stage.waiting_for;
  const Step step = view.base_step + 1;
  if (step > context.GetFinalStep()) return;
  if (std::none_of(view.replicas.begin(), view.replicas.end(), [&](const ReplicaView& replica) {
        return replica.GetUsableStep(view.base_step) >= view.base_step;
      })) {
    reply.is_blocked = true;
    waiting_for = view.states.contains(view.base_step) || view.base_step == Step(0)
                      ? fmt::format("a replica to load the state after step {}", view.base_step)
                      : fmt::format(
                            "a worker that holds the state after step {}; replay starts "
                            "after runtime.replay_delay_ms",
                            view.base_step);
    if (std::ranges::any_of(view.replicas, [](const ReplicaView& replica) {
          return replica.worker_info->lacks_initial_weights;
        })) {
      waiting_for =
          "the weights that the run started from; restore data.initial_weights, and restart one of "
          "its workers";
    }
  } else if (view.states.contains(step)) {
    reply.is_blocked = !waiting_for.empty();
  } else if (!waiting_for.empty()) {
    reply.is_blocked = true;
  } else if (view.totals.contains(step) || plan == nullptr) {
    waiting_for = "its update";
  } else {
    std::vector<std::string> shares;
    for (const WorkerStatus& worker : reply.workers) {
      const int remaining_count = worker.assigned_microbatches - worker.finished_microbatches;
      if (remaining_count > 0 && shares.size() < 4) {
        shares.push_back(fmt::format("{} on {}", remaining_count, worker.name));
      }
    }
    waiting_for = shares.empty() ? "the sums of its replicas"
                                 : fmt::format("microbatches: {}", fmt::join(shares, ", "));
  }
}

}  // namespace

StatusReply DescribeStage(const Context& context, const StageView& view,
                          const Inbox<Statistics>& statistics,
                          const std::map<Step, StepPlan>& plans,
                          const std::string& missing_for_receipt) {
  StatusReply reply{{view.stage, context.GetName(), missing_for_receipt},
                    view.base_step,
                    view.base_step < view.agreed_step};
  for (const auto& [step, state] : view.states) {
    if (step <= view.newest_state_step) reply.stage.metrics = *state.info.metrics;
    for (const WorkerInfo* holder : state.resumable_holders) {
      reply.stage.checkpoint_holders[step].push_back(holder->name);
    }
  }
  const StepPlan* plan = FindOrNull(plans, view.newest_state_step + 1);
  for (const ReplicaView& replica : view.replicas) {
    reply.workers.push_back(DescribeReplica(view, replica, plan));
    if (replica.GetUsableStep(view.agreed_step) >= view.agreed_step - 1) {
      reply.stage.current_replicas.push_back(replica.GetName());
    }
    if (const Statistics* found = statistics.Find(replica.GetName())) {
      reply.workers.back().sent_bytes = found->sent_bytes;
      reply.workers.back().stage_counters = found->stage_counters;
      reply.workers.back().relayed_peers = found->relayed_peers;
    }
  }
  for (const ReplicaView& standby : view.standbys) {
    reply.stage.standby_steps[standby.GetName()] = FindStandbyStep(standby);
  }
  DescribeWait(context, view, plan, reply);
  return reply;
}

}  // namespace farpipe
