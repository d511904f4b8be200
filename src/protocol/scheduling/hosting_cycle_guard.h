#pragma once

#include <cstdint>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// Hosting changes the measurements that it is chosen from, so the choice can cycle. A commit waits
// for each new replica's audit, and a cycle that drops replicas before they are current blocks it.
//
// Within one Period, no worker therefore loses the same stage twice. Hosting then stops changing
// after finitely many rounds, whatever the solver returns.
class HostingCycleGuard {
 public:
  // While these are constant, an earlier hosting is still feasible and covers the stages.
  struct Period {
    Step agreed_step;
    std::vector<uint64_t> incarnations;  // In the order of Hosting, which changes with it.
    std::set<int> suspect_stages;
    bool operator==(const Period&) const = default;
  };

  // Returns whether the hosting may change from `previous` to `next`, and if so records that.
  bool AdmitChange(const Period& period, const Hosting& previous, const Hosting& next);

 private:
  Period period_;
  std::set<std::pair<uint64_t, int>> removals_;  // Incarnation and stage.
};

}  // namespace farpipe
