#include "model/shape.h"

#include <fmt/core.h>

namespace farpipe {
namespace {

struct ModuleRow {
  Module module;
  const char* name;
  TensorRole role;
  size_t row_count;
  size_t column_count;
  bool is_present = true;
  bool has_bias = false;
};

// Stored states hold their tensors in this order, so a new row must be absent by default.
std::vector<ModuleRow> ListLayerModules(const StageShape& shape) {
  const size_t hidden = shape.hidden_size;
  const size_t intermediate = shape.intermediate_size;
  const size_t query = shape.GetQuerySize();
  const size_t key_value = shape.GetKeyValueSize();
  constexpr TensorRole kGain = TensorRole::kGain;
  constexpr TensorRole kMatrix = TensorRole::kHiddenMatrix;
  return {
      {Module::kAttentionNorm, "input_layernorm", kGain, 1, hidden},
      {Module::kQuery, "self_attn.q_proj", kMatrix, query, hidden, true, shape.has_qkv_bias},
      {Module::kKey, "self_attn.k_proj", kMatrix, key_value, hidden, true, shape.has_qkv_bias},
      {Module::kValue, "self_attn.v_proj", kMatrix, key_value, hidden, true, shape.has_qkv_bias},
      {Module::kAttentionOutput, "self_attn.o_proj", kMatrix, hidden, query, true,
       shape.has_output_bias},
      {Module::kQueryNorm, "self_attn.q_norm", kGain, 1, shape.head_size, shape.has_qk_norm},
      {Module::kKeyNorm, "self_attn.k_norm", kGain, 1, shape.head_size, shape.has_qk_norm},
      {Module::kFeedForwardNorm, "post_attention_layernorm", kGain, 1, hidden},
      {Module::kGate, "mlp.gate_proj", kMatrix, intermediate, hidden},
      {Module::kUp, "mlp.up_proj", kMatrix, intermediate, hidden},
      {Module::kDown, "mlp.down_proj", kMatrix, hidden, intermediate},
  };
}

}  // namespace

std::vector<TensorSpec> ListTensors(const StageShape& shape) {
  std::vector<TensorSpec> tensors;
  const auto add_module = [&](const ModuleRow& row, const std::string& prefix = "",
                              size_t layer = 0) {
    if (!row.is_present) return;
    const std::string name = prefix + row.name;
    tensors.push_back(
        {name + ".weight", row.role, row.row_count, row.column_count, row.module, layer});
    if (row.has_bias) {
      tensors.push_back({name + ".bias", TensorRole::kBias, 1, row.row_count, row.module, layer});
    }
  };
  add_module({Module::kEmbedding, "model.embed_tokens", TensorRole::kEmbedding, shape.vocab_size,
              shape.hidden_size, shape.has_embedding});
  for (size_t layer = 0; layer < shape.layer_count; ++layer) {
    const std::string prefix = fmt::format("model.layers.{}.", shape.first_layer + layer);
    for (const ModuleRow& row : ListLayerModules(shape)) add_module(row, prefix, layer);
  }
  add_module(
      {Module::kFinalNorm, "model.norm", TensorRole::kGain, 1, shape.hidden_size, shape.has_head});
  add_module({Module::kHead, "lm_head", TensorRole::kHead, shape.vocab_size, shape.hidden_size,
              shape.has_head});
  return tensors;
}

}  // namespace farpipe
