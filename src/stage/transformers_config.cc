#include "stage/transformers_config.h"

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <string>

#include "base/error.h"
#include "base/text_file.h"
#include "data/data_file.h"
#include "data/local_directory.h"

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxConfigBytes = size_t{16} << 20;

// The model types whose code in transformers is known to equal src/model. Each has the values that
// transformers takes for absent keys, and under "fixed" those that it takes whatever the file says.
// A type must not be added without a test against transformers: many reuse Llama's tensor names
// for another function.
Json GetModelTypeDefaults(const std::string& model_type) {
  const Json types = Json::parse(R"({
    "llama": {"class": "LlamaForCausalLM", "max_position_embeddings": 2048,
              "fixed": {"sliding_window": null}},
    "mistral": {"class": "MistralForCausalLM", "max_position_embeddings": 131072,
                "num_key_value_heads": 8, "sliding_window": 4096,
                "fixed": {"attention_bias": false, "use_sliding_window": true,
                          "max_window_layers": 0}},
    "qwen2": {"class": "Qwen2ForCausalLM", "max_position_embeddings": 32768,
              "num_key_value_heads": 32, "sliding_window": 4096, "max_window_layers": 28,
              "fixed": {"attention_bias": false}},
    "qwen3": {"class": "Qwen3ForCausalLM", "max_position_embeddings": 32768,
              "num_key_value_heads": 32, "sliding_window": 4096, "max_window_layers": 28,
              "head_dim": 128, "fixed": {}}})");
  if (!types.contains(model_type)) {
    throw Error("model_type is {}, but only llama, mistral, qwen2 and qwen3 are supported",
                Json(model_type).dump());
  }
  Json defaults = Json::parse(R"({
    "vocab_size": 32000, "hidden_size": 4096, "num_hidden_layers": 32, "num_attention_heads": 32,
    "rms_norm_eps": 1e-6, "rope_theta": 10000})");
  defaults.update(types[model_type]);
  return defaults;
}

bool HasValue(const Json& config, const char* key) {
  return config.contains(key) && !config[key].is_null();
}

// Without `fallback`, the key is required.
template <typename T>
T ReadValue(const Json& config, const char* key, std::optional<T> fallback = std::nullopt) {
  if (!HasValue(config, key)) {
    if (!fallback) throw Error("{} is missing", key);
    return *fallback;
  }
  const Json& value = config[key];
  const auto require_type = [&](bool has_type, const char* type) {
    if (!has_type) throw Error("{} must be {}, but is {}", key, type, value.dump());
  };
  if constexpr (std::is_same_v<T, int>) {
    require_type(value.is_number_unsigned() && value <= std::numeric_limits<int>::max(),
                 "an integer from 0 to 2^31 - 1");
  } else if constexpr (std::is_same_v<T, double>) {
    require_type(value.is_number(), "a number");
  } else if constexpr (std::is_same_v<T, bool>) {
    require_type(value.is_boolean(), "true or false");
  } else {
    require_type(value.is_string(), "a string");
  }
  return value.get<T>();
}

// An absent or null key is accepted.
void RequireValue(const Json& config, const char* key, const Json& supported_value) {
  if (!HasValue(config, key) || config[key] == supported_value) return;
  throw Error("{} is {}, but only {} is supported", key, config[key].dump(),
              supported_value.dump());
}

// Returns `file` with the keys that transformers would fill in.
Json ApplyDefaults(Json file) {
  if (ReadValue<std::string>(file, "model_type") == "farpipe") {  // A compressed run's export.
    file["model_type"] = ReadValue<std::string>(file, "base_model_type", "llama");
    file.erase("architectures");
    file.erase("auto_map");
  }
  Json config = GetModelTypeDefaults(file["model_type"]);
  RequireValue(file, "architectures", Json::array({config["class"]}));
  const Json fixed = config["fixed"];
  config.update(file);
  config.update(fixed);
  return config;
}

