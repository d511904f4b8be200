#include "protocol/scheduling/hosting_cycle_guard.h"

namespace farpipe {

bool HostingCycleGuard::AdmitChange(const Period& period, const Hosting& previous,
                                    const Hosting& next) {
  if (std::exchange(period_, period) != period) removals_.clear();
  std::set<std::pair<size_t, int>> removals;
  for (size_t worker = 0; worker < previous.size(); ++worker) {
    for (const int stage : previous[worker]) {
      if (next[worker].contains(stage)) continue;
      if (removals_.contains({worker, stage})) return false;
      removals.emplace(worker, stage);
    }
  }
  removals_.merge(removals);
  return true;
}

}  // namespace farpipe
