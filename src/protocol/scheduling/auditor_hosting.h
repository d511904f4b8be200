#pragma once

#include <vector>

#include "protocol/messages/membership.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// For a stage with a suspect or a JobFailure: if `ordered` has `stage` on fewer machines than
// `machine_count`, adds it to workers of others that have the data and the memory. `hosted` and
// `ordered` are indexed like `workers`. Those of the stage's `replicas` that are not among
// `workers` get no assignments, and so keep the stage.
void AddAuditorHosts(const std::vector<const WorkerInfo*>& replicas,
                     const std::vector<const WorkerInfo*>& workers, const Hosting& hosted,
                     int stage, size_t machine_count, Hosting& ordered);

}  // namespace farpipe