void ReadRotaryPositions(const Json& config, ModelSettings& model) {
  // transformers 4 writes the first key, and 5 the second.
  const char* key =
      config.value("rope_scaling", Json()).empty() ? "rope_parameters" : "rope_scaling";
  const Json rope = HasValue(config, key) ? config[key] : Json::object();
  if (!rope.is_object() || std::ranges::any_of(rope, &Json::is_object)) {
    throw Error("{} must be one table for all layers, but is {}", key, rope.dump());
  }
  RequireValue(config, "partial_rotary_factor", 1);
  RequireValue(rope, "partial_rotary_factor", 1);
  model.rope_theta = ReadValue<double>(HasValue(rope, "rope_theta") ? rope : config, "rope_theta");
  const auto type =
      ReadValue<std::string>(rope, HasValue(rope, "rope_type") ? "rope_type" : "type", "default");
  if (type == "default") return;
  if (type != "llama3") {
    throw Error("{} has the type {}, but only default and llama3 are supported", key,
                Json(type).dump());
  }
  model.rope_scaling = {ReadValue<double>(rope, "factor"),
                        ReadValue<double>(rope, "low_freq_factor"),
                        ReadValue<double>(rope, "high_freq_factor"),
                        ReadValue<int>(rope, "original_max_position_embeddings")};
  RequireValue(config, "original_max_position_embeddings", model.rope_scaling.original_length);
}

int ReadSlidingWindow(const Json& config) {
  if (!ReadValue<bool>(config, "use_sliding_window", false) || !HasValue(config, "sliding_window"))
    return 0;
  const bool has_sliding_layer =
      HasValue(config, "layer_types") && config["model_type"] != "mistral"
          ? std::ranges::any_of(config["layer_types"],
                                [](const Json& type) { return type != "full_attention"; })
          : ReadValue<int>(config, "max_window_layers") <
                ReadValue<int>(config, "num_hidden_layers");
  return has_sliding_layer ? std::max(1, ReadValue<int>(config, "sliding_window")) : 0;
}

ModelSettings ReadModelSettings(const Json& config) {
  RequireValue(config, "hidden_act", "silu");
  RequireValue(config, "mlp_bias", false);
  RequireValue(config, "is_causal", true);
  RequireValue(config, "use_bidirectional_attention", false);
  if (HasValue(config, "auto_map"))
    throw Error("auto_map names custom code, whose function is unknown");
  if (HasValue(config, "quantization_config"))
    throw Error("quantization_config is set, but only unquantized weights are supported");
  ModelSettings model;
  model.vocab_size = ReadValue<int>(config, "vocab_size");
  model.hidden_size = ReadValue<int>(config, "hidden_size");
  model.intermediate_size = ReadValue<int>(config, "intermediate_size");
  model.layers_per_stage = {ReadValue<int>(config, "num_hidden_layers")};
  model.num_attention_heads = ReadValue<int>(config, "num_attention_heads");
  if (model.num_attention_heads == 0) throw Error("num_attention_heads is 0");
  // Both settings are 0 where they follow from the others.
  const int key_value_head_count = ReadValue<int>(config, "num_key_value_heads", 0);
  if (key_value_head_count != model.num_attention_heads)
    model.num_key_value_heads = key_value_head_count;
  const int head_dim = ReadValue<int>(config, "head_dim", 0);
  if (int64_t{head_dim} * model.num_attention_heads != model.hidden_size) model.head_dim = head_dim;
  model.qk_norm = config["model_type"] == "qwen3";
  model.qkv_bias = config["model_type"] == "qwen2";
  model.attention_bias = ReadValue<bool>(config, "attention_bias", false);
  model.rms_norm_eps = ReadValue<double>(config, "rms_norm_eps");
  model.max_position_embeddings = ReadValue<int>(config, "max_position_embeddings", 0);
  model.sliding_window = ReadSlidingWindow(config);
  ReadRotaryPositions(config, model);
  return model;
}

void ReadSubspaces(const Json& config, TransformersConfig& result) {
  if (!config.contains("anchor_ranks") || !config.contains("boundaries")) return;
  for (int index = 0; index < std::ssize(config.at("boundaries")); ++index) {
    const Json& boundary = config.at("boundaries").at(index);
    result.next_layers.push_back(ReadValue<int>(boundary, "next_layer"));
    if (ReadValue<int>(boundary, "rank") > 0) result.subspace_boundaries.push_back(index);
    if (config.at("anchor_ranks").at(index + 1) > 0) result.anchor_stages.push_back(index + 1);
  }
}

