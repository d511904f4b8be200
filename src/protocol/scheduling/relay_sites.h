#pragma once

// Where the solver expects detours (see Detours), and what they do to the links' loads.

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "config/config.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// Sets `cluster.detours`. A site without a home stage relays for each slow link that a boundary
// between home stages crosses, as far as FindDetourPart allows.
void PlanDetours(std::span<const LinkConfig> links, double slow_mbit_per_second,
                 ClusterModel& cluster);

// Whether a detour passes `site`. It then hosts a stage only if no other site does.
bool IsRelaySite(const ClusterModel& cluster, const std::string& site);

struct LinkPart {
  std::pair<std::string, std::string> sites;  // The source and the destination.
  double part = 1;
};

// The links that the messages from `source` to `destination` cross, with the part on each.
std::vector<LinkPart> ListLinkParts(const ClusterModel& cluster, const std::string& source,
                                    const std::string& destination);

}  // namespace farpipe
