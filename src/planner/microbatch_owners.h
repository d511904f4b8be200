#pragma once

#include <vector>

#include "planner/stage_profile.h"
#include "protocol/leader/balancing.h"
#include "stage/config.h"

namespace farpipe {

// Returns the task times that `worker` would measure.
TaskCosts ComputeTaskCosts(const StageCost& cost, const WorkerConfig& worker);

// Returns, for each stage, the owners that the scheduler would choose once it knows the speeds.
// `workers` is sorted by site, and an owner is an index among those of the stage.
std::vector<Owners> DealAllStages(const std::vector<WorkerConfig>& workers,
                                  const std::vector<StageProfile>& profiles, int microbatch_count);

}  // namespace farpipe
