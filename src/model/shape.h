#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace farpipe {

// The part of a Llama-style decoder that one stage holds. All sizes are at least 1, and
// hidden_size / head_count is an even integer.
struct StageShape {
  size_t vocab_size = 0;
  size_t hidden_size = 0;
  size_t intermediate_size = 0;
  size_t head_count = 0;
  double rope_theta = 10000;
  double norm_epsilon = 1e-5;
  size_t sequence_length = 0;  // The longest sequence that will be passed in.

  size_t first_layer = 0;  // Affects only the tensor names.
  size_t layer_count = 0;  // May be 0.
  bool has_embedding = false;
  bool has_head = false;  // The final norm, the output projection and the loss.

  size_t GetHeadSize() const { return hidden_size / head_count; }
};

enum class TensorRole { kEmbedding, kHiddenMatrix, kGain, kHead };

// A parameter tensor, row-major, named and shaped as in Hugging Face's LlamaForCausalLM: a matrix
// is [outputs, inputs], and a gain is one row.
struct TensorSpec {
  std::string name;
  TensorRole role;
  size_t row_count;
  size_t column_count;
};

// The stage's tensors, in the order that every tensor index refers to: the embedding; for each
// layer input_layernorm, q_proj, k_proj, v_proj, o_proj, post_attention_layernorm, gate_proj,
// up_proj and down_proj; then norm and lm_head.
std::vector<TensorSpec> ListTensors(const StageShape& shape);

}  // namespace farpipe
