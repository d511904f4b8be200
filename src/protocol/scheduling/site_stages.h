#pragma once

// The first half of hosting: which stages each site hosts. It depends only on who is present, and
// not on speeds, so it changes only when a worker joins or leaves.

#include <map>
#include <vector>

#include "protocol/scheduling/solver.h"

namespace farpipe {

struct SiteStages {
  SiteRange site;
  // The stages that the site hosts, each with the number of replicas that it should have there.
  std::map<int, int> min_host_counts;
  bool allows_secondary_stages = false;  // On its workers with a home stage.
  std::vector<int> quotas;  // By stage: its microbatches, if all sites were equally busy.
};

// A site hosts the stages that its workers with a home stage host. Whatever `current` is, each
// stage that is no worker's home stage is in two sites, as far as the unassigned workers' memory
// and data allow.
std::vector<SiteStages> DivideStagesAmongSites(const ClusterModel& cluster, const Hosting& current,
                                               bool allows_secondary_stages);

}  // namespace farpipe
