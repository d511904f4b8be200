#pragma once

#include <cstddef>

#include "protocol/node.h"
#include "stage/memory_sizes.h"

namespace farpipe {

// No step of the stage finishes with less, even if nothing fails.
size_t ComputeStepMemoryBytes(const MemorySizes& sizes);

// The part of a worker's limit that is left for the buffers of its replicas.
size_t ComputeBufferBytes(size_t limit_bytes, std::span<const MemorySizes> stages);

struct MemoryOffer {
  size_t process_bytes = 0;  // See GetMemorySizeBytes.
  size_t memory_mib = 0;     // --memory-mib, or 0.
  // `memory_mib` is a share of one machine, whose workers do not all reach their peaks together.
  bool is_share = false;
};

// Sets the memory limits of `options`, and lowers its max_stage_count to the stages that fit.
// Throws Error if `offer` is too small for a stage that the worker must be able to host. `sizes`
// has every stage.
void SetMemoryLimits(const MemoryOffer& offer, std::span<const MemorySizes> sizes,
                     NodeOptions& options);

}  // namespace farpipe
