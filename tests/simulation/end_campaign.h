#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Trains with pins and forks that some workers miss, and then disturbs the end of the run: sites
// are emptied, files are damaged, workers are paused, and finished ones are restarted. After each
// exit with status 0, the release of any one site must lose no retained step. Throws Violation.
void RunEndCampaign(Cluster& cluster);

}  // namespace farpipe::simulation
