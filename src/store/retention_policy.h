#pragma once

#include <cstdint>
#include <set>

#include "config/run_history.h"
#include "store/retention_rule.h"

namespace farpipe {

struct RunDefinition;
struct RuntimeSettings;

// No history has more snapshots, so all higher values of max_history_count are equal.
inline constexpr int64_t kMaxHistoryCount = 2 * 64 + 1;

// Which steps are saved, and for how long. It is a function of step numbers alone, so `train` and
// the workers of all stages keep the same steps. See docs/guarantees.md.
struct RetentionPolicy {
  int64_t commit_every = 1;
  int64_t keep_last = 1;
  int64_t snapshot_every = 1;
  int64_t keep_snapshots = 1;
  int64_t max_history_count = 0;  // Snapshots besides the newest `keep_snapshots`.
  Step final_step;
  std::set<Step> origin_steps;  // Of the line's forks. They are snapshots that never expire.
  // From this step on, every step is saved, because the run is about to stop.
  std::optional<Step> stop_step;
  // If the workers' settings differ, those of all. Each one's steps are saved and retained too.
  std::set<RetentionRule> peer_rules;
  FARPIPE_FIELDS(commit_every, keep_last, snapshot_every, keep_snapshots, max_history_count,
                 final_step, origin_steps, stop_step, peer_rules)

  // Requires that `peer_rules` is empty.
  RetentionRule GetRule() const;
  // Returns this policy with the values of `rule`.
  RetentionPolicy ReplaceRule(const RetentionRule& rule) const;
  // Returns the policy that saves and keeps what this one or any of `rules` does. It depends only
  // on the set of all these rules. Requires that `peer_rules` is empty.
  RetentionPolicy AddRules(std::set<RetentionRule> rules) const;

  // The intervals of the periodic snapshots.
  std::set<int64_t> ListSnapshotIntervals() const;
  // Returns the last multiple of one of them up to `step`.
  Step FindPeriodicSnapshot(Step step) const;
  // Whether the states of `step` are saved. That commits it, and the steps before it.
  bool IsCheckpointStep(Step step) const;
  // Whether they are also mirrored to a second site.
  bool IsSnapshotStep(Step step) const;
  // Whether the checkpoints of `step` are kept once `commit_step` is committed. A step that is not
  // retained never is at a later `commit_step`.
  bool IsRetained(Step step, Step commit_step) const;
  bool IsRetainedSnapshot(Step step, Step commit_step) const;
  // The periodic snapshots up to `commit_step` for which IsRetainedSnapshot holds.
  std::set<Step> ListRetainedSnapshots(Step commit_step) const;
  // The number of further checkpoint steps after which `keep_last` no longer covers `step`.
  int64_t CountCommitsUntilExpiry(Step step, Step commit_step) const;
  // Of the whole run.
  int64_t CountCheckpointSteps() const;
  // The most steps that are retained at any time of the run, without `peer_rules`.
  int64_t GetMaxRetainedCount() const;
};

// A forked `history` supplies the definition: that of its current run.
RetentionPolicy CreateRetentionPolicy(const RuntimeSettings& settings,
                                      const RunDefinition& definition,
                                      const RunHistory& history = {});

}  // namespace farpipe
