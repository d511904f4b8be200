#pragma once

// Which stages a less busy site helps to compute. Only a stage at the boundary between two sites
// qualifies, because its microbatches cross that link once in any case. Pure functions. See
// journal/shared-stages.md.

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "protocol/scheduling/solver.h"

namespace farpipe {

// By stage: the neighbouring site whose guests compute a share of it.
using SharedStages = std::map<int, std::string>;

// The time for which the sums of `stage` occupy the link between two sites, with its round trip.
// Empty if that link must not carry them.
using ExchangeEstimator = std::function<std::optional<double>(int stage, const std::string& site,
                                                              const std::string& other_site)>;

// Whether every worker has a home stage, and every site has the home workers of one range of
// stages, which no other site has.
bool HasConsecutiveSites(const ClusterModel& cluster);

// Returns the stages whose sharing shortens the step by more than their exchanges cost. A stage in
// `present` needs a smaller gain. Requires HasConsecutiveSites.
SharedStages ChooseSharedStages(const ClusterModel& cluster, const SharedStages& present,
                                const ExchangeEstimator& estimate_exchange);

// Whether no other stage of its site would take longer on its home workers alone.
bool IsBusiestStageOfSite(const ClusterModel& cluster, int stage);

// Returns the worker of `site` that should be its first guest of `stage`, if any has the memory.
std::optional<size_t> FindRemoteGuest(const ClusterModel& cluster, const Hosting& hosting,
                                      const Hosting& standbys, int stage, const std::string& site);

// Lowers each worker's speed by the part of a step in which the pipeline's fill and drain leave it
// idle, so that equal busy times of the sites mean equal finish times. Requires
// HasConsecutiveSites.
void ChargeFillAndDrain(ClusterModel& cluster);

}  // namespace farpipe
