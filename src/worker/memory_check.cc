#include "worker/memory_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "protocol/replica/memory_limits.h"
#include "worker/memory_meter.h"

namespace farpipe {
namespace {

// The program, its sessions and its tables.
constexpr size_t kProcessBytes = size_t{40} << 20;
// The blocks of states that are on their way between the disk and the network.
constexpr size_t kMaxTransferBytes = size_t{128} << 20;
// This part of a machine's or a control group's memory is left to the kernel.
constexpr size_t kKernelDivisor = 16;
// The part of the spare memory that may hold further messages.
constexpr size_t kMessageDivisor = 4;

// `stages` has every stage, because a worker also stores and serves copies of those of others.
size_t ComputeProcessBytes(std::span<const MemorySizes> stages) {
  const size_t state_bytes = std::ranges::max(stages, {}, &MemorySizes::state_bytes).state_bytes;
  return kProcessBytes + MemoryMeter::kMinMarginBytes + std::min(kMaxTransferBytes, state_bytes);
}

// The lowest limit that a worker holds while it hosts `stages`.
size_t ComputeMinWorkerBytes(std::span<const MemorySizes> stages, const RunDefinition& definition,
                             size_t process_bytes) {
  const size_t size_bytes = ComputeMinMemoryBytes(stages, definition) + process_bytes;
  return size_bytes + size_bytes / (MemoryMeter::kMarginDivisor - 1);
}

// The home stage, and then the others from the largest: a worker may be given any of them.
std::vector<Stage> SortStages(std::span<const MemorySizes> sizes, const NodeOptions& options) {
  std::vector<Stage> stages(sizes.size());
  std::iota(stages.begin(), stages.end(), Stage(0));
  std::ranges::stable_sort(stages, std::greater(), [&](Stage stage) {
    return std::pair(options.has_home_stage && stage == options.stage,
                     ComputeMinReplicaBytes(sizes[stage.value()], *options.definition));
  });
  return stages;
}

size_t ConvertToMib(size_t size_bytes) { return (size_bytes + (1 << 20) - 1) >> 20; }

size_t ComputeLimitBytes(const MemoryOffer& offer, Stage stage, size_t min_bytes) {
  const size_t usable_bytes = offer.process_bytes - offer.process_bytes / kKernelDivisor;
  if (offer.is_share) return std::max(std::min(offer.memory_mib << 20, usable_bytes), min_bytes);
  if (usable_bytes < min_bytes) {
    throw Error(
        "stage {} needs at least {} MiB of memory, but the worker may use only {} MiB; use a "
        "larger machine, or lower its entry of model.layers_per_stage",
        stage, ConvertToMib(min_bytes + min_bytes / (kKernelDivisor - 1)),
        offer.process_bytes >> 20);
  }
  if (offer.memory_mib == 0) return usable_bytes;
  if (offer.memory_mib < ConvertToMib(min_bytes)) {
    throw Error(
        "stage {} needs at least {} MiB of memory, but --memory-mib is {}; raise it, or lower the "
        "stage's entry of model.layers_per_stage",
        stage, ConvertToMib(min_bytes), offer.memory_mib);
  }
  return std::min(offer.memory_mib << 20, usable_bytes);
}

}  // namespace

size_t ComputeStepMemoryBytes(const MemorySizes& sizes) {
  return 2 * sizes.state_bytes + sizes.sum_bytes + sizes.activation_bytes;
}

size_t ComputeBufferBytes(size_t limit_bytes, std::span<const MemorySizes> stages) {
  return limit_bytes - limit_bytes / MemoryMeter::kMarginDivisor - ComputeProcessBytes(stages);
}

void SetMemoryLimits(const MemoryOffer& offer, std::span<const MemorySizes> sizes,
                     NodeOptions& options) {
  const RunDefinition& definition = *options.definition;
  const std::vector<Stage> stages = SortStages(sizes, options);
  std::vector<MemorySizes> hosted = {sizes[stages.front().value()]};
  const size_t process_bytes = ComputeProcessBytes(sizes);
  size_t min_bytes = ComputeMinWorkerBytes(hosted, definition, process_bytes);
  options.memory_bytes = ComputeLimitBytes(offer, stages.front(), min_bytes);
  int stage_count = 1;
  for (; stage_count < std::min(definition.GetStageCount(), options.max_stage_count);
       ++stage_count) {
    hosted.push_back(sizes[stages[stage_count].value()]);
    const size_t needed_bytes = ComputeMinWorkerBytes(hosted, definition, process_bytes);
    if (needed_bytes > options.memory_bytes) break;
    min_bytes = needed_bytes;
  }
  options.max_stage_count = stage_count;
  options.max_message_bytes = (options.memory_bytes - min_bytes) / kMessageDivisor;
}

}  // namespace farpipe
