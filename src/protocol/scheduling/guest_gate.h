#pragma once

#include <optional>
#include <utility>

#include "base/ids.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// Defers the guests that promise a small gain, until the solver has asked for them in every round
// of several steps. It runs many times per step on noisy speeds, and a guest that one round has
// added is rarely removed (journal/guest-noise.md). Nothing is deferred for two steps after a large
// gain, or after a change of the number of workers or of the sites of a stage.
class GuestGate {
 public:
  // See farpipe::ChooseHosting.
  Hosting ChooseHosting(const ClusterModel& cluster, const Hosting& current,
                        bool allows_secondary_stages, Step agreed_step);

 private:
  using Layout = std::pair<size_t, std::vector<StageGroup>>;  // With the number of workers.

  Layout layout_;
  Step change_step_;                   // Of the last large gain or change of `layout_`.
  std::optional<Step> proposal_step_;  // Since which every round has deferred a guest.
};

}  // namespace farpipe
