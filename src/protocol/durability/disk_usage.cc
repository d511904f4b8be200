#include "protocol/durability/disk_usage.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "protocol/context.h"
#include "protocol/durability/second_site.h"
#include "protocol/durability/takeover_rule.h"

namespace farpipe {
namespace {

// The newest mirrored snapshot and the one in transit, unless they are retained anyway.
int64_t CountExpiredSnapshots(const RetentionPolicy& policy) {
  const int64_t snapshot_count = (policy.final_step.value() - 1) / policy.snapshot_every;
  const int64_t retained_count =
      policy.GetMaxRetainedCount() - policy.keep_last - std::ssize(policy.origin_steps);
  return std::min<int64_t>(2, snapshot_count - retained_count);
}

// If checkpoint steps are close, several are uncommitted at once, and one waits for its deletion.
int64_t CountUnsettledSteps(const RetentionPolicy& policy) {
  const int64_t last_interval = (policy.final_step.value() - 1) % policy.commit_every + 1;
  const bool has_close_steps =
      last_interval <= kMaxUncommittedSteps || policy.snapshot_every % policy.commit_every != 0;
  return has_close_steps ? kMaxUncommittedSteps + 1 : 1;
}

// The mirrored and the mirroring step of TakeoverSteps, or else the steps that TakeoverTimer saves
// between two checkpoint steps and an older one that waits for its deletion. Small states are also
// kept for a standby that lags.
int64_t CountTakeoverSteps(const RetentionPolicy& policy, uint64_t min_state_bytes) {
  const int64_t saved_count = std::min<int64_t>(kMaxUncommittedSteps + 1, policy.commit_every - 1);
  const auto lag_count = static_cast<int64_t>(kMaxStandbyCheckpointBytes / min_state_bytes);
  return std::max<int64_t>(2, saved_count + 1) +
         std::min(lag_count, kMaxLagSteps / policy.commit_every);
}

}  // namespace

DiskUsageModel::DiskUsageModel(const RetentionPolicy& policy, const RuntimeSettings& settings,
                               const std::vector<uint64_t>& state_sizes_bytes)
    : origin_count_(std::ssize(policy.origin_steps)),
      state_sizes_bytes_(state_sizes_bytes),
      total_bytes_(std::reduce(state_sizes_bytes.begin(), state_sizes_bytes.end())) {
  std::ranges::sort(state_sizes_bytes_, std::greater());
  const int64_t kept_count =
      policy.GetMaxRetainedCount() + CountExpiredSnapshots(policy) + CountUnsettledSteps(policy);
  const int64_t takeover_count =
      settings.rebalance_delay_ms == 0
          ? 0
          : CountTakeoverSteps(policy, std::ranges::min(state_sizes_bytes));
  const int64_t max_count = policy.CountCheckpointSteps() + 1;
  final_step_count_ = std::min(kept_count, max_count);
  running_step_count_ = std::min(kept_count + takeover_count, max_count);
  // A mirror has the two steps of TakeoverSteps in place of the last commits.
  const int64_t mirrored_count = policy.GetMaxRetainedCount() - policy.keep_last - origin_count_ +
                                 CountExpiredSnapshots(policy) + 2;
  mirror_step_count_ = takeover_count == 0 ? 0 : std::min(mirrored_count, max_count);
}

uint64_t DiskUsageModel::SumEarlierMirrorBytes(uint64_t stored_bytes) const {
  auto size = state_sizes_bytes_.begin();
  int mirror_count = -1;  // One of the stored stages is its own.
  for (; size != state_sizes_bytes_.end() && stored_bytes > 0; ++size, ++mirror_count) {
    stored_bytes -= std::min(stored_bytes, *size);
  }
  return std::reduce(
      size, size + std::clamp<ptrdiff_t>(mirror_count, 0, state_sizes_bytes_.end() - size));
}

// As its site's only worker, it also gets the origins of all other stages, and their final step.
uint64_t DiskUsageModel::EstimatePeakBytes(uint64_t stored_bytes) const {
  const uint64_t other_bytes = total_bytes_ - std::min(total_bytes_, stored_bytes);
  return std::max(running_step_count_ * stored_bytes +
                      mirror_step_count_ * SumEarlierMirrorBytes(stored_bytes),
                  final_step_count_ * stored_bytes + other_bytes) +
         origin_count_ * other_bytes;
}

}  // namespace farpipe
