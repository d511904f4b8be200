#pragma once

#include "protocol/network/membership.h"

namespace farpipe {

// In a stage with many replicas, reports and orders are batched for this long per replica.
inline constexpr size_t kMaxUnbatchedReplicas = 8;
inline constexpr Duration kReportBatching = std::chrono::milliseconds(8);
inline constexpr Duration kOrderBatching = std::chrono::milliseconds(4);

inline Duration ComputeBatchingDelay(const Membership& membership, Stage stage,
                                     Duration per_replica) {
  const size_t replica_count = membership.ListReplicas(stage).size();
  return replica_count > kMaxUnbatchedReplicas ? per_replica * static_cast<int64_t>(replica_count)
                                               : Duration();
}

}  // namespace farpipe
