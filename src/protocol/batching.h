#pragma once

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// In a stage with many replicas, reports and assignments are batched for this long per replica.
// So a leader receives at most 1,000 reports of progress per second.
inline constexpr Duration kBatchingPerReplica = std::chrono::milliseconds(1);
// Unchanged messages are refreshed at the same pace, and must not expire.
inline constexpr Duration kMaxBatchingDelay = kRefreshInterval / 2;

// A report of progress and a leader's round take time in proportion to the step's microbatches.
inline constexpr Duration kRoundIntervalPerMicrobatch = std::chrono::microseconds(20);

inline bool HasLargeStage(const Context& context, const Membership& membership) {
  return membership.GetMaxReplicaCount() > context.options.thresholds.max_small_stage_replicas;
}

inline Duration ComputeBatchingDelay(const Context& context, const Membership& membership) {
  if (!HasLargeStage(context, membership)) return {};
  return std::min(kBatchingPerReplica * static_cast<int64_t>(membership.GetMaxReplicaCount()),
                  kMaxBatchingDelay);
}

inline constexpr Duration kTickInterval = std::chrono::milliseconds(100);

// The longest time between two rounds of a running node.
inline Duration ComputeTickInterval(const Context& context, const Membership& membership) {
  return std::max(kTickInterval, ComputeBatchingDelay(context, membership));
}

// The least time between two reports of progress, and between two rounds of a leader.
inline Duration ComputeRoundInterval(const Context& context, const Membership& membership) {
  const int count = context.GetTraining().microbatches;
  const bool is_large = count > context.options.thresholds.max_small_step_microbatches;
  return std::clamp(kRoundIntervalPerMicrobatch * (is_large ? count : 0),
                    ComputeBatchingDelay(context, membership), kMaxBatchingDelay);
}

// An inventory, a leader's round and a search for expired files take time in proportion to the
// checkpoints, each of which may be verified or copied in turn. Returns the least time between two
// of one kind.
inline Duration ComputeCheckpointScanInterval(size_t checkpoint_count) {
  constexpr int64_t kMaxPromptCheckpointCount = 256;
  constexpr Duration kIntervalPerCheckpoint = std::chrono::microseconds(100);
  const int64_t excess_count = static_cast<int64_t>(checkpoint_count) - kMaxPromptCheckpointCount;
  return std::clamp(kIntervalPerCheckpoint * excess_count, Duration(), kMaxBatchingDelay);
}

inline Duration ComputeInventoryInterval(const Inventory& inventory) {
  return ComputeCheckpointScanInterval(inventory.checkpoints.size());
}

}  // namespace farpipe
