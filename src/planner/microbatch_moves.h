#pragma once

#include <vector>

#include "planner/step_graph.h"

namespace farpipe {

// Returns the owners of `stage` after the moves that its leader would make during `step`.
// `finish_times` are those of the graph's tasks, without these moves.
Owners ReplayMicrobatchMoves(const StepGraph& graph, const std::vector<double>& finish_times,
                             int step, int stage);

}  // namespace farpipe
