#pragma once

#include <optional>

#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// While a stage's current replicas are in one site, no link paces its commits, so they can outrun
// every catch-up of another site. After CatchUpPlanner::kMaxLagSteps, they wait for it.
class SecondSiteGate {
 public:
  void Update(const StageView& view);
  bool is_open() const { return is_open_; }

 private:
  // The last commit when a second site began to catch up.
  std::optional<Step> start_step_;
  bool is_open_ = true;
};

}  // namespace farpipe
