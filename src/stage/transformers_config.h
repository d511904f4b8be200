#pragma once

// The config.json of Hugging Face transformers, in both directions.

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "config/run_definition.h"

namespace farpipe {

struct TransformersConfig {
  std::filesystem::path path;
  ModelSettings model;  // With all layers in one stage.
  bool has_tied_head = false;
  std::string weights_name;  // Of the safetensors file or index, unless it has the default name.
  std::vector<int> next_layers;  // See StartingPoint.
  // Of a subspace model: the boundaries with a projector, and the stages with an anchor table.
  std::vector<int> subspace_boundaries;
  std::vector<int> anchor_stages;
};

// Reads the config.json in the directory `weights_path`, or beside that file. Returns nothing if
// there is none. Throws Error, naming the key, unless its model is known to compute the same
// function as ModelSettings describe.
std::optional<TransformersConfig> ReadTransformersConfig(const std::filesystem::path& weights_path);

// Throws Error, naming the key, if the run would compute another function than `config`. The run
// may have a multiple of the key-value heads.
void CheckSameModel(const TransformersConfig& config, const RunDefinition& definition);

// The keys that describe the architecture, readable by transformers 4 and 5. `model_type` is
// "qwen3" with QK-norm, "qwen2" with biases in q_proj, k_proj and v_proj only, and otherwise
// "llama".
nlohmann::ordered_json DescribeModel(const ModelSettings& model);

}  // namespace farpipe
