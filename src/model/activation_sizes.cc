#include "kernels/attention_sampler.h"
#include "kernels/cross_entropy.h"
#include "kernels/factor.h"
#include "model/output_head.h"
#include "model/stage_model.h"
#include "model/token_block.h"

namespace farpipe {
namespace {

// Shorter sequences and documents need less.
size_t ComputeSamplerSizes(const StageShape& shape, size_t token_count) {
  if (!shape.is_backward_sampled) return 0;
  return DivideRoundingUp(token_count, shape.sequence_length) * shape.head_count *
         ComputeBlockSize(AttentionSampler::ComputeSizeBytes(shape.sequence_length));
}

// What one microbatch keeps for the gradient of `tensor`.
ActivationSizes ComputeTensorSizes(const StageShape& shape, const TensorSpec& tensor,
                                   size_t token_count) {
  const auto compute_size = [&](size_t column_count, size_t element_bytes) {
    return ComputeBlockSize(token_count * column_count * element_bytes);
  };
  const auto compute_factor_size = [&](size_t column_count) {
    return ComputeBlockSize(PackedFactor::ComputeSizeBytes(shape.GetCoarseFormat(), token_count,
                                                           column_count, kTokenBlockSize));
  };
  const auto compute_norm_sizes = [&](size_t head_count) -> ActivationSizes {
    return {compute_size(head_count * tensor.column_count, sizeof(Bf16)) +
                compute_size(head_count, sizeof(float)),
            ComputeBlockSize(CountTokenBlocks(token_count) * tensor.column_count * sizeof(float))};
  };
  const size_t inputs = tensor.column_count;
  const size_t outputs = tensor.row_count;
  switch (tensor.module) {
    case Module::kEmbedding:
      return {compute_size(1, sizeof(uint32_t)),
              compute_size(1, sizeof(uint32_t)) + compute_size(inputs, sizeof(float))};
    case Module::kAttentionNorm:
    case Module::kFeedForwardNorm:
    case Module::kFinalNorm: {
      ActivationSizes sizes = compute_norm_sizes(1);
      sizes.after_input_gradient_bytes +=
          tensor.module == Module::kFinalNorm && HasSampledLogits(shape)
              ? compute_size(inputs, sizeof(Bf16))
              : compute_factor_size(inputs);
      return sizes;
    }
    case Module::kQueryNorm:
      return compute_norm_sizes(shape.head_count);
    case Module::kKeyNorm:
      return compute_norm_sizes(shape.key_value_head_count);
    case Module::kQuery:
    case Module::kKey:
    case Module::kValue:
    case Module::kGate:
    case Module::kUp:
      return {compute_size(outputs, sizeof(Bf16)), compute_factor_size(outputs)};
    case Module::kAttentionOutput:
      return {compute_size(inputs, sizeof(Bf16)) + compute_size(shape.head_count, sizeof(float)) +
                  ComputeSamplerSizes(shape, token_count),
              compute_factor_size(inputs) + compute_factor_size(outputs)};
    case Module::kDown:
      return {0, compute_factor_size(inputs) + compute_factor_size(outputs)};
    case Module::kHead:
      if (HasSampledLogits(shape)) {
        const size_t entry_count = token_count * kMaxSampledLogitCount;
        return {SparseRows::ComputeSizeBytes(token_count, entry_count) +
                    compute_size(inputs, sizeof(float)),
                SparseRows::ComputeSizeBytes(outputs, entry_count)};
      }
      return {compute_factor_size(outputs) + compute_size(inputs, sizeof(float)),
              compute_factor_size(outputs)};
  }
  return {};
}

}  // namespace

ActivationSizes ComputeActivationSizes(const StageShape& shape, size_t token_count) {
  ActivationSizes total;
  for (const TensorSpec& tensor : ListTensors(shape)) {
    if (tensor.role == TensorRole::kBias) continue;  // Its gradient uses the weight's factor.
    const ActivationSizes sizes = ComputeTensorSizes(shape, tensor, token_count);
    total.after_forward_bytes += sizes.after_forward_bytes;
    total.after_input_gradient_bytes += sizes.after_input_gradient_bytes;
  }
  return total;
}

}  // namespace farpipe
