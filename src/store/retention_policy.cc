#include "store/retention_policy.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>

#include "config/run_definition.h"
#include "config/runtime_settings.h"
#include "config/stage_flops.h"
#include "stage/state_sizes.h"

namespace farpipe {
namespace {

// A derived commit interval is the shortest that saves at most this much of a stage's state per
// step, or at most this much per operation of the stage (journal/retention.md).
constexpr double kMaxSavedBytesPerStep = 96 << 20;
constexpr double kMaxSavedBytesPerFlop = 2e-6;

// The candidates divide the default checkpoint.snapshot_every, so snapshots cost no further save.
int64_t DeriveCommitInterval(const RunDefinition& definition, uint64_t state_size_bytes) {
  double stage_flops = 0;
  for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
    stage_flops = std::max(stage_flops, CountStageFlops(definition, stage));
  }
  const double max_bytes_per_step =
      std::max(kMaxSavedBytesPerStep,
               kMaxSavedBytesPerFlop * stage_flops * definition.training.microbatches);
  for (const int interval : {1, 2, 5, 10, 25, 50}) {
    if (static_cast<double>(state_size_bytes) <= interval * max_bytes_per_step) return interval;
  }
  return 100;
}

// Counts the numbers in (`after`, `last`] that are a multiple of `factor` and of any of `divisors`.
int64_t CountMultiples(std::span<const int64_t> divisors, int64_t factor, int64_t after,
                       int64_t last) {
  int64_t count = 0;
  for (size_t index = 0; index < divisors.size(); ++index) {
    const int64_t multiplier = divisors[index] / std::gcd(factor, divisors[index]);
    if (multiplier > std::max(after, last) / factor) continue;
    const int64_t multiple = factor * multiplier;
    count += last / multiple - after / multiple -
             CountMultiples(divisors.first(index), multiple, after, last);
  }
  return count;
}

// The final step is a checkpoint step whatever its number.
int64_t CountCheckpointsBetween(const RetentionPolicy& policy, Step after_step, Step last_step) {
  const int64_t end = std::min(last_step, policy.final_step - 1).value();
  const int64_t final_count = last_step >= policy.final_step ? 1 : 0;
  if (policy.peer_rules.empty()) {  // Without an allocation, for the scans of all checkpoints.
    return CountMultiples(std::array{policy.commit_every, policy.snapshot_every}, 1,
                          after_step.value(), end) +
           final_count;
  }
  std::set<int64_t> rule_intervals = policy.ListSnapshotIntervals();
  for (const RetentionRule& rule : policy.peer_rules) rule_intervals.insert(rule.commit_every);
  std::vector<int64_t> intervals = {policy.commit_every};
  std::ranges::copy_if(rule_intervals, std::back_inserter(intervals),
                       [&](int64_t interval) { return interval % policy.commit_every != 0; });
  return CountMultiples(intervals, 1, after_step.value(), end) + final_count;
}

int CountLevels(int64_t snapshot_count) {
  return std::bit_width(static_cast<uint64_t>(snapshot_count));
}

// The level of a snapshot is the number of trailing zero bits of its index. The history holds the
// first snapshot and the newest two of each level. With too few slots it holds one per level, and
// then only the highest levels.
bool IsInHistory(int64_t index, int64_t newest_index, int64_t slot_count) {
  if (index == 1) return slot_count > 0;
  const int level = std::countr_zero(static_cast<uint64_t>(index));
  const int64_t level_count = CountLevels(newest_index);
  const int64_t count_per_level = slot_count > 2 * level_count ? 2 : 1;
  const int64_t newer_count = (newest_index - index) >> (level + 1);
  return newer_count < count_per_level && level_count - level < slot_count;
}

// `rule` is a RetentionRule, or a RetentionPolicy without its `peer_rules`.
bool RetainsSnapshot(const auto& rule, Step step, Step commit_step) {
  if (step.value() % rule.snapshot_every != 0) return false;
  const int64_t index = step.value() / rule.snapshot_every;
  const int64_t newest_index = commit_step.value() / rule.snapshot_every;
  return newest_index - index < rule.keep_snapshots ||
         IsInHistory(index, newest_index, rule.max_history_count);
}

}  // namespace

RetentionRule RetentionPolicy::GetRule() const {
  return {commit_every, keep_last, snapshot_every, keep_snapshots,
          std::min(max_history_count, kMaxHistoryCount)};
}

RetentionPolicy RetentionPolicy::ReplaceRule(const RetentionRule& rule) const {
  RetentionPolicy policy = *this;
  policy.commit_every = rule.commit_every;
  policy.keep_last = rule.keep_last;
  policy.snapshot_every = rule.snapshot_every;
  policy.keep_snapshots = rule.keep_snapshots;
  policy.max_history_count = rule.max_history_count;
  return policy;
}

RetentionPolicy RetentionPolicy::AddRules(std::set<RetentionRule> rules) const {
  RetentionPolicy policy = *this;
  std::erase_if(rules,
                [&](const RetentionRule& rule) { return !rule.IsValid() || rule == GetRule(); });
  // The next lines overwrite two of its values.
  if (!rules.empty()) rules.insert(GetRule());
  for (const RetentionRule& rule : rules) {
    policy.commit_every = std::min(policy.commit_every, rule.commit_every);
    policy.keep_last = std::max(policy.keep_last, rule.keep_last);
  }
  policy.peer_rules = std::move(rules);
  return policy;
}

