#include "protocol/scheduling/lag_meter.h"

#include "protocol/durability/mirror_rule.h"

namespace farpipe {
namespace {

// Covers three of the waits that recur after kMaxLagSteps.
constexpr size_t kMaxStepCount = 32;
// A shorter wait is a few round trips, which is the usual price of a second site.
constexpr Duration kMinWaitDuration = milliseconds(500);
// A pause or a catch-up causes fewer waits.
constexpr int kMinWaitCount = 3;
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
  // Without most of its replicas, the stage would recover slowly from the loss of the others.
  if (2 * names.size() > view.replicas.size()) names.clear();
  return names;
}

}  // namespace

// The waits must have taken two thirds of the time since one of them began.
bool LagMeter::IsWaitExcessive(Duration step_duration) const {
  if (steps_.front().wait_duration >= std::max(kMaxWaitDuration, kMaxWaitSteps * step_duration)) {
    return true;
  }
  StepTimes total;
  int wait_count = 0;
  for (const StepTimes& times : steps_) {
    total.duration += times.duration;
    if (times.wait_duration < kMinWaitDuration) continue;
    total.wait_duration += times.wait_duration;
    if (++wait_count >= kMinWaitCount && 3 * total.wait_duration >= 2 * total.duration) return true;
  }
  return false;
}

std::set<WorkerName> LagMeter::UpdateLag(const Context& context, const StageView& view,
                                         bool has_receipt) {
  if (context.options.settings.rebalance_delay_ms == 0) return {};
  // A longer gap is a pause of this worker.
  const Duration elapsed =
      std::min(context.now - std::exchange(previous_time_, context.now).value_or(context.now),
               kRefreshInterval);
  steps_.front().duration += elapsed;
  if (was_waiting_) steps_.front().wait_duration += elapsed;
  if (std::exchange(agreed_step_, view.agreed_step) != view.agreed_step) {
    steps_.emplace_front();
    steps_.resize(std::min(steps_.size(), kMaxStepCount));
  }
  std::set<WorkerName> names =
      has_receipt ? std::set<WorkerName>() : ListLateReplicas(context, view);
  was_waiting_ = !names.empty();
  if (steps_.front().wait_duration < kMinWaitDuration || !IsWaitExcessive(context.step_duration)) {
    names.clear();
  }
  return names;
}

}  // namespace farpipe
