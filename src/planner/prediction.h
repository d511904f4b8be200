#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "launcher/step_limit.h"
#include "planner/cost_model.h"
#include "planner/step_estimate.h"

namespace farpipe {

struct SiteLoss {
  std::string site;
  std::vector<int> lost_stages;  // The run stalls until each has a new machine.
  // With the remaining machines, if no stage is lost.
  std::optional<double> step_seconds;
  // If one is: the longest time to fetch the mirrored snapshots and replay the steps after them.
  std::optional<double> recovery_seconds;
};

struct Prediction {
  double step_seconds = 0;
  // The size of the simulation behind `step_seconds`. Both are 0 if it is only the formula's.
  int simulated_worker_count = 0;
  int simulated_microbatch_count = 0;
  StepLimit limit;
  std::vector<StageProfile> profiles;
  std::map<SitePair, double> link_bytes;    // Per step, with a share of the snapshots' mirrors.
  std::map<SitePair, double> link_seconds;  // The time that those take, if the link has a rate.
  double mirror_interval_steps = 0;         // A multiple of checkpoint.snapshot_every.
  double mirror_transfer_steps = 0;         // That pass while one snapshot is mirrored.
  double disk_bytes = 0;                    // Per step, written by all workers together.
  double total_seconds = 0;                 // Of all steps, with validation.
  std::vector<SiteLoss> site_losses;        // Empty if there is only one site.
  std::map<std::string, int>
      site_shares;  // Microbatches by site; empty unless all stages have the same.
  std::map<std::string, std::set<int>> hosted_stages;  // By worker.
};

// Requires a valid cluster, and assumes that no machine fails. It simulates the run, which takes
// seconds; EstimateStep is for comparing many configurations.
Prediction PredictRun(const Config& config, std::vector<StageProfile> profiles,
                      const Hardware& hardware);

// Returns the stages that only one worker hosts.
std::vector<int> ListSingleReplicaStages(const Prediction& prediction);

// Removes the links to sites that have no worker.
void RemoveUnusedLinks(ClusterConfig& cluster);

}  // namespace farpipe
