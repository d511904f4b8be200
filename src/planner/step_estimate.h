#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "planner/cost_model.h"

namespace farpipe {

// A fault-free step, once the workers host the stages that the solver gives them.
struct StepEstimate {
  double seconds = 0;
  std::map<SitePair, double> link_bytes;
  double site_exchange_seconds = 0;                    // For the gradient sums inside a site.
  double disk_bytes = 0;                               // Written by all workers together.
  std::map<std::string, std::set<int>> hosted_stages;  // By worker.
  std::vector<std::string> relay_workers;              // Of the sites that detours pass.
  std::map<std::string, int> site_shares;  // Microbatches; empty unless all stages have the same.
};

// A formula, which takes a millisecond and so can rank many candidates. It leaves out the
// protocol's latency and CPU time, which PredictRun adds.
// Requires a valid cluster.
StepEstimate EstimateStep(const Config& config, const std::vector<StageProfile>& profiles,
                          const Hardware& hardware);

}  // namespace farpipe
