#pragma once

#include "simulation/cluster.h"

namespace farpipe::simulation {

// A run that is long enough for several takeovers.
RunInputs DrawSiteLossRun(SeededRandom& random, std::vector<std::string> overrides = {});
// Like DrawScenario, with two to four sites that each have stages of their own.
Scenario DrawSiteLossScenario(const RunDefinition& definition, SeededRandom& random);

// Loses sites and stages for good, brings them back with their disks or with empty ones, splits the
// cluster into sides that can each continue, replaces machines one by one, and cuts off one that
// then computes wrongly. Every group of workers that has the memory and the data for all stages
// must commit, and a site that has returned must get its stages back. Throws Violation otherwise,
// or if a safety check fails.
void RunSiteLossCampaign(Cluster& cluster);

}  // namespace farpipe::simulation
