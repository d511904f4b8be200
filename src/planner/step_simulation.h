#pragma once

#include <optional>
#include <vector>

#include "planner/cost_model.h"

namespace farpipe {

// Runs the workers' protocol in the simulator, with the times and sizes of `profiles`, and returns
// the mean time of the later half of the steps. Checkpoints are averaged over their interval, and
// snapshots are left out. Returns nothing if too few steps fit in `max_event_count` simulated
// events, each of which takes 10 to 60 microseconds. Requires a valid cluster.
std::optional<double> SimulateStepSeconds(const Config& config,
                                          const std::vector<StageProfile>& profiles,
                                          const Hardware& hardware,
                                          uint64_t max_event_count = 2'000'000);

}  // namespace farpipe
