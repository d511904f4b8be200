#include "model/shape.h"

#include <fmt/core.h>

namespace farpipe {

std::vector<TensorSpec> ListTensors(const StageShape& shape) {
  const size_t hidden = shape.hidden_size;
  const size_t intermediate = shape.intermediate_size;
  std::vector<TensorSpec> tensors;
  if (shape.has_embedding) {
    tensors.push_back(
        {"model.embed_tokens.weight", TensorRole::kEmbedding, shape.vocab_size, hidden});
  }
  for (size_t layer = shape.first_layer; layer < shape.first_layer + shape.layer_count; ++layer) {
    const auto add_tensor = [&](const char* name, TensorRole role, size_t rows, size_t columns) {
      tensors.push_back(
          {fmt::format("model.layers.{}.{}.weight", layer, name), role, rows, columns});
    };
    add_tensor("input_layernorm", TensorRole::kGain, 1, hidden);
    add_tensor("self_attn.q_proj", TensorRole::kHiddenMatrix, hidden, hidden);
    add_tensor("self_attn.k_proj", TensorRole::kHiddenMatrix, hidden, hidden);
    add_tensor("self_attn.v_proj", TensorRole::kHiddenMatrix, hidden, hidden);
    add_tensor("self_attn.o_proj", TensorRole::kHiddenMatrix, hidden, hidden);
    add_tensor("post_attention_layernorm", TensorRole::kGain, 1, hidden);
    add_tensor("mlp.gate_proj", TensorRole::kHiddenMatrix, intermediate, hidden);
    add_tensor("mlp.up_proj", TensorRole::kHiddenMatrix, intermediate, hidden);
    add_tensor("mlp.down_proj", TensorRole::kHiddenMatrix, hidden, intermediate);
  }
  if (shape.has_head) {
    tensors.push_back({"model.norm.weight", TensorRole::kGain, 1, hidden});
    tensors.push_back({"lm_head.weight", TensorRole::kHead, shape.vocab_size, hidden});
  }
  return tensors;
}

}  // namespace farpipe
