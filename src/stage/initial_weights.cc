#include "stage/initial_weights.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/serialize.h"
#include "base/text_file.h"
#include "data/mapped_file.h"

namespace farpipe {
namespace {

using Path = std::filesystem::path;

TensorMap MapTensors(const Path& path) {
  std::set<Path> paths = {path};
  if (std::filesystem::is_directory(path)) {
    paths.clear();
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      if (entry.path().extension() == ".safetensors") paths.insert(entry.path());
    }
  }
  if (paths.empty()) {
    throw Error("{} has no .safetensors file; `farpipe export` writes one from a run",
                path.string());
  }
  TensorMap tensors;
  for (const Path& file_path : paths) {
    const SharedBytes file = MapFile(file_path);
    try {
      TensorMap file_tensors = ParseSafetensors(file);
      tensors.merge(file_tensors);
      if (!file_tensors.empty()) {
        throw Error("tensor {} is in another file too", file_tensors.begin()->first);
      }
    } catch (const Error& error) {
      throw Error("{}: {}", file_path.string(), error.what());
    }
  }
  return tensors;
}

// Compares the settings that the tensors' shapes do not reveal with a Hugging Face config.json.
void CheckModelConfig(const Path& path, const ModelSettings& model) {
  if (!std::filesystem::exists(path)) return;
  try {
    auto config = nlohmann::json::parse(ReadTextFile(path));
    for (const char* key : {"rope_scaling", "rope_parameters"}) {
      if (config.contains(key) && config[key].is_object())
        config.update(nlohmann::json(config[key]));
    }
    const nlohmann::json expected = {{"num_attention_heads", model.num_attention_heads},
                                     {"rms_norm_eps", model.rms_norm_eps},
                                     {"rope_theta", model.rope_theta},
                                     {"rope_type", "default"},
                                     {"hidden_act", "silu"}};
    for (const auto& entry : expected.items()) {
      if (config.value(entry.key(), entry.value()) == entry.value()) continue;
      throw Error("{} has {} = {}, but this run's model has {}", path.string(), entry.key(),
                  config[entry.key()].dump(), entry.value().dump());
    }
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is malformed: {}", path.string(), error.what());
  }
}

// Grouped-query attention shares each key and value head among several query heads. Repeating the
// shared heads gives the same function.
void RepeatSharedHeads(const StageShape& shape, StoredTensor& tensor) {
  if (tensor.shape.size() != 2 || tensor.shape[0] % shape.head_size != 0) return;
  const size_t shared_count = tensor.shape[0] / shape.head_size;
  if (shared_count == 0 || shared_count == shape.head_count ||
      shape.head_count % shared_count != 0) {
    return;
  }
  const size_t head_size_bytes = tensor.bytes.size() / shared_count;
  Bytes repeated;
  for (size_t head = 0; head < shape.head_count; ++head) {
    const ByteSpan source = tensor.bytes.span().subspan(
        head * shared_count / shape.head_count * head_size_bytes, head_size_bytes);
    repeated.insert(repeated.end(), source.begin(), source.end());
  }
  tensor.shape[0] = shape.hidden_size;
  tensor.bytes = SharedBytes(std::move(repeated));
}

}  // namespace

std::string GetAnchorTableName(Stage stage) { return fmt::format("anchors.{}.weight", stage); }
std::string GetAnchorExpansionName(Stage stage) {
  return fmt::format("anchors.{}.expansion", stage);
}
std::string GetProjectorName(Stage boundary) { return fmt::format("projectors.{}", boundary); }
std::string GetCodecStateName(Stage boundary) { return fmt::format("codec_states.{}", boundary); }

InitialWeights::InitialWeights(const Path& path, const RunDefinition& definition)
    : tensors_(MapTensors(path)) {
  CheckModelConfig(
      (std::filesystem::is_directory(path) ? path : path.parent_path()) / "config.json",
      definition.model);
  AdaptModelTensors(definition);
  for (const auto& [name, tensor] : tensors_) {
    digest_ = ComputeDigest(Serialize(
        std::tuple(digest_, name, tensor.dtype, tensor.shape, ComputeDigest(tensor.bytes.span()))));
  }
}

void InitialWeights::AdaptModelTensors(const RunDefinition& definition) {
  std::set<std::string> names;
  for (Stage stage; stage.value() < definition.GetStageCount(); ++stage) {
    const StageShape shape = definition.GetStageShape(stage);
    for (const TensorSpec& spec : ListTensors(shape)) {
      if (spec.role == TensorRole::kHead) {  // A tied head is not stored.
        tensors_.try_emplace(spec.name, tensors_.at("model.embed_tokens.weight"));
      }
      if (!tensors_.contains(spec.name)) throw Error("tensor {} is missing", spec.name);
      StoredTensor& tensor = tensors_.at(spec.name);
      if (spec.name.ends_with("k_proj.weight") || spec.name.ends_with("v_proj.weight")) {
        RepeatSharedHeads(shape, tensor);
      }
      std::vector<size_t> expected = {spec.row_count, spec.column_count};
      if (spec.role == TensorRole::kGain) expected = {spec.column_count};
      if (tensor.shape != expected) {
        throw Error("tensor {} has shape [{}], but the [model] table implies [{}]", spec.name,
                    fmt::join(tensor.shape, ", "), fmt::join(expected, ", "));
      }
      names.insert(spec.name);
    }
  }
  for (const auto& [name, tensor] : tensors_) {
    // Older Llama checkpoints store the rotary frequencies, which are not parameters.
    if (name.starts_with("model.") && !name.ends_with("inv_freq") && !names.contains(name)) {
      throw Error("tensor {} is not part of the model that the [model] table describes", name);
    }
  }
}

bool InitialWeights::ReadTensor(const std::string& name, std::span<float> values) const {
  const auto found = tensors_.find(name);
  if (found == tensors_.end()) return false;
  const std::vector<size_t>& shape = found->second.shape;
  if (std::reduce(shape.begin(), shape.end(), size_t{1}, std::multiplies()) != values.size()) {
    return false;
  }
  try {
    ReadFloats(found->second, values);
    if (!std::all_of(values.begin(), values.end(),
                     [](float value) { return std::isfinite(value); })) {
      throw Error("a value is NaN or infinite");
    }
  } catch (const Error& error) {
    throw Error("data.initial_weights: tensor {}: {}", name, error.what());
  }
  return true;
}

ByteSpan InitialWeights::GetCodecState(Stage boundary, int rank) const {
  const auto projector = tensors_.find(GetProjectorName(boundary));
  const auto state = tensors_.find(GetCodecStateName(boundary));
  if (projector == tensors_.end() || state == tensors_.end()) return {};
  const std::vector<size_t>& shape = projector->second.shape;
  const bool has_rank = shape.size() == 2 && shape[1] == static_cast<size_t>(rank);
  return has_rank ? state->second.bytes.span() : ByteSpan();
}

}  // namespace farpipe
