#include "protocol/commit/retention_limits.h"

#include <algorithm>

#include "protocol/context.h"

namespace farpipe {
namespace {

// Returns those of `steps` up to `limit`, and 0: the initial state is computable.
std::set<Step> ListStepsThrough(const std::set<Step>& steps, Step limit) {
  std::set<Step> listed_steps(steps.begin(), steps.upper_bound(limit));
  listed_steps.emplace(0);
  return listed_steps;
}

}  // namespace

RetentionLimits ComputeRetentionLimits(const RetentionPolicy& policy, const StageSummary& common,
                                       Step agreed_step, const RetentionLimits& previous) {
  std::set<Step> available = ListStepsThrough(common.available_steps, agreed_step);
  RetentionLimits limits{*available.rbegin(),
                         *ListStepsThrough(common.mirrored_steps, agreed_step).rbegin()};
  limits.copied_step = *ListStepsThrough(common.copied_steps, agreed_step).rbegin();
  for (Step step = agreed_step + 1; step <= agreed_step + kMaxUncommittedSteps; ++step) {
    if (policy.IsCheckpointStep(step)) limits.checkpoint_steps.push_back(step);
  }
  std::erase_if(available, [&](Step step) {
    return step <= std::max(limits.mirrored_step, limits.copied_step) ||
           !policy.IsSnapshotStep(step);
  });
  if (available.empty()) return limits;
  const Step chosen_step = std::max(previous.mirroring_step, common.mirroring_step);
  const bool continues = available.contains(chosen_step) && !available.contains(policy.final_step);
  limits.mirroring_step = continues ? chosen_step : *available.rbegin();
  return limits;
}

// A checkpoint expires only after a later commit is durable here, and every stage holds that state.
bool IsRetainedByWorker(const RetentionPolicy& policy, const RetentionLimits& limits, Step log_end,
                        Step step) {
  const TakeoverSteps& takeover = limits.takeover;
  // No checkpoint step lies between `step` and that of the standbys.
  const bool is_kept_for_standbys =
      takeover.standby_step > Step(0) &&
      policy.CountCommitsUntilExpiry(step, takeover.standby_step) >= policy.keep_last;
  return policy.IsRetained(step, std::min(log_end, limits.common_step)) ||
         step == limits.mirrored_step || step == limits.mirroring_step || is_kept_for_standbys ||
         step == takeover.mirrored_step || step == takeover.mirroring_step;
}

}  // namespace farpipe
