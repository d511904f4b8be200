#pragma once

#include "simulation/world.h"
#include "stage/run_inputs.h"

namespace farpipe::simulation {

RunInputs DrawRun(SeededRandom& random, bool may_delay_updates = true,
                  std::vector<std::string> overrides = {});

// Draws the workers, links, runtime settings and costs.
Scenario DrawScenario(const RunDefinition& definition, SeededRandom& random);
// Replaces the cluster by one in which a site has enough replicas for the whole step, so that two
// or three other sites are standbys and pass the totals on to each other.
void UseStandbySites(Scenario& scenario, SeededRandom& random);

// May take the home stage from every worker, and limits the memory of some that have none.
void VaryUnassignedWorkers(Scenario& scenario, SeededRandom& random);

}  // namespace farpipe::simulation
