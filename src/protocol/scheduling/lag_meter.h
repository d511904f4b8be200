#pragma once

#include <deque>
#include <optional>
#include <set>

#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// Finds the replicas whose link is so slow that the stage's commits spend most of their time
// waiting for them: for their audits, their copies, or the bound on their lag. It judges by that
// wait, and not by the link's rate (journal/bug-a6-slow-remote-replica.md).
class LagMeter {
 public:
  // `has_receipt`: the stage has one for the step after the agreed one. Returns the lagging
  // replicas.
  std::set<WorkerName> UpdateLag(const Context& context, const StageView& view, bool has_receipt);

 private:
  struct StepTimes {
    Duration duration{};
    Duration wait_duration{};  // The stage could compute nothing more, and a site lagged.
  };

  bool IsWaitExcessive(Duration step_duration, int min_wait_count) const;

  std::deque<StepTimes> steps_ = std::deque<StepTimes>(1);  // The step in progress first.
  Step agreed_step_;
  bool was_waiting_ = false;
  std::optional<Time> previous_time_;
};

}  // namespace farpipe
