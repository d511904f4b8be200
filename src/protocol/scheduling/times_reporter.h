#pragma once

#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// Condenses a stage's reports into the leader's message to the coordinator. Times are sampled once
// per step and after a large change, so that their noise causes no traffic.
class TimesReporter {
 public:
  // `unstarted_step` is the first step of which no task has begun.
  const StageTimes& Update(const StageView& view, Step unstarted_step);

 private:
  StageTimes times_;
  Step exchange_step_;  // The agreed step at which `exchanges_` was sampled.
  std::vector<SiteExchange> exchanges_;
};

}  // namespace farpipe
