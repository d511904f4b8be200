#include "planner/memory_model.h"

#include <set>

#include "worker/memory_check.h"

namespace farpipe {

MemoryModel ModelMemory(const Config& config, size_t machine_bytes) try {
  const auto definition = std::make_shared<const RunDefinition>(config.definition);
  std::map<int, std::shared_ptr<const std::vector<MemorySizes>>> sizes_by_thread_count;
  MemoryModel model;
  std::set<int> home_stages;
  int free_stage_count = 0;
  for (const WorkerConfig& worker : config.cluster.workers) {
    auto& sizes = sizes_by_thread_count[worker.threads];
    if (!sizes) {
      sizes = std::make_shared<const std::vector<MemorySizes>>(
          ListMemorySizes(definition, worker.threads));
    }
    NodeOptions options{.stage = Stage(std::max(worker.stage, 0)),
                        .has_home_stage = worker.stage != kNoHomeStage,
                        .definition = definition};
    SetMemoryLimits({machine_bytes}, *sizes, options);
    model[worker.name] = {ComputeBufferBytes(options.memory_bytes, *sizes),
                          options.max_message_bytes, options.max_stage_count, sizes};
    if (options.has_home_stage) home_stages.insert(worker.stage);
    if (!options.has_home_stage) free_stage_count += options.max_stage_count;
  }
  const int stage_count = static_cast<int>(home_stages.size()) + free_stage_count;
  if (stage_count < definition->GetStageCount()) {
    throw Error("the workers have room for only {} of the {} stages", stage_count,
                definition->GetStageCount());
  }
  return model;
} catch (const Error& error) {
  throw Error("on machines with {} MiB of memory (--memory-mib), {}", machine_bytes >> 20,
              error.what());
}

}  // namespace farpipe
