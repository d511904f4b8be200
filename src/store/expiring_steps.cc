#include "store/expiring_steps.h"

#include <algorithm>

namespace farpipe {
namespace {

bool KeepsEverySnapshot(const RetentionPolicy& policy, const RetentionPolicy& previous) {
  // The count follows the size of a state, which any fork changes.
  return policy.snapshot_every == previous.snapshot_every &&
         policy.keep_snapshots >= previous.keep_snapshots &&
         policy.max_history_count >= std::min(previous.max_history_count, kMaxHistoryCount);
}

// A shorter interval counts steps that were never saved among the `keep_last`. A step that the next
// commit would have deleted anyway needs no pin.
bool ExpiresSooner(const RetentionPolicy& policy, const RetentionPolicy& previous, Step step,
                   Step commit_step) {
  const int64_t previous_count = previous.CountCommitsUntilExpiry(step, commit_step);
  const int64_t later_count = previous.keep_last - previous_count;
  const int64_t expected_count = std::min(previous_count, policy.keep_last - later_count);
  return expected_count > 1 && policy.CountCommitsUntilExpiry(step, commit_step) < expected_count;
}

}  // namespace

// Release 0.1.0 recorded no `previous` policy. It saved every step, so all steps but the last
// `keep_last` of its log must be assumed to be snapshots.
std::set<Step> ListExpiringSteps(const RetentionPolicy& policy,
                                 const std::optional<RetentionPolicy>& previous,
                                 const std::set<Step>& steps, Step commit_step) {
  std::set<Step> expiring;
  int64_t later_count = std::ssize(steps);
  for (const Step step : steps) {
    const bool is_among_last = --later_count < policy.keep_last;
    if (!previous) {
      if (commit_step - step >= policy.keep_last) expiring.insert(step);
      continue;
    }
    const bool is_expiring = previous->IsRetainedSnapshot(step, commit_step)
                                 ? !KeepsEverySnapshot(policy, *previous)
                                 : (!is_among_last && previous->IsRetained(step, commit_step) &&
                                    previous->keep_last > policy.keep_last) ||
                                       ExpiresSooner(policy, *previous, step, commit_step);
    if (is_expiring) expiring.insert(step);
  }
  return expiring;
}

}  // namespace farpipe
