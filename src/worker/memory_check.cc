#include "worker/memory_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "stage/stage_context.h"

namespace farpipe {
namespace {

// Three resident states; the gradient sum, packed weights and encoded sums take as much again.
constexpr size_t kPeakStateCount = 6;
constexpr size_t kTransferBytes = size_t{256} << 20;

}  // namespace

WorkerMemory EstimateWorkerMemory(const StageEngine& engine, const RuntimeSettings& settings,
                                  int thread_count) {
  const size_t state_bytes = engine.GetStateSizeBytes();
  const size_t activation_bytes = engine.GetActivationSizeBytes();
  const size_t value_count = engine.context().sum_layout->GetValueCount();
  const int slot_count =
      settings.CountActivationSlots(activation_bytes, engine.context().definition->GetStageCount());
  // Each running weight-gradient task holds a RoundedGradient.
  const size_t gradient_bytes = std::min(thread_count, slot_count) * value_count * sizeof(int16_t);
  return {.min_bytes = 2 * state_bytes + value_count * sizeof(int64_t) + activation_bytes,
          .max_bytes = kPeakStateCount * state_bytes + slot_count * activation_bytes +
                       gradient_bytes + kTransferBytes};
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
