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
  for (const auto& [id, lease] : leases_) {
    if (!query.is_for_fork || !lease.is_for_fork || id == query.id) continue;
    throw Error("another `farpipe fork` is in progress, and its lease lasts for up to {} s",
                std::chrono::ceil<std::chrono::seconds>(lease.expiry_time - now).count());
  }
  leases_[query.id] = {now + std::chrono::milliseconds(query.duration_ms), query.steps,
                       query.is_for_fork};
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
