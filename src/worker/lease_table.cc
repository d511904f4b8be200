#include "worker/lease_table.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr std::chrono::seconds kMinForkLeaseDuration{10};

}  // namespace

void LeaseTable::UpdateLease(const LeaseQuery& query, TimePoint now) {
  std::erase_if(leases_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  if (query.is_renewal && !leases_.contains(query.id)) {
    throw Error("the lease on retention has expired, or the worker has restarted");
  }
  leases_[query.id] = {now + std::chrono::milliseconds(query.duration_ms), query.steps};
}

bool LeaseTable::IsLeased(Step step, TimePoint now) const {
  return std::ranges::any_of(leases_, [&](const auto& entry) {
    const Lease& lease = entry.second;
    return now < lease.expiry_time && (lease.steps.empty() || lease.steps.contains(step));
  });
}

void LeaseTable::CheckForkLease(uint64_t id, TimePoint now) const {
  const auto lease = leases_.find(id);
  if (lease == leases_.end() || lease->second.expiry_time < now + kMinForkLeaseDuration) {
    throw Error("the lease that keeps the fork's origin has lapsed; repeat the command");
  }
}

}  // namespace farpipe
