#pragma once

// Which sessions a worker keeps for the overlay, and which path its reports and assignments take.
// Both follow from the membership alone, and give each worker a bounded number of peers.

#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// All workers form a ring in the order of ListReachable. In a large cluster, each site's workers
// also form two rings in pseudo-random orders, which keep paths short. So a flood crosses the
// links between sites only where the first ring does.
struct RingPosition {
  std::vector<WorkerName> successors;  // The workers that this one dials.
  std::vector<WorkerName> neighbors;   // Successors and predecessors.
  // The cluster is large, and the first ring connects it without any other session.
  bool is_sufficient = false;
};

RingPosition FindRingPosition(const Context& context, const Membership& membership);

// Returns the workers that pass on a message between a large stage's leader and one of its
// replicas, from this worker to `destination`; none for any other pair. The tree is that of the
// reduction while all replicas contribute, so it needs few sessions of its own.
std::vector<WorkerName> ListWaypoints(const Context& context, const Membership& membership,
                                      Stage stage, const WorkerName& destination);

}  // namespace farpipe
