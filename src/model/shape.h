#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kernels/number_format.h"
#include "kernels/rope_scaling.h"

namespace farpipe {

// The part of a Llama-style decoder that one stage holds. All sizes are at least 1, head_size is
// even, and key_value_head_count divides head_count.
struct StageShape {
  size_t vocab_size = 0;
  size_t hidden_size = 0;
  size_t intermediate_size = 0;
  size_t head_count = 1;
  size_t key_value_head_count = head_count;  // Consecutive query heads share one.
  size_t head_size = hidden_size / head_count;
  bool has_qk_norm = false;      // An RMSNorm of each query and key head, before the rotation.
  bool has_qkv_bias = false;     // In q_proj, k_proj and v_proj.
  bool has_output_bias = false;  // In o_proj.
  double rope_theta = 10000;
  RopeScaling rope_scaling;
  double norm_epsilon = 1e-5;
  // The gradient is that of cross_entropy + z_loss * logsumexp(logits)^2.
  double z_loss = 0;
  // If set, no token after this one attends to it or to an earlier one.
  std::optional<uint32_t> document_end_token;
  std::optional<uint32_t> document_start_token;  // Attention stops before it.
  size_t sequence_length = 0;                    // The longest sequence that will be passed in.

  size_t first_layer = 0;  // Affects only the tensor names.
  size_t layer_count = 0;  // May be 0.
  bool has_embedding = false;
  bool has_head = false;  // The final norm, the output projection and the loss.

  NumberFormat number_format = NumberFormat::kBf16;
  // The gradients of attention and of the logits are estimated with TokenBatch::sampling_stream.
  bool is_backward_sampled = false;
  bool is_forward_only = false;  // Halves the packed weights of a model that has no backward pass.
  bool has_int7_products = false;  // Only with NumberFormat::kInt8.

  // The format of the products that tolerate twice the rounding error of int8.
  NumberFormat GetCoarseFormat() const {
    return has_int7_products ? NumberFormat::kInt7 : number_format;
  }
  size_t GetQuerySize() const { return head_count * head_size; }
  size_t GetKeyValueSize() const { return key_value_head_count * head_size; }
};

// A part of the model that has parameters: a weight, and possibly a bias.
enum class Module : uint8_t {
  kEmbedding,
  kAttentionNorm,
  kQuery,
  kKey,
  kValue,
  kAttentionOutput,
  kQueryNorm,
  kKeyNorm,
  kFeedForwardNorm,
  kGate,
  kUp,
  kDown,
  kFinalNorm,
  kHead,
};

enum class TensorRole : uint8_t { kEmbedding, kHiddenMatrix, kGain, kBias, kHead };

// A parameter tensor, row-major, named as in Hugging Face transformers. A matrix is
// [outputs, inputs], and a gain or a bias is one row.
struct TensorSpec {
  std::string name;
  TensorRole role;
  size_t row_count;
  size_t column_count;
  Module module;
  size_t layer;  // Within the stage; 0 outside the decoder layers.

  bool IsVector() const { return role == TensorRole::kGain || role == TensorRole::kBias; }
  // The shape in a safetensors file.
  std::vector<size_t> GetDimensions() const {
    return IsVector() ? std::vector{column_count} : std::vector{row_count, column_count};
  }
};

// The stage's tensors, in the order that every tensor index refers to. The layers, the state, the
// gradient sums, import and export all follow this list.
std::vector<TensorSpec> ListTensors(const StageShape& shape);

}  // namespace farpipe
