#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Trains to the end through rounds of random faults. While faults last, every group of workers that
// is owed progress must make it; once they stop, the run must finish. Throws Violation.
void RunFaultCampaign(Cluster& cluster);
// The same, while workers also drain, and may lose their disks afterwards.
void RunDrainCampaign(Cluster& cluster);
// The same, while a user also forks the run, rolls it back, undoes that, and pins steps.
void RunForkCampaign(Cluster& cluster);

// Forks a run with random settings, usually at its last commit, and tells no worker. The step need
// not be retained: a fault could destroy it anyway. Returns false if that run has no commit, or
// there are enough forks.
bool CreateRandomFork(Cluster& cluster);

}  // namespace farpipe::simulation
