#pragma once

// Selects the workers that move between stages, from the stages' capacities.

#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/messages.h"

namespace farpipe {

// A stage gives up no worker below this number of current replicas.
inline constexpr int kMinDonorReplicaCount = 2;

struct MoveCandidate {
  const Presence* presence = nullptr;
  float microbatches_per_second = 0;  // In its present stage.
};

// Sites whose replicas share their microbatches: one lane, or else all sites.
struct SitePool {
  std::set<std::string> sites;
  int min_replica_count = kMinDonorReplicaCount;  // Of a donor, in these sites.
};

// Returns the moves that give a second replica to each stage that has one in `pool`, and then
// speed up its slowest stages. A worker stays in its site, which must have a replica of the
// recipient. Requires at least one stage.
StageMoves SelectStageMoves(std::span<const Capacities> stages, const SitePool& pool,
                            std::vector<MoveCandidate> candidates);

}  // namespace farpipe
