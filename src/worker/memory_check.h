#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "config/runtime_settings.h"
#include "stage/stage_engine.h"

namespace farpipe {

// The resident memory of a worker that computes its stage.
struct WorkerMemory {
  size_t min_bytes = 0;  // No step finishes with less.
  size_t max_bytes = 0;  // The bound of docs/benchmarks.md, for a stall with a lagging replica.
};

WorkerMemory EstimateWorkerMemory(const StageEngine& engine, const RuntimeSettings& settings,
                                  int thread_count);

// Throws Error if `available_bytes` is below the minimum, and returns a warning if it is below the
// bound. A worker that runs out of memory costs only time, so it may try.
std::optional<std::string> CheckWorkerMemory(const WorkerMemory& memory, Stage stage,
                                             size_t available_bytes);

}  // namespace farpipe
