#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Turns audits on, and adds the scenario's faulty worker to a stage with one or more healthy
// replicas.
void AddFaultyWorker(Scenario& scenario, SeededRandom& random);

// Trains to the end while the faulty worker computes wrong bits in every task of some kind. It dies
// before its audits, and other workers, its stage or the whole cluster restart. Throws Violation.
void RunWrongBitsCampaign(Cluster& cluster);

}  // namespace farpipe::simulation
