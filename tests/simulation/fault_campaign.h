#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Trains to the end through rounds of random faults. While faults last, every group of workers that
// is owed progress must make it; once they stop, the run must finish. Throws Violation.
void RunFaultCampaign(Cluster& cluster);
// The same, while a user also forks the run, rolls it back, undoes that, and pins steps.
void RunForkCampaign(Cluster& cluster);

}  // namespace farpipe::simulation
