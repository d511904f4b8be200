#pragma once

// The rule for a second site. Of a stage's replicas, those with a working disk count:
// - If a second site has had the state of the last commit, it must hold the next commit too. A
//   replica whose report is missing may have it.
// - If no second site has it, commits go on for kMaxLagSteps while one catches up, and then wait.

#include <optional>

#include "protocol/commit/evidence.h"

namespace farpipe {

// A replica that lags by more steps starts again from a newer state.
inline constexpr int kMaxLagSteps = 8;

// Whether `holders` of the next checkpoint are in enough sites.
bool HasSecondSite(const StageEvidence& evidence, const WorkerSites& holders,
                   Step last_committed_step);

// While a stage's current replicas are in one site, no link paces its steps, so they could outrun
// every catch-up of another site.
class SecondSiteLag {
 public:
  void Update(const StageEvidence& evidence, Step agreed_step);
  // Whether the stage's next step must wait until a second site is current.
  bool is_overdue() const { return is_overdue_; }

 private:
  std::optional<Step> start_step_;  // The agreed step when the second site began to lag.
  bool is_overdue_ = false;
};

}  // namespace farpipe
