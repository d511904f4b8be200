#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Turns audits on, and gives one stage at least two honest replicas and the scenario's faulty
// worker. With fewer, the culprit cannot be determined.
void AddFaultyWorker(Scenario& scenario, SeededRandom& random);

// Trains to the end while the faulty worker computes wrong bits in every task of some kind, and
// workers of other stages restart. Throws Violation.
void RunWrongBitsCampaign(Cluster& cluster);

}  // namespace farpipe::simulation
