#include "protocol/scheduling/lag_meter.h"

#include "protocol/durability/mirror_rule.h"

namespace farpipe {
namespace {

// Covers one of the waits that recur after kMaxLagSteps.
constexpr size_t kStepsPerWait = 11;
// A shorter wait is a few round trips, which is the usual price of a second site.
constexpr Duration kMinWaitDuration = milliseconds(500);
// A pause or a catch-up causes fewer waits.
constexpr int kMinWaitCount = 3;
// In a large stage, a whole site's replicas leave, and take its gateways and roles with them. So
// the waits must outlast a transition and a trial of StandbySelector, which may end them.
constexpr int kMinLargeStageWaitCount = 8;
// One wait suffices if it has both lengths.
constexpr Duration kMaxWaitDuration = seconds(30);
constexpr int kMaxWaitSteps = 10;

// If one machine has computed `step`, which lacks only the audit of a microbatch in another site,
// returns that machine's site. Otherwise returns an empty string.
std::string FindUnauditedSite(const Context& context, const StageView& view, Step step) {
  const StateView* state = FindOrNull(view.states, step);
  if (state == nullptr || context.NeedsValidation(step) || !SpansSites(state->memory_holders) ||
      (context.retention.IsCheckpointStep(step) && !SpansSites(state->resumable_holders))) {
    return "";
  }
  const auto has_microbatches = [&](const ReplicaView& replica) {
    const StepProgress* progress = replica.FindProgress(step);
    return progress != nullptr && !progress->summed.empty();
  };
  WorkerList workers;
  const auto first = std::ranges::find_if(view.replicas, has_microbatches);
  if (first == view.replicas.end()) return "";
  for (const ReplicaView& replica : view.replicas) {
    if (has_microbatches(replica) || replica.worker_info->site == first->worker_info->site) {
      workers.push_back(replica.worker_info);
    }
  }
  return SpansSites(workers) || SpansMachines(workers) ? "" : first->worker_info->site;
}

// Returns the replicas of the sites that lack the next step's total or the inputs of its audit,
// once the stage has computed all that it can before that step is agreed.
std::set<WorkerName> ListLateReplicas(const Context& context, const StageView& view) {
  if (view.base_step != view.agreed_step ||
      view.newest_state_step < view.base_step + kMaxUncommittedSteps) {
    return {};
  }
  std::set<std::string_view> supplied_sites;
  for (const ReplicaView& replica : view.replicas) {
    const std::optional<Step> step = replica.GetUsableStep(view.base_step);
    if (step && replica.FollowTotals(*step) > view.base_step) {
      supplied_sites.insert(replica.worker_info->site);
    }
  }
  const std::string unaudited_site = FindUnauditedSite(context, view, view.base_step + 1);
  if (!unaudited_site.empty()) supplied_sites = {unaudited_site};
  std::set<WorkerName> names;
  for (const ReplicaView& replica : view.replicas) {
    if (!supplied_sites.contains(replica.worker_info->site)) names.insert(replica.GetName());
  }
  return names;
}

// Returns the only replica that is not in `late_names`, if it hosts every stage and the others are
// in one site. While it computes, each audit crosses the link, which no audit of theirs would.
const ReplicaView* FindLoneComputingReplica(const Context& context, const StageView& view,
                                            const std::set<WorkerName>& late_names) {
  if (late_names.size() + 1 != view.replicas.size()) return nullptr;
  const ReplicaView* lone_replica = nullptr;
  std::set<std::string_view> late_sites;
  bool has_successor = false;  // Joiners that are still loading a state displace no replica.
  for (const ReplicaView& replica : view.replicas) {
    if (late_names.contains(replica.GetName())) {
      late_sites.insert(replica.worker_info->site);
      has_successor |= replica.GetUsableStep(view.base_step) >= view.base_step;
    } else if (std::ssize(replica.worker_info->hosted_stages) == context.GetStageCount()) {
      lone_replica = &replica;
    }
  }
  return has_successor && late_sites.size() == 1 ? lone_replica : nullptr;
}

// Returns how long `names` would compute a step, if every stage had the costs of this one.
Duration EstimateComputeDuration(const Context& context, const StageView& view,
                                 const std::set<WorkerName>& names) {
  double microbatches_per_us = 0;
  for (const WorkerName& name : names) {
    microbatches_per_us += 1 / static_cast<double>(view.FindReplica(name)->costs.GetTotal());
  }
  const int task_count = context.GetTraining().microbatches * context.GetStageCount();
  return std::chrono::microseconds(static_cast<int64_t>(task_count / microbatches_per_us));
}

}  // namespace

// The waits must have taken two thirds of the time since one of them began.
bool LagMeter::IsWaitExcessive(Duration step_duration, int min_wait_count) const {
  if (steps_.front().wait_duration >= std::max(kMaxWaitDuration, kMaxWaitSteps * step_duration)) {
    return true;
  }
  StepTimes total;
  int wait_count = 0;
  for (const StepTimes& times : steps_) {
    total.duration += times.duration;
    if (times.wait_duration < kMinWaitDuration) continue;
    total.wait_duration += times.wait_duration;
    if (++wait_count >= min_wait_count && 3 * total.wait_duration >= 2 * total.duration)
      return true;
  }
  return false;
}

std::set<WorkerName> LagMeter::UpdateLag(const Context& context, const StageView& view,
                                         bool has_receipt) {
  if (context.options.settings.rebalance_delay_ms == 0) return {};
  const bool is_large = view.replica_count > context.options.thresholds.max_small_stage_replicas;
  const int min_wait_count = is_large ? kMinLargeStageWaitCount : kMinWaitCount;
  // A longer gap is a pause of this worker.
  const Duration elapsed =
      std::min(context.now - std::exchange(previous_time_, context.now).value_or(context.now),
               kRefreshInterval);
  steps_.front().duration += elapsed;
  if (was_waiting_) steps_.front().wait_duration += elapsed;
  if (std::exchange(agreed_step_, view.agreed_step) != view.agreed_step) {
    steps_.emplace_front();
    steps_.resize(std::min(steps_.size(), kStepsPerWait * min_wait_count - 1));
  }
  std::set<WorkerName> late_names =
      has_receipt ? std::set<WorkerName>() : ListLateReplicas(context, view);
  // Without most of its replicas, the stage would recover slowly from the loss of the others.
  const bool is_majority_late = 2 * late_names.size() > view.replicas.size();
  const ReplicaView* lone_replica =
      is_majority_late ? FindLoneComputingReplica(context, view, late_names) : nullptr;
  was_waiting_ = is_majority_late ? lone_replica != nullptr : !late_names.empty();
  if (!was_waiting_ || steps_.front().wait_duration < kMinWaitDuration ||
      !IsWaitExcessive(context.step_duration, min_wait_count)) {
    return {};
  }
  if (!is_majority_late) return late_names;
  if (EstimateComputeDuration(context, view, late_names) >= context.step_duration) return {};
  return {lone_replica->GetName()};
}

}  // namespace farpipe
