#include "protocol/replica/memory_limits.h"

namespace farpipe {

int GetMinWindowSize(const ScaleThresholds& thresholds, int stage_count) {
  return std::max(thresholds.min_window_microbatches, 4 * stage_count);
}

size_t CountPackedWeightCopies(const RunDefinition& definition) {
  return 1 + definition.training.GetMaxDelay() + (definition.HasPartialDelay() ? 1 : 0);
}

size_t ComputeMinReplicaBytes(const MemorySizes& sizes, const RunDefinition& definition) {
  const TrainingSettings& training = definition.training;
  // The inputs of the next step arrive early. Validation sends no gradients.
  const size_t message_count =
      2 * std::min(training.microbatches, GetMinWindowSize({}, definition.GetStageCount())) +
      training.validation_microbatches / 2;
  // The update frees the sum before it creates the next state.
  const size_t step_bytes =
      std::max(sizes.state_bytes, sizes.sum_bytes) + training.GetMaxDelay() * sizes.sum_bytes;
  return sizes.state_bytes + step_bytes +
         CountPackedWeightCopies(definition) * sizes.packed_weight_bytes +
         2 * sizes.GetReductionBytes() + kMinKeptTotalCount * sizes.encoded_sum_bytes +
         sizes.activation_bytes + message_count * sizes.message_bytes;
}

size_t ComputeMinMemoryBytes(std::span<const MemorySizes> stages, const RunDefinition& definition) {
  size_t replica_bytes = 0;
  size_t shared_bytes = 0;
  for (const MemorySizes& sizes : stages) {
    replica_bytes += ComputeMinReplicaBytes(sizes, definition);
    // A slow disk or a slow transfer holds one state that its replica has dropped.
    shared_bytes = std::max(shared_bytes, sizes.state_bytes + sizes.GetJobWorkspaceBytes() +
                                              sizes.thread_workspace_bytes);
  }
  return replica_bytes + shared_bytes;
}

}  // namespace farpipe
