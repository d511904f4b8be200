#pragma once

#include <map>
#include <optional>
#include <vector>

#include "planner/cost_model.h"

namespace farpipe {

// The mean over the later half of the simulated steps.
struct SimulatedStep {
  double seconds = 0;
  std::map<SitePair, double> link_bytes;  // Of the payloads.
};

// Runs the workers' protocol in the simulator, with the times and sizes of `profiles`. Checkpoints
// are averaged over their interval, and snapshots are left out. Returns nothing if too few steps
// fit in `max_event_count` simulated events, each of which takes 10 to 60 microseconds. Requires a
// valid cluster.
std::optional<SimulatedStep> SimulateStep(const Config& config,
                                          const std::vector<StageProfile>& profiles,
                                          const Hardware& hardware,
                                          uint64_t max_event_count = 2'000'000);

}  // namespace farpipe
