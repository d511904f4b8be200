#pragma once

#include <span>
#include <string>

#include "simulation/scale_scenario.h"

namespace farpipe::simulation {

// Measures `shape` with kFixedMicrobatchCount microbatches for each of `worker_counts` and
// `seed_count` seeds from `shape.seed`. Returns a Markdown table with a row for each worker count.
// Throws Violation.
std::string TabulateFixedBatch(ScaleShape shape, std::span<const int> worker_counts,
                               size_t seed_count, int thread_count);

}  // namespace farpipe::simulation
