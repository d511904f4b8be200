#pragma once

#include <map>
#include <memory>
#include <vector>

#include "config/config.h"
#include "protocol/node.h"
#include "stage/memory_sizes.h"

namespace farpipe {

// The limits that a worker derives from its machine's memory. See NodeOptions.
struct WorkerMemory {
  size_t buffer_bytes = 0;  // The limit, less what the process needs besides its stages' buffers.
  size_t max_message_bytes = 0;
  int max_stage_count = 1;
  std::shared_ptr<const std::vector<MemorySizes>> sizes;
};

using MemoryModel = std::map<WorkerName, WorkerMemory>;

// For machines with `machine_bytes` each. Throws Error if a worker would refuse to start, or if the
// workers cannot hold all stages.
MemoryModel ModelMemory(const Config& config, size_t machine_bytes);

}  // namespace farpipe
