#pragma once

#include <string>
#include <vector>

namespace farpipe::simulation {

// Measures a cluster of 24 workers and one of each of `worker_counts`, and returns a Markdown table
// with a column for each. Throws Violation.
std::string TabulateScale(std::vector<int> worker_counts, uint64_t seed, int thread_count);

}  // namespace farpipe::simulation
