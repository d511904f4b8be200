#include "store/retention_policy.h"

#include <algorithm>
#include <bit>
#include <numeric>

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

int64_t CountMultiples(int64_t divisor, Step after_step, Step last_step) {
  return last_step.value() / divisor - after_step.value() / divisor;
}

// The final step is a checkpoint step whatever its number.
int64_t CountCheckpointsBetween(const RetentionPolicy& policy, Step after_step, Step last_step) {
  const Step end_step = std::min(last_step, policy.final_step - 1);
  return CountMultiples(policy.commit_every, after_step, end_step) +
         CountMultiples(policy.snapshot_every, after_step, end_step) -
         CountMultiples(std::lcm(policy.commit_every, policy.snapshot_every), after_step,
                        end_step) +
         (last_step >= policy.final_step ? 1 : 0);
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

}  // namespace

bool RetentionPolicy::IsCheckpointStep(Step step) const {
  return step.value() % commit_every == 0 || IsSnapshotStep(step) ||
         (stop_step && step >= *stop_step);
}

bool RetentionPolicy::IsSnapshotStep(Step step) const {
  return step > Step(0) &&
         (step.value() % snapshot_every == 0 || step == final_step || origin_steps.contains(step));
}

bool RetentionPolicy::IsRetainedSnapshot(Step step, Step commit_step) const {
  if (!IsSnapshotStep(step)) return false;
  if (step >= commit_step || origin_steps.contains(step)) return true;
  const int64_t index = step.value() / snapshot_every;
  const int64_t newest_index = commit_step.value() / snapshot_every;
  return newest_index - index < keep_snapshots ||
         IsInHistory(index, newest_index, max_history_count);
}

bool RetentionPolicy::IsRetained(Step step, Step commit_step) const {
  if (step >= commit_step || IsRetainedSnapshot(step, commit_step)) return true;
  return CountCommitsUntilExpiry(step, commit_step) > 0;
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
