#pragma once

#include "protocol/context.h"
#include "protocol/network/membership.h"

namespace farpipe {

// In a stage with many replicas, reports and orders are batched for this long per replica.
inline constexpr Duration kReportBatching = std::chrono::milliseconds(2);
inline constexpr Duration kOrderBatching = std::chrono::milliseconds(2);
// Unchanged messages are refreshed at the same pace, and must not expire.
inline constexpr Duration kMaxBatchingDelay = kRefreshInterval / 2;

inline Duration ComputeBatchingDelay(const Context& context, const Membership& membership,
                                     Duration per_replica) {
  const size_t replica_count = membership.ListReplicas(context.options.stage).size();
  if (replica_count <= context.options.thresholds.max_small_stage_replicas) return {};
  return std::min(per_replica * static_cast<int64_t>(replica_count), kMaxBatchingDelay);
}

}  // namespace farpipe
