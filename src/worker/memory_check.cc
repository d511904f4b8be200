#include "worker/memory_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "protocol/durability/catch_up_planner.h"
#include "stage/stage_context.h"

namespace farpipe {
namespace {

constexpr size_t kResidentStateCount = kMaxUncommittedSteps + 1;
// The steps from the last commit to the one being computed each have the replica's own sum, those
// of its children or peers, and a merged one. Earlier steps keep a total for a lagging replica.
constexpr size_t kEncodedSumCount =
    (kResidentStateCount + 1) * (kTreeFanIn + 2) + CatchUpPlanner::kMaxLagSteps;
// The width of an encoded sum beyond optimizer.gradient_bits.
constexpr size_t kCarryBits = 4;
// State transfers, and the block cache's slack.
constexpr size_t kFixedBytes = size_t{512} << 20;
// This part of the memory is left to the kernel, and to freed blocks that the allocator keeps.
constexpr size_t kReserveDivisor = 4;

// A stage's only replica keeps every message of both boundaries until the step is agreed.
size_t EstimateMessageBytes(const StageContext& context) {
  size_t size_bytes = 0;
  for (const auto* codec : {&context.input_codec, &context.output_codec}) {
    if (!codec->has_value()) continue;
    const BoundaryLayout& layout = (*codec)->layout();
    size_bytes += layout.forward.message_size_bytes + layout.backward.message_size_bytes;
  }
  const TrainingSettings& training = context.definition->training;
  return (kResidentStateCount + training.update_delay) * training.microbatches * size_bytes;
}

}  // namespace

WorkerMemory EstimateWorkerMemory(const StageEngine& engine, const RuntimeSettings& settings,
                                  int thread_count) {
  const size_t state_bytes = engine.GetStateSizeBytes();
  const size_t activation_bytes = engine.GetActivationSizeBytes();
  const size_t value_count = engine.context().sum_layout->GetValueCount();
  const RunDefinition& definition = *engine.context().definition;
  // By default, one microbatch per stage keeps the pipeline full.
  const size_t budget_bytes = settings.activation_memory_mib < 0
                                  ? definition.GetStageCount() * activation_bytes
                                  : static_cast<size_t>(settings.activation_memory_mib) << 20;
  const size_t slot_count =
      std::max<size_t>(budget_bytes / std::max<size_t>(activation_bytes, 1), 1);
  const size_t sum_bytes = value_count * sizeof(int64_t);
  const size_t encoded_sum_bytes =
      value_count * (definition.optimizer.gradient_bits + kCarryBits) / CHAR_BIT;
  // In bf16, for the forward and for the backward pass.
  const size_t packed_weight_bytes = 2 * value_count * sizeof(uint16_t);
  // Each running weight-gradient task holds a RoundedGradient.
  const size_t gradient_bytes =
      std::min<size_t>(thread_count, slot_count) * value_count * sizeof(int16_t);
  const size_t old_total_bytes = state_bytes;  // See CatchUpPlanner::kMaxExtendedLagSteps.
  const size_t replica_bytes =
      kResidentStateCount * (state_bytes + packed_weight_bytes) +
      (definition.training.update_delay + 1) * sum_bytes + kEncodedSumCount * encoded_sum_bytes +
      gradient_bytes + activation_bytes + old_total_bytes + EstimateMessageBytes(engine.context());
  return {.min_bytes = 2 * state_bytes + sum_bytes + activation_bytes,
          .max_bytes = replica_bytes + slot_count * activation_bytes + kFixedBytes,
          .replica_bytes = replica_bytes,
          .min_activation_bytes = budget_bytes};
}

void SetMemoryLimits(std::span<const WorkerMemory> stages, size_t memory_bytes,
                     NodeOptions& options) {
  options.min_activation_bytes = 0;
  for (const WorkerMemory& stage : stages) {
    options.replica_bytes = std::max(options.replica_bytes, stage.replica_bytes);
    options.min_activation_bytes =
        std::max(options.min_activation_bytes, stage.min_activation_bytes);
  }
  const size_t usable_bytes = memory_bytes - memory_bytes / kReserveDivisor;
  const size_t free_bytes = usable_bytes - std::min(usable_bytes / 4, kFixedBytes);
  if (options.settings.activation_memory_mib < 0) {
    options.min_activation_bytes = std::min(
        options.min_activation_bytes, free_bytes - std::min(free_bytes, options.replica_bytes));
  }
  const size_t stage_bytes = free_bytes - std::min(free_bytes, options.min_activation_bytes);
  options.max_stage_count = static_cast<int>(
      std::clamp<size_t>(stage_bytes / options.replica_bytes, 1,
                         std::min<size_t>(stages.size(), options.max_stage_count)));
  options.memory_bytes = options.settings.activation_memory_mib < 0 ? free_bytes : 0;
}

std::optional<std::string> CheckMemoryOption(const WorkerMemory& memory, Stage stage,
                                             const RuntimeSettings& settings, size_t memory_mib) {
  const size_t needed_mib =
      (memory.replica_bytes >> 20) + std::max(settings.activation_memory_mib, 0);
  if (memory_mib == 0 || needed_mib <= memory_mib) return std::nullopt;
  return fmt::format(
      "stage {} needs up to {} MiB of memory, so this worker may exceed --memory-mib {}", stage,
      needed_mib, memory_mib);
}

std::optional<std::string> CheckWorkerMemory(const WorkerMemory& memory, Stage stage,
                                             size_t available_bytes) {
  if (available_bytes < memory.min_bytes) {
    throw Error(
        "stage {} needs at least {} MiB of memory and up to {} MiB, but this process may use only "
        "{} MiB; use a larger machine, or lower its entry of model.layers_per_stage",
        stage, memory.min_bytes >> 20, memory.max_bytes >> 20, available_bytes >> 20);
  }
  if (available_bytes >= memory.max_bytes) return std::nullopt;
  return fmt::format(
      "stage {} needs up to {} MiB of memory, but this process may use only {} MiB, so the kernel "
      "may kill it; use a larger machine, or lower training.microbatches or "
      "runtime.activation_memory_mib",
      stage, memory.max_bytes >> 20, available_bytes >> 20);
}

}  // namespace farpipe
