#pragma once

#include "simulation/world.h"
#include "stage/run_inputs.h"

namespace farpipe::simulation {

RunInputs DrawRun(SeededRandom& random);

// Draws the workers, links, runtime settings and costs.
Scenario DrawScenario(const RunDefinition& definition, SeededRandom& random);

}  // namespace farpipe::simulation
