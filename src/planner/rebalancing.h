#pragma once

#include <map>
#include <optional>
#include <string>

#include "planner/step_simulation.h"

namespace farpipe {

// The moves between stages that the leaders make during the run.
struct Rebalancing {
  std::map<std::string, int> new_stages;  // By worker.
  double delay_seconds = 0;               // Until the last batch of moves.
  double step_seconds = 0;                // After it.
};

// Applies the leaders' batches of moves until they select no more; empty if no worker moves.
// `step` is that of `config` before the moves.
std::optional<Rebalancing> PredictRebalancing(Config config,
                                              const std::vector<StageProfile>& profiles,
                                              const Hardware& hardware, const SimulatedStep& step);

}  // namespace farpipe
