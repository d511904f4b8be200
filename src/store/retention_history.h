#pragma once

#include <set>

#include "store/retention_policy.h"

namespace farpipe {

// A worker has observed that a further rule took effect.
struct RetentionChange {
  int run_index = 0;
  Step last_step;                          // The last one that may have been computed at that time.
  Step commit_step;                        // The end of its log.
  std::set<RetentionRule> previous_rules;  // All that it had known before.
  FARPIPE_FIELDS(run_index, last_step, commit_step, previous_rules)
  auto operator<=>(const RetentionChange&) const = default;
};

// A policy is a function of step numbers, so it also lists the snapshots from before its rules took
// effect. This tells those from the snapshots that only an unreachable worker may have.
struct RetentionHistory {
  std::set<RetentionRule> known_rules;  // All that have been in force on this worker.
  std::set<RetentionChange> changes;    // The newest of any worker.
  FARPIPE_FIELDS(known_rules, changes)
  bool operator==(const RetentionHistory&) const = default;

  // Adds the rules of `policy`. If one is new, it records `change` with the previous rules.
  void AddRules(const RetentionPolicy& policy, std::optional<RetentionChange> change);
  void MergeChanges(const std::set<RetentionChange>& other_changes);
  // Whether `step` of the current lineage was no snapshot, or had expired, before some change or
  // rollback.
  bool WasDiscarded(const RetentionPolicy& policy, const RunHistory& history, Step step) const;
};

}  // namespace farpipe
