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

// The least time between two reports of progress, and between two rounds of a leader.
inline Duration ComputeRoundInterval(const Context& context, const Membership& membership) {
  const int count = context.GetTraining().microbatches;
  const bool is_large = count > context.options.thresholds.max_small_step_microbatches;
  return std::clamp(kRoundIntervalPerMicrobatch * (is_large ? count : 0),
                    ComputeBatchingDelay(context, membership), kMaxBatchingDelay);
}

}  // namespace farpipe
