#include "archive/archive_retention.h"

#include "archive/archive_reader.h"
#include "store/abandoned_retention.h"

namespace farpipe {

std::set<StepId> ListPermanentSteps(const RunHistory& history, const PinSet& pins) {
  std::set<StepId> steps;
  for (const Pin& pin : ListActivePins(pins)) {
    if (pin.run_index >= std::ssize(history)) continue;
    steps.insert(IdentifyStep(history, pin.run_index, Step(pin.step)));
  }
  // A side branch has no checkpoint from before its own origin.
  int branch_index = GetCurrentRunIndex(history);
  while (branch_index > 0 && !history[branch_index].is_side_branch) --branch_index;
  for (int index = GetCurrentRunIndex(history); index >= std::max(branch_index, 1);
       index = history[index].parent_index) {
    steps.insert(IdentifyStep(history, history[index].parent_index, history[index].fork_step));
  }
  return steps;
}

ArchiveRetention::ArchiveRetention(const RunHistory& history, const RetentionPolicy& policy,
                                   int keep_count, const PinSet& pins,
                                   const std::set<StepId>& intact_steps)
    : history_(history),
      pins_(pins),
      permanent_steps_(ListPermanentSteps(history, pins)),
      kept_steps_(ListKeptSteps(pins, history)) {
  for (size_t index = 1; index < history.size(); ++index) {
    kept_steps_.insert(
        IdentifyStep(history, history[index].parent_index, history[index].fork_step));
  }
  std::set<Step> snapshots = SelectLineageSteps(intact_steps, history);
  std::erase_if(snapshots, [&](Step step) { return !policy.IsSnapshotStep(step); });
  if (snapshots.empty()) return;
  safe_snapshot_ = FindSafeSnapshot(history, policy, *snapshots.rbegin());
  // Origins are kept anyway, and must not displace the snapshots.
  std::erase_if(snapshots, [&](Step step) {
    return step != policy.final_step && policy.FindPeriodicSnapshot(step) != step;
  });
  if (std::ssize(snapshots) >= keep_count) {
    oldest_kept_step_ = *std::prev(snapshots.end(), keep_count);
  }
}

bool ArchiveRetention::HasExpired(StepId id) const {
  if (kept_steps_.contains(id)) return false;
  return IsInLine(history_, id.run_index, id.step)
             ? id.step < oldest_kept_step_
             : HasAbandonedStepExpired(history_, pins_, id, safe_snapshot_);
}

}  // namespace farpipe
