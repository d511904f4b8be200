#pragma once

#include <vector>

#include "planner/step_graph.h"

namespace farpipe {

// Sets how far each replica's forward tasks run ahead. Call it before the first step.
void SetInFlightCounts(StepGraph& graph);

// Adds the current step's codecs, microbatches and audits. Returns the tasks that its commit waits
// for.
std::vector<TaskGraph::TaskId> AddPasses(StepGraph& graph);

}  // namespace farpipe
