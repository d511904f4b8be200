#pragma once

// In a large cluster whose sites each hold every stage, a link can carry only a small part of the
// activations. All stages then give each site the same microbatches, which never leave it.

#include <span>
#include <vector>

#include "protocol/context.h"
#include "protocol/scheduling/balancing.h"

namespace farpipe {

// Returns the least count and speed of each site over the stages; empty unless there are several
// sites, and each has `min_replica_count` replicas of every stage.
Capacities FindSlowestStages(std::span<const Capacities> stages, int min_replica_count);

// Returns the replicas of each stage that a site needs in order to take the whole step.
int CountReplicasForOneSite(int microbatch_count, const ScaleThresholds& thresholds);

// Returns each site's share by the speed of its slowest stage, or `previous` if that is nearly the
// same. One site takes everything if it has a replica for every few microbatches, unless the others
// would save more time than `exchange_duration`, which their sums need to cross the links. Empty
// for a small cluster.
SiteShares ChooseSiteShares(std::span<const Capacities> stages, int microbatch_count,
                            const SiteShares& previous, const ScaleThresholds& thresholds = {},
                            Duration exchange_duration = Duration::max());

// In both functions, `replicas` is sorted by site, and null where a replica takes no microbatches.

// Returns one lane per share, or a single lane if a site has lost too many of its replicas.
std::vector<Lane> SplitIntoLanes(std::span<const Presence* const> replicas,
                                 const SiteShares& shares, int microbatch_count);
// Returns the groups of replicas among which microbatches may move during a step.
std::vector<Lane> GroupForRebalancing(std::span<const Presence* const> replicas,
                                      const SiteShares& shares);

}  // namespace farpipe
