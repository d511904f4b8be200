#pragma once

#include <vector>

#include "planner/step_graph.h"

namespace farpipe {

// Adds the current step's reductions, updates and saves, after its passes. Returns the tasks that
// its commit waits for.
std::vector<TaskGraph::TaskId> AddUpdatesAndSaves(StepGraph& graph);

}  // namespace farpipe
