#include "protocol/commit/retention_limits.h"

#include <algorithm>

#include "protocol/context.h"

namespace farpipe {
namespace {

// Returns the steps up to `limit` that every summary lists, and 0: the initial state is computable.
std::set<Step> ListCommonSteps(const std::vector<const StageSummary*>& summaries,
                               std::set<Step> StageSummary::*steps, Step limit) {
  std::set<Step> common_steps{Step(0)};
  for (const Step step : summaries.front()->*steps) {
    const auto has_step = [&](const StageSummary* other) { return (other->*steps).contains(step); };
    if (step <= limit && std::all_of(summaries.begin(), summaries.end(), has_step)) {
      common_steps.insert(step);
    }
  }
  return common_steps;
}

}  // namespace

RetentionLimits ComputeRetentionLimits(const RetentionPolicy& policy,
                                       const std::vector<const StageSummary*>& summaries,
                                       Step agreed_step, const RetentionLimits& previous) {
  std::set<Step> available =
      ListCommonSteps(summaries, &StageSummary::available_steps, agreed_step);
  RetentionLimits limits{
      *available.rbegin(),
      *ListCommonSteps(summaries, &StageSummary::mirrored_steps, agreed_step).rbegin()};
  for (Step step = agreed_step + 1; step <= agreed_step + kMaxUncommittedSteps; ++step) {
    if (policy.IsCheckpointStep(step)) limits.checkpoint_steps.push_back(step);
  }
  std::erase_if(available, [&](Step step) {
    return step <= limits.mirrored_step || !policy.IsSnapshotStep(step);
  });
  if (available.empty()) return limits;
  Step chosen_step = previous.mirroring_step;
  for (const StageSummary* summary : summaries) {
    chosen_step = std::max(chosen_step, summary->mirroring_step);
  }
  const bool continues = available.contains(chosen_step) && !available.contains(policy.final_step);
  limits.mirroring_step = continues ? chosen_step : *available.rbegin();
  return limits;
}

// A checkpoint expires only after a later commit is durable here, and every stage holds that state.
bool IsRetainedByWorker(const RetentionPolicy& policy, const RetentionLimits& limits, Step log_end,
                        Step step) {
  return policy.IsRetained(step, std::min(log_end, limits.common_step)) ||
         step == limits.mirrored_step || step == limits.mirroring_step;
}

}  // namespace farpipe
