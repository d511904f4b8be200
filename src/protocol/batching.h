#pragma once

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// In a stage with many replicas, reports and orders are batched for this long per replica.
// So a leader receives at most 1,000 reports of progress per second.
inline constexpr Duration kBatchingPerReplica = std::chrono::milliseconds(1);
// Unchanged messages are refreshed at the same pace, and must not expire.
inline constexpr Duration kMaxBatchingDelay = kRefreshInterval / 2;

inline bool IsLargeStage(const Context& context, const Membership& membership) {
  return membership.ListReplicas(context.options.stage).size() >
         context.options.thresholds.max_small_stage_replicas;
}

inline Duration ComputeBatchingDelay(const Context& context, const Membership& membership) {
  if (!IsLargeStage(context, membership)) return {};
  const size_t replica_count = membership.ListReplicas(context.options.stage).size();
  return std::min(kBatchingPerReplica * static_cast<int64_t>(replica_count), kMaxBatchingDelay);
}

}  // namespace farpipe
