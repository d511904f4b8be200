#pragma once

#include <string>
#include <vector>

#include "simulation/scale_scenario.h"

namespace farpipe::simulation {

// Measures a cluster of 24 workers and one of each of `worker_counts`, and returns a Markdown table
// with a column for each. Throws Violation.
std::string TabulateScale(const ScaleShape& base_shape, std::vector<int> worker_counts,
                          int thread_count);

}  // namespace farpipe::simulation
