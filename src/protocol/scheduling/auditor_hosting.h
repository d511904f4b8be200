#pragma once

#include <vector>

#include "protocol/messages/membership.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

// For a stage with a suspect: if `ordered` has `stage` on one machine only, adds it to a worker of
// another that has the data and the memory. `hosted` and `ordered` are indexed like `workers`.
void AddAuditorHost(const std::vector<const Presence*>& workers, const Hosting& hosted, int stage,
                    Hosting& ordered);

}  // namespace farpipe
