#pragma once

// Which workers take over the stages of a site that is lost, and when they give them back. Pure
// functions, like the solver's. See journal/site-loss.md.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/scheduling/solver.h"

namespace farpipe {

using StageSites = std::vector<std::set<std::string>>;  // By stage.

StageSites ListStageSites(const ClusterModel& cluster, const Hosting& hosting);

// Returns, for each site that is not `lost_site`, its part of `stages` if all were to be equally
// busy without that site, as a number of stages.
std::map<std::string, double> ComputeTakeoverQuotas(const ClusterModel& cluster,
                                                    const StageSites& sites,
                                                    const std::vector<int>& stages,
                                                    const std::string& lost_site);
// Returns a site for each of the ascending `stages`. Each site gets consecutive stages, next to its
// own if possible, so that activations cross few links. `quotas` must not be empty.
std::vector<std::string> DivideAmongSurvivors(const StageSites& sites,
                                              const std::vector<int>& stages,
                                              const std::map<std::string, double>& quotas);

// Adds a host for each stage that `hosting` lacks: its `standbys`, or else a worker with the memory
// and the data, which may give up a guest stage that has another host. Returns false, and changes
// nothing, unless that covers every stage.
bool AddTakeoverHosts(const ClusterModel& cluster, const Hosting& standbys, Hosting& hosting);

// Removes the guests of `stage` from the sites in which only guests host it, once one of its other
// hosts is `current`. If that host is in one of `incomplete_sites`, they stay while its site would
// be busier than theirs.
void RemoveRemoteGuests(const ClusterModel& cluster, int stage, const Hosting& current,
                        const std::set<std::string>& incomplete_sites, Hosting& hosting);

// Says why the workers outside `site` could not host every stage, or returns an empty string.
std::string DescribeTakeoverObstacle(const ClusterModel& cluster, const std::string& site);

}  // namespace farpipe
