#pragma once

#include "planner/step_graph.h"

namespace farpipe {

// Adds the current step's reduction and updates in `stage`, after its passes.
void AddUpdates(StepGraph& graph, int stage);

}  // namespace farpipe
