#pragma once

#include <optional>
#include <span>

#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// Delays the first plan of a step with many microbatches while workers are still joining. Otherwise
// the first few replicas would take all of it, and every later assignment would open new sessions,
// most of them across sites.
class StartGate {
 public:
  explicit StartGate(const Context& context) : context_(context), creation_time_(context.now) {}

  // Returns whether the leader may plan; once true, it remains so. `stages` is empty while a stage
  // is unknown, and `first_stage` is stage 0's summary, or null.
  bool Update(const StageView& view, std::span<const Capacities> stages,
              const StageSummary* first_stage);

 private:
  bool HasStoppedGrowing(std::span<const Capacities> stages);

  const Context& context_;
  Time creation_time_;
  Time growth_time_{};
  int replica_count_ = -1;  // The most current replicas that all stages have had together.
  bool is_open_ = false;
};

}  // namespace farpipe
