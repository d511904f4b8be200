#pragma once

#include <map>
#include <vector>

#include "config/config.h"
#include "launcher/network_topology.h"
#include "planner/cost_model.h"

namespace farpipe {

struct SimulatedStep {
  double seconds = 0;  // Between two commits, in the steady state.
  std::map<SitePair, double> link_bytes;
  double disk_bytes = 0;                   // Written by all workers together.
  std::map<std::string, int> site_shares;  // Microbatches by site; empty without lanes.
};

// Plays a few steps of `config`, whose cluster must be valid, as the scheduler would run them
// without faults: its shares of microbatches, task priorities, reduction trees and commit window.
SimulatedStep SimulateStep(const Config& config, const std::vector<StageProfile>& profiles,
                           const Hardware& hardware);

}  // namespace farpipe
