#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "planner/cost_model.h"

namespace farpipe {

// The mean over the later half of the simulated steps.
struct SimulatedStep {
  double seconds = 0;
  double forward_count = 0;               // Of all stages, with audits and repetitions.
  std::map<SitePair, double> link_bytes;  // Of the payloads.
  double commit_delay_seconds = 0;  // From its end. Only in SimulateSteps, and 0 without a commit.
  // The sites that applied each stage's updates. A withdrawn site is missing.
  std::map<Stage, std::set<std::string>> updating_sites;
};

// A worker, or each worker of a site, that becomes slow or dies after `step`.
struct SimulatedFault {
  std::string worker_or_site;
  Step step;
  double delay_steps = 0;   // In multiples of the time of `step`.
  double speed_factor = 0;  // 0 kills it.
};

// Like SimulateStep, but returns each of `step_count` steps, and saves only those that the run
// would. A step ends with the first task of the next one.
std::vector<SimulatedStep> SimulateSteps(const Config& config,
                                         const std::vector<StageProfile>& profiles,
                                         const Hardware& hardware, int step_count,
                                         const std::optional<SimulatedFault>& fault,
                                         uint64_t seed = 1, bool prints_trace = false);

// Runs the workers' protocol in the simulator, with the times and sizes of `profiles`. Checkpoints
// are averaged over their interval, and snapshots are left out. Returns nothing if too few steps
// fit in `max_event_count` simulated events, each of which takes 10 to 60 microseconds. Requires a
// valid cluster.
std::optional<SimulatedStep> SimulateStep(const Config& config,
                                          const std::vector<StageProfile>& profiles,
                                          const Hardware& hardware,
                                          uint64_t max_event_count = 2'000'000);

}  // namespace farpipe