std::set<int64_t> RetentionPolicy::ListSnapshotIntervals() const {
  std::set<int64_t> intervals = {snapshot_every};
  for (const RetentionRule& rule : peer_rules) intervals.insert(rule.snapshot_every);
  return intervals;
}

Step RetentionPolicy::FindPeriodicSnapshot(Step step) const {
  int64_t age = step.value() % snapshot_every;
  for (const RetentionRule& rule : peer_rules)
    age = std::min(age, step.value() % rule.snapshot_every);
  return step - age;
}

bool RetentionPolicy::IsCheckpointStep(Step step) const {
  const auto is_saved = [&](const auto& rule) { return step.value() % rule.commit_every == 0; };
  return is_saved(*this) || std::ranges::any_of(peer_rules, is_saved) || IsSnapshotStep(step) ||
         (stop_step && step >= *stop_step);
}

bool RetentionPolicy::IsSnapshotStep(Step step) const {
  return step > Step(0) &&
         (FindPeriodicSnapshot(step) == step || step == final_step || origin_steps.contains(step));
}

bool RetentionPolicy::IsRetainedSnapshot(Step step, Step commit_step) const {
  if (!IsSnapshotStep(step)) return false;
  if (step >= commit_step || origin_steps.contains(step)) return true;
  return RetainsSnapshot(*this, step, commit_step) ||
         std::ranges::any_of(peer_rules, [&](const RetentionRule& rule) {
           return RetainsSnapshot(rule, step, commit_step);
         });
}

// Visits only the candidates of each rule, because a long run has deleted most of its snapshots.
std::set<Step> RetentionPolicy::ListRetainedSnapshots(Step commit_step) const {
  std::set<Step> steps;
  const auto add_steps = [&](const auto& rule) {
    const int64_t newest_index = commit_step.value() / rule.snapshot_every;
    const auto add_index = [&](int64_t index) {
      const Step step(index * rule.snapshot_every);
      if (index > 0 && IsRetainedSnapshot(step, commit_step)) steps.insert(step);
    };
    for (int64_t age = 0; age < std::min(rule.keep_snapshots, newest_index); ++age) {
      add_index(newest_index - age);
    }
    if (newest_index > 0) add_index(1);
    // The newest two snapshots of a level are among the last four multiples of 2^level.
    for (int level = 0; level < CountLevels(newest_index); ++level) {
      for (int64_t age = 0; age < 4; ++age) {
        add_index(((newest_index >> level) - age) * (int64_t{1} << level));
      }
    }
  };
  add_steps(*this);
  std::ranges::for_each(peer_rules, add_steps);
  return steps;
}

bool RetentionPolicy::IsRetained(Step step, Step commit_step) const {
  if (step >= commit_step || IsRetainedSnapshot(step, commit_step)) return true;
  // Another rule's further commits must not shorten a rule's own `keep_last`.
  const auto is_among_last = [&](const RetentionRule& rule) {
    const RetentionPolicy policy{.commit_every = rule.commit_every,
                                 .keep_last = rule.keep_last,
                                 .snapshot_every = rule.snapshot_every,
                                 .final_step = final_step};
    return policy.IsCheckpointStep(step) && policy.CountCommitsUntilExpiry(step, commit_step) > 0;
  };
  return CountCommitsUntilExpiry(step, commit_step) > 0 ||
         std::ranges::any_of(peer_rules, is_among_last);
}

int64_t RetentionPolicy::CountCheckpointSteps() const {
  return CountCheckpointsBetween(*this, Step(0), final_step);
}

int64_t RetentionPolicy::CountCommitsUntilExpiry(Step step, Step commit_step) const {
  return keep_last - CountCheckpointsBetween(*this, step, commit_step);
}

int64_t RetentionPolicy::GetMaxRetainedCount() const {
  const int64_t snapshot_count = final_step.value() / snapshot_every;
  const int64_t history_count =
      std::min<int64_t>(max_history_count, 2 * CountLevels(snapshot_count) + 1);
  // `keep_last` covers the final step.
  const int64_t earlier_count = (final_step.value() - 1) / snapshot_every;
  return keep_last + std::min(earlier_count, keep_snapshots + history_count) +
         std::ssize(origin_steps);
}

RetentionPolicy CreateRetentionPolicy(const RuntimeSettings& settings,
                                      const RunDefinition& definition, const RunHistory& history) {
  const RunDefinition current =
      history.empty() ? definition : ParseDefinition(history.back().definition);
  const uint64_t max_state_bytes = std::ranges::max(ListStateSizes(current));
  const uint64_t history_bytes = static_cast<uint64_t>(settings.history_mib) << 20;
  return {.commit_every = settings.commit_every > 0
                              ? settings.commit_every
                              : DeriveCommitInterval(current, max_state_bytes),
          .keep_last = settings.keep_last,
          .snapshot_every = settings.snapshot_every,
          .keep_snapshots = settings.keep_snapshots,
          .max_history_count = static_cast<int64_t>(history_bytes / max_state_bytes),
          .final_step = Step(current.training.steps),
          .origin_steps = ListOriginSteps(history)};
}

}  // namespace farpipe
