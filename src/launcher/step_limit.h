#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "launcher/network_topology.h"

namespace farpipe {

// The time of a stage's tasks on a worker of speed 1.
struct StageCost {
  double forward_seconds = 0;  // Of one microbatch, as are the next two.
  double backward_seconds = 0;
  double weight_gradient_seconds = 0;
  double update_seconds = 0;
};

// Lower bounds on the time of a step, for any schedule.
struct StepLimit {
  std::vector<double> stage_seconds;  // Each stage's work over the speeds of its home workers.
  std::map<SitePair, double> link_seconds;  // Each link direction's bytes over its rate.
  double seconds = 0;  // The largest of these and of each site's work over its workers' speeds.
  std::string bottleneck;
  // One microbatch's way to the last stage and back, on the fastest replicas and links.
  double round_trip_seconds = 0;
  // Also counts that a synchronous step cannot use a stage before the first microbatch reaches it,
  // or after the last gradient leaves it, except for weight gradients.
  double seconds_with_fill_and_drain = 0;

  // Makes the resource the bottleneck if a step keeps it busy for longer than `seconds`.
  void AddResource(double busy_seconds, std::string name);
};

StepLimit ComputeStepLimit(const Config& config, const std::vector<StageCost>& costs,
                           const std::map<SitePair, double>& link_bytes_per_step);

// Formats a link direction as "source->destination".
std::string FormatSitePair(const SitePair& sites);

}  // namespace farpipe
