#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Limits the memory of every worker. It keeps the messages of few finished microbatches, or none.
void LimitMemory(Scenario& scenario, SeededRandom& random);

// Makes the memory that each worker measures jump, whatever it frees, between far below and far
// above the limit of LimitMemory. Some workers stay above it.
void ApplyMemoryPressure(Cluster& cluster, SeededRandom& random);

}  // namespace farpipe::simulation
