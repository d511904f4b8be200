#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "config/runtime_settings.h"
#include "protocol/node.h"
#include "stage/stage_engine.h"

namespace farpipe {

// The resident memory of a worker that computes its stage.
struct WorkerMemory {
  size_t min_bytes = 0;      // No step finishes with less.
  size_t max_bytes = 0;      // The worst case of docs/sizing.md: a stall with a lagging replica.
  size_t replica_bytes = 0;  // The part of it for states and sums, which each hosted stage needs.
  size_t min_activation_bytes = 0;  // The part for activations, which the hosted stages share.
};

WorkerMemory EstimateWorkerMemory(const StageEngine& engine, const RuntimeSettings& settings,
                                  int thread_count);

// Sets how many stages a worker with `memory_bytes` may host, and its budget for activations.
// `stages` has one element per stage, and any of them may be hosted.
void SetMemoryLimits(std::span<const WorkerMemory> stages, size_t memory_bytes,
                     NodeOptions& options);

// Returns a warning if what --memory-mib cannot limit exceeds `memory_mib`, unless that is 0.
std::optional<std::string> CheckMemoryOption(const WorkerMemory& memory, Stage stage,
                                             const RuntimeSettings& settings, size_t memory_mib);

// Throws Error if `available_bytes` is below the minimum, and returns a warning if it is below the
// bound. A worker that runs out of memory costs only time, so it may try.
std::optional<std::string> CheckWorkerMemory(const WorkerMemory& memory, Stage stage,
                                             size_t available_bytes);

}  // namespace farpipe
