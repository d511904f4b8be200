#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Adds up to three faulty workers. Each of their stages gets two healthy replicas, so a majority
// always exists.
void AddFaultyMachine(Scenario& scenario, SeededRandom& random);

// The faulty workers share one machine and one MachineDefect. They restart, lose their directories
// and return under new names. Throws Violation unless the run finishes with the right commits, and
// no healthy worker fails or is excluded. With `has_reboots`, every machine has an ID, and the
// faulty one gets another whenever all its workers have ended.
void RunFaultyMachineCampaign(Cluster& cluster, bool has_reboots);

}  // namespace farpipe::simulation
