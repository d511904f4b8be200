#include "config/stage_flops.h"

#include "config/run_definition.h"

namespace farpipe {

double CountStageFlops(const RunDefinition& definition, int stage) {
  const StageShape shape = definition.GetStageShape(Stage(stage));
  // Per token: each layer's two causal products, and every matrix but the embedding.
  size_t multiplication_count = shape.layer_count * shape.GetQuerySize() * shape.sequence_length;
  for (const TensorSpec& tensor : ListTensors(shape)) {
    if (tensor.role == TensorRole::kHiddenMatrix || tensor.role == TensorRole::kHead) {
      multiplication_count += tensor.row_count * tensor.column_count;
    }
  }
  return 6 * static_cast<double>(multiplication_count) * definition.GetTokensPerMicrobatch();
}

}  // namespace farpipe
