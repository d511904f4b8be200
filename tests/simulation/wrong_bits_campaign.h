#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Turns audits on, and adds the scenario's faulty worker to a stage with one or more healthy
// replicas.
void AddFaultyWorker(Scenario& scenario, SeededRandom& random);

// Trains to the end while the faulty worker computes wrong bits in every task of some kind. It dies
// before its audits, and other workers, its stage or the whole cluster restart. Throws Violation.
void RunWrongBitsCampaign(Cluster& cluster);
// The same, while a user also forks the run and rolls it back, also in the middle of a dispute.
void RunWrongBitsForkCampaign(Cluster& cluster);

// Whether the status says that the home stage of `machine` has only a suspect's machine. It is
// complete one round trip after an earlier call.
bool WaitsForFurtherReplica(Machine& machine);

}  // namespace farpipe::simulation
