#pragma once

#include <map>
#include <vector>

#include "planner/stage_profile.h"
#include "protocol/leader/balancing.h"
#include "stage/config.h"

namespace farpipe {

// How long after the first replica of its stage a worker can start a step; 0 if it is not listed.
using StartDelays = std::map<WorkerName, Duration>;

// Returns the task times that `worker` would measure.
TaskCosts ComputeTaskCosts(const StageCost& cost, const WorkerConfig& worker);

// Returns, for each stage, the owners that the scheduler would choose once it knows the speeds.
// `workers` is sorted by site, and an owner is an index among those of the stage.
std::vector<Owners> AssignAllStages(const std::vector<WorkerConfig>& workers,
                                    const std::vector<StageProfile>& profiles, int microbatch_count,
                                    const StartDelays& delays);

}  // namespace farpipe
