#include "protocol/scheduling/hosting_cycle_guard.h"

#include <algorithm>

namespace farpipe {

bool HostingCycleGuard::AdmitChange(const Period& period, const Hosting& previous,
                                    const Hosting& next) {
  Period sorted = period;
  std::ranges::sort(sorted.incarnations);
  if (std::exchange(period_, sorted) != sorted) removals_.clear();
  std::set<std::pair<uint64_t, int>> removals;
  for (size_t worker = 0; worker < previous.size(); ++worker) {
    for (const int stage : previous[worker]) {
      if (next[worker].contains(stage)) continue;
      const std::pair removal(period.incarnations[worker], stage);
      if (removals_.contains(removal)) return false;
      removals.insert(removal);
    }
  }
  removals_.merge(removals);
  return true;
}

}  // namespace farpipe
