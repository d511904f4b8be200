#include "stage/initial_weights.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/serialize.h"
#include "base/text_file.h"
#include "data/mapped_file.h"
#include "stage/transformers_config.h"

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

// Throws Error unless the directory has every file that its index of shards lists.
void CheckShards(const Path& directory) {
  const Path path = directory / "model.safetensors.index.json";
  if (!std::filesystem::exists(path) || std::filesystem::exists(directory / "model.safetensors"))
    return;
  try {
    const auto index = nlohmann::json::parse(ReadTextFile(path));
    for (const auto& entry : index.at("weight_map").items()) {
      const std::string shard = entry.value();
      if (std::filesystem::exists(directory / shard)) continue;
      throw Error("{} lists {} for tensor {}, but that file is missing", path.string(), shard,
                  entry.key());
    }
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is malformed: {}", path.string(), error.what());
  }
}

// Older Llama checkpoints store the rotary frequencies, which are not parameters. "base_model."
// starts the names of an adapter, which transformers would apply.
bool IsModelParameter(const std::string& name) {
  return (name.starts_with("model.") || name.starts_with("lm_head.") ||
          name.starts_with("base_model.")) &&
         !name.ends_with("inv_freq");
}

// Grouped-query attention shares each key and value head among several query heads. Repeating the
// shared heads gives the same function.
void RepeatSharedHeads(const StageShape& shape, StoredTensor& tensor) {
  if (tensor.shape.empty() || tensor.shape[0] % shape.head_size != 0) return;
  const size_t shared_count = tensor.shape[0] / shape.head_size;
  const size_t head_count = shape.key_value_head_count;
  if (shared_count == 0 || shared_count == head_count || head_count % shared_count != 0) return;
  const size_t head_size_bytes = tensor.bytes.size() / shared_count;
  Bytes repeated;
  for (size_t head = 0; head < head_count; ++head) {
    const ByteSpan source = tensor.bytes.span().subspan(
        head * shared_count / head_count * head_size_bytes, head_size_bytes);
    repeated.insert(repeated.end(), source.begin(), source.end());
  }
  tensor.shape[0] = shape.GetKeyValueSize();
  tensor.bytes = SharedBytes(std::move(repeated));
}

}  // namespace

std::string GetAnchorTableName(Stage stage) { return fmt::format("anchors.{}.weight", stage); }
std::string GetAnchorExpansionName(Stage stage) {
  return fmt::format("anchors.{}.expansion", stage);
}
std::string GetProjectorName(Stage boundary) { return fmt::format("projectors.{}", boundary); }
std::string GetCodecStateName(Stage boundary) { return fmt::format("codec_states.{}", boundary); }

StartingPoint InspectInitialWeights(const Path& path) {
  StartingPoint point{.is_trained = true};
  for (const auto& [name, tensor] : MapTensors(path)) {
    point.has_projectors |= name.starts_with("projectors.");
    if (name.starts_with("anchors.") && name.ends_with(".weight") && tensor.shape.size() == 2) {
      point.anchor_rank = static_cast<int>(tensor.shape[1]);
    }
  }
  return point;
}

InitialWeights::InitialWeights(const Path& path, const RunDefinition& definition)
    : tensors_(MapTensors(path)) {
  CheckShards(path);
  if (const std::optional<TransformersConfig> config = ReadTransformersConfig(path)) {
    CheckSameModel(*config, definition);
    if (config->has_tied_head) UntieHead();
  }
  AdaptModelTensors(definition);
  for (const auto& [name, tensor] : tensors_) {
    digest_ = ComputeDigest(Serialize(
        std::tuple(digest_, name, tensor.dtype, tensor.shape, ComputeDigest(tensor.bytes.span()))));
  }
}

// A file holds either name of a tied pair. If it holds both, transformers uses both too.
void InitialWeights::UntieHead() {
  const std::string embedding = "model.embed_tokens.weight";
  const std::string head = "lm_head.weight";
  for (const auto& [source, target] : {std::pair(embedding, head), std::pair(head, embedding)}) {
    if (tensors_.contains(source)) tensors_.try_emplace(target, tensors_.at(source));
  }
  has_untied_head_ = true;
}

void InitialWeights::AdaptModelTensors(const RunDefinition& definition) {
  std::set<std::string> names;
  for (Stage stage; stage.value() < definition.GetStageCount(); ++stage) {
    const StageShape shape = definition.GetStageShape(stage);
    for (const TensorSpec& spec : ListTensors(shape)) {
      if (!tensors_.contains(spec.name)) {
        throw Error(
            "tensor {} is missing{}", spec.name,
            spec.role == TensorRole::kHead ? ", and no config.json sets tie_word_embeddings" : "");
      }
      StoredTensor& tensor = tensors_.at(spec.name);
      if (spec.module == Module::kKey || spec.module == Module::kValue)
        RepeatSharedHeads(shape, tensor);
      const std::vector<size_t> expected = spec.GetDimensions();
      if (tensor.shape != expected) {
        throw Error("tensor {} has shape [{}], but the [model] table implies [{}]", spec.name,
                    fmt::join(tensor.shape, ", "), fmt::join(expected, ", "));
      }
      names.insert(spec.name);
    }
  }
  for (const auto& [name, tensor] : tensors_) {
    if (IsModelParameter(name) && !names.contains(name)) {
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
