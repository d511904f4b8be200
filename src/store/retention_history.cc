#include "store/retention_history.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr size_t kMaxChangeCount = 32;

// The run of a listed step had reached it, and had deleted the snapshots that expired by then.
bool HasExpiredBeforeRollback(const RetentionPolicy& policy, const RunHistory& history, Step step) {
  return std::ranges::any_of(history, [&](const RunRecord& fork) {
    return std::ranges::any_of(fork.listed_steps, [&](StepId listed) {
      return !policy.IsRetainedSnapshot(step, listed.step) &&
             IsInLine(history, listed.run_index, step);
    });
  });
}

}  // namespace

void RetentionHistory::AddRules(const RetentionPolicy& policy,
                                std::optional<RetentionChange> change) {
  std::set<RetentionRule> rules = policy.peer_rules;
  if (rules.empty()) rules.insert(policy.GetRule());
  if (std::ranges::includes(known_rules, rules)) return;
  if (change) {
    change->previous_rules = known_rules;
    MergeChanges({*change});
  }
  known_rules.merge(rules);
}

void RetentionHistory::MergeChanges(const std::set<RetentionChange>& other_changes) {
  for (const RetentionChange& change : other_changes) {
    const std::set<RetentionRule>& rules = change.previous_rules;
    if (!rules.empty() && std::ranges::all_of(rules, &RetentionRule::IsValid)) {
      changes.insert(change);
    }
  }
  // Every worker observes a change, each at its own step. The latest observation covers the others.
  std::set<std::pair<int, std::set<RetentionRule>>> keys;
  for (auto change = changes.end(); change != changes.begin();) {
    --change;
    if (!keys.emplace(change->run_index, change->previous_rules).second ||
        keys.size() > kMaxChangeCount) {
      change = changes.erase(change);
    }
  }
}

bool RetentionHistory::WasDiscarded(const RetentionPolicy& policy, const RunHistory& history,
                                    Step step) const {
  if (HasExpiredBeforeRollback(policy, history, step)) return true;
  return std::ranges::any_of(changes, [&](const RetentionChange& change) {
    RetentionPolicy previous = policy.ReplaceRule(*change.previous_rules.begin());
    previous.peer_rules = change.previous_rules;
    return step <= change.last_step && IsInLine(history, change.run_index, step) &&
           !previous.IsRetainedSnapshot(step, change.commit_step);
  });
}

}  // namespace farpipe
