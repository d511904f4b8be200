#include "protocol/scheduling/report_gate.h"

#include <utility>

namespace farpipe {
namespace {

constexpr Duration kMinTimeout = std::chrono::seconds(1);
// A large stage learns of its new leader through several batched floods
// (journal/control-growth.md).
constexpr int kBatchingDelaysPerTimeout = 32;
// Below kMessageLifetime, after which the previous leader's messages expire.
constexpr Duration kMaxTimeout = std::chrono::seconds(6);

}  // namespace

bool ReportGate::Update(Time now, size_t replica_count, bool has_all_reports,
                        Duration batching_delay) {
  // A joiner leads the few replicas that it knows before it learns of the others.
  const bool has_doubled = replica_count > 2 * std::exchange(replica_count_, replica_count);
  if (has_doubled && batching_delay > Duration()) {
    is_open_ = false;
    start_time_ = now;
  }
  const Duration timeout =
      std::min(kMinTimeout + kBatchingDelaysPerTimeout * batching_delay, kMaxTimeout);
  is_open_ = is_open_ || has_all_reports || now >= start_time_ + timeout;
  return is_open_;
}

}  // namespace farpipe
