#include "trainer/model_size.h"

#include "base/memory_size.h"
#include "stage/stage_context.h"

namespace farpipe {

size_t CountStageParameters(const RunDefinition& definition, Stage stage) {
  size_t count = 0;
  for (const TensorSpec& tensor : ListTensors(definition.GetStageShape(stage))) {
    count += tensor.row_count * tensor.column_count;
  }
  return count;
}

void CheckWeightsFitMemory(const RunDefinition& definition, const std::vector<Stage>& stages) {
  // The weights before and after an update, and the sum.
  constexpr double kMinBytesPerParameter = 2 * sizeof(float) + sizeof(int64_t);
  constexpr double kMebibyte = 1 << 20;
  double count = 0;
  for (const Stage stage : stages) {
    count += static_cast<double>(CountStageParameters(definition, stage));
  }
  const auto available_bytes = static_cast<double>(GetMemorySizeBytes());
  if (count * kMinBytesPerParameter <= available_bytes) return;
  throw Error(
      "the {:.0f} parameters on this machine need more than {:.0f} MiB of memory, but this process "
      "may use only {:.0f} MiB; use a smaller model, or spread more stages over more machines",
      count, count * kMinBytesPerParameter / kMebibyte, available_bytes / kMebibyte);
}

}  // namespace farpipe
