#pragma once

#include <vector>

#include "protocol/messages/membership.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// Whether `worker`, with `stage_count` other stages, has the data and the memory for `stage`.
bool CanAddStage(const WorkerInfo& worker, size_t stage_count, Stage stage);

// If `ordered` has `stage` on fewer machines than
// `machine_count`, adds it to workers of others that have the data and the memory. `hosted` and
// `ordered` are indexed like `workers`. Those of the stage's `replicas` that are not among
// `workers` get no assignments, and so keep the stage. A worker with a home stage is eligible only
// if `allows_guests`.
void AddAuditorHosts(const std::vector<const WorkerInfo*>& replicas,
                     const std::vector<const WorkerInfo*>& workers, const Hosting& hosted,
                     int stage, size_t machine_count, Hosting& ordered, bool allows_guests = true);

}  // namespace farpipe
