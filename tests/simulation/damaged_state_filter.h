#pragma once

#include "simulation/network.h"

namespace farpipe::simulation {

// Flips a bit in the first chunk of a state with `probability`, as a source worker's faulty memory
// would.
Network::FrameFilter CreateDamagedStateFilter(SeededRandom& random, double probability);

}  // namespace farpipe::simulation
