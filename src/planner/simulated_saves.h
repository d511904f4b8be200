#pragma once

#include "planner/step_graph.h"

namespace farpipe {

// Adds the saves and copies of the current step's state of `stage`, after its updates. Returns the
// task that finishes when the state is durable.
TaskGraph::TaskId AddSaves(StepGraph& graph, int stage);

}  // namespace farpipe
