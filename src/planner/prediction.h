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

struct PredictedSiteLoss {
  std::string site;
  std::vector<int> lost_stages;  // Those that have no worker in another site.
  // With the remaining machines, if no stage is lost.
  std::optional<double> step_seconds;
  // If one is: the longest time to fetch the mirrored snapshots and replay the steps after them.
  std::optional<double> recovery_seconds;
  // Once the other sites have taken `lost_stages` over, unless runtime.rebalance_delay_ms is 0.
  std::optional<double> takeover_step_seconds;
  int max_stage_count = 1;  // That some worker must then have the memory for.
};

struct Prediction {
  double step_seconds = 0;
  // The size of the simulation behind `step_seconds`. Both are 0 if it is only the formula's.
  int simulated_worker_count = 0;
  int simulated_microbatch_count = 0;
  // The simulated forward passes over those of the microbatches. Audits, moved microbatches and a
  // lack of memory add to them.
  double forward_pass_factor = 1;
  StepLimit limit;
  std::vector<StageProfile> profiles;
  std::map<SitePair, double> link_bytes;       // Per step, with a share of the snapshots' mirrors.
  std::map<SitePair, double> link_seconds;     // The time that those take, if the link has a rate.
  double mirror_interval_steps = 0;            // A multiple of checkpoint.snapshot_every.
  double mirror_transfer_steps = 0;            // That pass while one snapshot is mirrored.
  double disk_bytes = 0;                       // Per step, written by all workers together.
  double total_seconds = 0;                    // Of all steps, with validation.
  std::vector<PredictedSiteLoss> site_losses;  // Empty if there is only one site.
  std::map<std::string, int>
      site_shares;  // Microbatches by site; empty unless all stages have the same.
  std::map<std::string, std::set<int>> hosted_stages;  // By worker.
  std::vector<std::string> relay_workers;              // Of the sites that detours pass.
  // By stage: those of its hosts whose site the simulation left without updates.
  std::map<int, int> withdrawn_replica_counts;
};

// Requires a valid cluster, and assumes that no machine fails. It simulates the run, which takes
// seconds; EstimateStep is for comparing many configurations.
Prediction PredictRun(const Config& config, std::vector<StageProfile> profiles,
                      const Hardware& machines);

// Returns the stages that only one worker hosts. Without `counts_withdrawn`, a host must also keep
// the stage current.
std::vector<int> ListSingleReplicaStages(const Prediction& prediction,
                                         bool counts_withdrawn = true);

// Removes the links to sites that have no worker.
void RemoveUnusedLinks(ClusterConfig& cluster);

}  // namespace farpipe
