#pragma once

// Predicts a step's time from the hosting and the shares, without simulating it.

#include <map>
#include <vector>

#include "launcher/local_network.h"
#include "planner/cost_model.h"
#include "protocol/scheduling/standby_selector.h"

namespace farpipe {

struct StageTraffic {
  double message_bytes = 0;  // Of one activation for the next stage, and of its gradient.
  double sum_bytes = 0;      // Of one encoded gradient sum.
};

struct StepModel {
  ClusterModel cluster;
  std::vector<StageTraffic> traffic;
  std::map<SitePair, LinkProperties> links;  // Between every two sites.
  bool is_synchronous = true;                // A step starts only after the previous one's update.
};

struct ModeledStep {
  double seconds = 0;
  std::map<SitePair, double> link_bytes;
  Hosting hosting;
  MicrobatchCounts counts;
};

// Takes the coordinator's decisions, with predicted steps instead of measured ones.
ModeledStep ModelStep(StepModel model, bool allows_secondary_stages);

}  // namespace farpipe
