#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "planner/cost_model.h"

namespace farpipe {

// Gives each pair of the workers' sites without a link that of its fastest path through the listed
// links, and adds it to `hardware.inferred_links`. Returns a note for each assumption. Throws Error
// if links are listed, but no path joins two sites.
std::vector<std::string> AddUnlistedLinks(ClusterConfig& cluster, Hardware& hardware);

// Returns a TOML comment for each link of `cluster` that AddUnlistedLinks has added.
std::string DescribeInferredLinks(const ClusterConfig& cluster, const Hardware& hardware);

}  // namespace farpipe
