#include "stage/memory_sizes.h"

#include <climits>

#include "model/output_head.h"
#include "model/token_block.h"
#include "optimizer/fast_newton_schulz.h"
#include "stage/stage_engine.h"
#include "stage/stage_folds.h"
#include "stage/update_costs.h"

namespace farpipe {
namespace {

// The width of an encoded sum beyond optimizer.gradient_bits.
constexpr size_t kCarryBits = 4;
// The fp32 matrices of [tokens, hidden_size] that a task holds at once.
constexpr size_t kTaskMatrixCount = 8;
// The fp32 arrays of the widest layer that a thread holds for one block of tokens.
constexpr size_t kBlockArrayCount = 4;

size_t ComputeMessageBytes(const StageContext& context) {
  size_t size_bytes = 0;
  for (const auto* codec : {&context.input_codec, &context.output_codec}) {
    if (!codec->has_value()) continue;
    const BoundaryLayout& layout = (*codec)->layout();
    size_bytes += layout.forward.message_size_bytes + layout.backward.message_size_bytes;
  }
  return size_bytes;
}

// For the forward and for the backward pass. The embedding stays in fp32.
size_t ComputePackedWeightBytes(const StageContext& context) {
  const StageShape& shape = context.shape;
  const size_t operand_bytes = shape.number_format == NumberFormat::kInt8 ? 1 : 2;
  size_t size_bytes = 0;
  for (size_t index = 0; index < context.model_tensor_count; ++index) {
    const bool is_embedding = shape.has_embedding && index == 0;
    size_bytes += context.parameters[index].GetValueCount() *
                  (is_embedding ? sizeof(float) : 2 * operand_bytes);
  }
  if (shape.has_head && HasSampledLogits(shape)) {  // Its backward copy is in bf16.
    size_bytes += shape.vocab_size * shape.hidden_size * (sizeof(Bf16) - operand_bytes);
  }
  return size_bytes + size_bytes / 8;  // Scales, padding and the size classes of blocks.
}

size_t ComputeMuonBytes(const StageContext& context, size_t thread_count) {
  size_t matrix_count = 0;
  size_t max_size_bytes = 0;
  for (const Parameter& parameter : context.parameters) {
    if (parameter.rule == UpdateRule::kAdamW) continue;
    ++matrix_count;
    max_size_bytes = std::max(
        max_size_bytes, ComputeNewtonSchulzBytes(parameter.row_count, parameter.column_count));
  }
  return std::min(thread_count, matrix_count) * max_size_bytes;
}

// A standard model's codec has the full rank. The matrices of a lower one are negligible.
size_t ComputeCodecUpdateBytes(const StageContext& context) {
  constexpr size_t kMatrixCount = 48;
  if (!context.output_codec || !context.definition->compression.standard_model) return 0;
  const size_t hidden_size = context.shape.hidden_size;
  return kMatrixCount * hidden_size * hidden_size * sizeof(float);
}

}  // namespace

MemorySizes ComputeMemorySizes(const StageEngine& engine, int thread_count) {
  const StageContext& context = engine.context();
  const RunDefinition& definition = *context.definition;
  const StageShape& shape = context.shape;
  const size_t value_count = context.sum_layout->GetValueCount();
  const size_t token_count = definition.GetTokensPerMicrobatch();
  const size_t task_bytes = kTaskMatrixCount * token_count * shape.hidden_size * sizeof(float);
  const size_t max_width =
      std::max<size_t>(shape.intermediate_size, shape.has_head ? shape.vocab_size / 2 : 0);
  return {.state_bytes = ComputeBlockSize(engine.GetStateSizeBytes()),
          .packed_weight_bytes = ComputePackedWeightBytes(context) + ComputeFoldSizeBytes(context),
          .sum_bytes = ComputeBlockSize(value_count * sizeof(int64_t)),
          .encoded_sum_bytes =
              value_count * (definition.optimizer.gradient_bits + kCarryBits) / CHAR_BIT,
          .activation_bytes = std::max<size_t>(engine.GetActivationSizeBytes(), 1),
          .message_bytes = ComputeMessageBytes(context),
          .task_workspace_bytes = task_bytes,
          .rounded_gradient_bytes = ComputeBlockSize(value_count * sizeof(int16_t)),
          .update_workspace_bytes =
              ComputeBlockSize(context.total_layout.value_count * sizeof(float)) +
              ComputeMuonBytes(context, thread_count) + ComputeCodecUpdateBytes(context),
          .direction_bytes = ComputeMeanDirectionBytes(definition, context.stage),
          // One direction needs a copy of its input and its encoding besides.
          .direction_workspace_bytes = ComputeMuonBytes(context, std::max(thread_count, 2)),
          .thread_workspace_bytes = thread_count * std::min(token_count, kTokenBlockSize) *
                                    max_width * kBlockArrayCount * sizeof(float)};
}

std::vector<MemorySizes> ListMemorySizes(const std::shared_ptr<const RunDefinition>& definition,
                                         int thread_count) {
  std::vector<MemorySizes> sizes;
  for (Stage stage; stage < Stage(definition->GetStageCount()); ++stage) {
    const StageEngine engine(definition, Digest(), stage, /*dataset=*/nullptr);
    sizes.push_back(ComputeMemorySizes(engine, thread_count));
  }
  return sizes;
}

}  // namespace farpipe
