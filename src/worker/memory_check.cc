#include "worker/memory_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "protocol/scheduling/catch_up_planner.h"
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

}  // namespace

WorkerMemory EstimateWorkerMemory(const StageEngine& engine, const RuntimeSettings& settings,
                                  int thread_count) {
  const size_t state_bytes = engine.GetStateSizeBytes();
  const size_t activation_bytes = engine.GetActivationSizeBytes();
  const size_t value_count = engine.context().sum_layout->GetValueCount();
  const RunDefinition& definition = *engine.context().definition;
  const int slot_count =
      settings.CountActivationSlots(activation_bytes, definition.GetStageCount());
  const size_t sum_bytes = value_count * sizeof(int64_t);
  const size_t encoded_sum_bytes =
      value_count * (definition.optimizer.gradient_bits + kCarryBits) / CHAR_BIT;
  // In bf16, for the forward and for the backward pass.
  const size_t packed_weight_bytes = 2 * value_count * sizeof(uint16_t);
  // Each running weight-gradient task holds a RoundedGradient.
  const size_t gradient_bytes = std::min(thread_count, slot_count) * value_count * sizeof(int16_t);
  return {.min_bytes = 2 * state_bytes + sum_bytes + activation_bytes,
          .max_bytes = kResidentStateCount * (state_bytes + packed_weight_bytes) +
                       (definition.training.update_delay + 1) * sum_bytes +
                       kEncodedSumCount * encoded_sum_bytes + (slot_count + 1) * activation_bytes +
                       gradient_bytes + kFixedBytes};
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
      "may kill it; use a larger machine, or lower runtime.activation_memory_mib",
      stage, memory.max_bytes >> 20, available_bytes >> 20);
}

}  // namespace farpipe
