#pragma once

#include "simulation/network.h"

namespace farpipe::simulation {

// With `probability`, replaces a codec version in transit by the one that was sent before it at the
// same boundary, or by a damaged copy if there is none. The receiver must refuse it and ask again.
Network::FrameFilter CreateStaleCodecFilter(SeededRandom& random, double probability);

}  // namespace farpipe::simulation
