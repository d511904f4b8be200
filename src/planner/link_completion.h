#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace farpipe {

// Gives each pair of the workers' sites without a link that of its fastest path through the listed
// links. Returns a note for each assumption. Throws Error if links are listed, but no path joins
// two sites.
std::vector<std::string> AddUnlistedLinks(ClusterConfig& cluster);

}  // namespace farpipe
