#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Returns the sites with an intact checkpoint of each stage of step `id`, by stage.
std::vector<std::set<std::string>> ListStageSites(Cluster& cluster, StepId id);

// `machine` has exited with status 0, and has named several sites. Throws Violation unless every
// step that its run retains still loads without any one site. Only a snapshot, or an origin
// that the last line names as lost, is exempt if no disk has any stage of it.
void CheckReleaseOfEachSite(Cluster& cluster, const Machine& machine);

}  // namespace farpipe::simulation
