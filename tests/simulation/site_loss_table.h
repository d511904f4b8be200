#pragma once

#include <string>

#include "simulation/world.h"

namespace farpipe::simulation {

// Returns a Markdown table of what the loss, the return and the outage of a site, and replaced
// machines, cost the job of configs/`config_name`.toml. The seeds vary the time of each fault.
std::string TabulateSiteLoss(const std::string& config_name, uint64_t first_seed, size_t seed_count,
                             int thread_count);

}  // namespace farpipe::simulation