Json DescribeRopeScaling(const RopeScaling& scaling) {
  if (scaling.factor == 1) return nullptr;
  constexpr double kMinLowFrequencyFactor = 1e-12;  // transformers divides by it.
  return {{"rope_type", "llama3"},
          {"factor", scaling.factor},
          {"low_freq_factor", std::max(scaling.low_frequency_factor, kMinLowFrequencyFactor)},
          {"high_freq_factor", scaling.high_frequency_factor},
          {"original_max_position_embeddings", scaling.original_length}};
}

std::optional<TransformersConfig> ReadConfigFile(const std::filesystem::path& path) {
  // A dangling link, as in an incomplete download, is an error and not an absent file.
  if (!std::filesystem::exists(std::filesystem::symlink_status(path))) return std::nullopt;
  const std::string text = ReadTextFile(path, kMaxConfigBytes);
  try {
    const Json config = ApplyDefaults(Json::parse(text));
    TransformersConfig result{path, ReadModelSettings(config),
                              ReadValue<bool>(config, "tie_word_embeddings", false),
                              ReadValue<std::string>(config, "transformers_weights", "")};
    ReadSubspaces(config, result);
    return result;
  } catch (const Json::exception& error) {
    throw Error("{} is malformed: {}", path.string(), error.what());
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

}  // namespace

std::optional<TransformersConfig> ReadTransformersConfig(
    const std::filesystem::path& weights_path) {
  std::optional<TransformersConfig> config;
  ReadLocalDirectory(IsDataDirectory(weights_path) ? weights_path : weights_path.parent_path(),
                     [&](const LocalDirectory& local) {
                       config = ReadConfigFile(local.path() / "config.json");
                       if (config) config->path = local.RestoreNames(config->path);
                     });
  return config;
}

void CheckSameModel(const TransformersConfig& config, const RunDefinition& definition) {
  const std::string path = config.path;
  const int window = config.model.sliding_window;
  if (window > 0 && window < definition.training.sequence_length) {
    throw Error(
        "{} has sliding_window = {}, which is supported only if training.sequence_length ({}) is "
        "at most that",
        path, window, definition.training.sequence_length);
  }
  if (config.model.GetLayerCount() != definition.model.GetLayerCount()) {
    throw Error("{} has num_hidden_layers = {}, but model.layers_per_stage adds up to {}", path,
                config.model.GetLayerCount(), definition.model.GetLayerCount());
  }
  Json actual = DescribeModel(config.model);
  if (definition.model.GetKeyValueHeadCount() % config.model.GetKeyValueHeadCount() == 0) {
    actual.erase("num_key_value_heads");
  }
  if (definition.model.vocab_size > config.model.vocab_size) actual.erase("vocab_size");
  const Json expected = DescribeModel(definition.model);
  for (const auto& entry : actual.items()) {
    if (entry.value() == expected.at(entry.key())) continue;
    throw Error("{} has {} = {}, but this run's model has {}", path, entry.key(),
                entry.value().dump(), expected.at(entry.key()).dump());
  }
}

Json DescribeModel(const ModelSettings& model) {
  const bool is_qwen2 = model.qkv_bias && !model.attention_bias && !model.qk_norm;
  const char* model_type = model.qk_norm ? "qwen3" : is_qwen2 ? "qwen2" : "llama";
  Json config = {{"model_type", model_type},
                 {"architectures", {GetModelTypeDefaults(model_type)["class"]}},
                 {"vocab_size", model.vocab_size},
                 {"hidden_size", model.hidden_size},
                 {"intermediate_size", model.intermediate_size},
                 {"num_hidden_layers", model.GetLayerCount()},
                 {"num_attention_heads", model.num_attention_heads},
                 {"num_key_value_heads", model.GetKeyValueHeadCount()},
                 {"head_dim", model.GetHeadSize()},
                 {"hidden_act", "silu"},
                 {"rms_norm_eps", model.rms_norm_eps},
                 {"rope_theta", model.rope_theta},
                 {"rope_scaling", DescribeRopeScaling(model.rope_scaling)}};
  if (!is_qwen2) config["attention_bias"] = model.attention_bias;
  return config;
}

}  // namespace farpipe
