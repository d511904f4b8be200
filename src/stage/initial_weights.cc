#include "stage/initial_weights.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/median.h"
#include "base/serialize.h"
#include "base/text_file.h"
#include "data/mapped_file.h"
#include "stage/transformers_config.h"

namespace farpipe {
namespace {

using Path = std::filesystem::path;

// Returns the shards that an index of transformers lists. Throws Error if one is missing.
std::set<Path> ListIndexedFiles(const Path& index_path) try {
  const auto index = nlohmann::json::parse(ReadTextFile(index_path));
  std::set<Path> paths;
  for (const auto& entry : index.at("weight_map").items()) {
    const std::string shard = entry.value();
    if (!std::filesystem::exists(*paths.insert(index_path.parent_path() / shard).first)) {
      throw Error("{} lists {} for tensor {}, but that file is missing", index_path.string(), shard,
                  entry.key());
    }
  }
  return paths;
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is malformed: {}", index_path.string(), error.what());
}

// Selects the files that transformers loads, or else every safetensors file.
std::set<Path> ListWeightFiles(const Path& path) {
  namespace fs = std::filesystem;
  if (!fs::is_directory(path)) return {path};
  std::set<Path> paths;
  if (fs::exists(path / "model.safetensors")) {
    paths = {path / "model.safetensors"};
  } else if (fs::exists(path / "model.safetensors.index.json")) {
    paths = ListIndexedFiles(path / "model.safetensors.index.json");
  }
  const bool is_unnamed = paths.empty();
  for (const Path& entry : fs::directory_iterator(path)) {
    // transformers would apply an adapter, so its tensors must be seen, to be refused.
    const bool is_addition =
        entry.stem() == "adapter_model" || entry.filename() == kCodecStatesFileName;
    if (entry.extension() == ".safetensors" && (is_unnamed || is_addition)) paths.insert(entry);
  }
  return paths;
}

TensorMap MapTensors(const Path& path) {
  const std::set<Path> paths = ListWeightFiles(path);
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

// Returns the RMS of evenly spaced rows, or 0 if the matrix is not one of finite floats.
double EstimateRms(const StoredTensor& matrix) try {
  constexpr size_t kSampledRowCount = 16;
  const size_t row_count = matrix.shape[0];
  if (row_count == 0 || matrix.shape[1] > matrix.bytes.size() / row_count) return 0;
  const size_t row_size_bytes = matrix.bytes.size() / row_count;
  std::vector<float> row(matrix.shape[1]);
  double square_sum = 0;
  for (size_t index = 0; index < kSampledRowCount; ++index) {
    const size_t offset = index * row_count / kSampledRowCount * row_size_bytes;
    ReadFloats({matrix.dtype, {}, matrix.bytes.GetSlice(offset, row_size_bytes)}, row);
    for (const double value : row) square_sum += value * value;
  }
  const double rms = std::sqrt(square_sum / static_cast<double>(kSampledRowCount * row.size()));
  return std::isfinite(rms) ? rms : 0;
} catch (const Error&) {
  return 0;  // InitialWeights reports it, with the tensor's name.
}

// An expansion that selects the last coordinates has this row, and a dense one does not.
bool HasZeroFirstRow(const StoredTensor& matrix) {
  if (matrix.shape.size() != 2 || matrix.shape[0] == 0) return false;
  return std::ranges::all_of(matrix.bytes.span().first(matrix.bytes.size() / matrix.shape[0]),
                             [](uint8_t byte) { return byte == 0; });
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
  std::vector<double> rms_values;
  for (const auto& [name, tensor] : MapTensors(path)) {
    if (name.ends_with("_proj.weight") && tensor.shape.size() == 2) {
      rms_values.push_back(EstimateRms(tensor));
    }
    point.has_projectors |= name.starts_with("projectors.");
    if (name.starts_with("anchors.") && name.ends_with(".weight") && tensor.shape.size() == 2) {
      point.anchor_rank = static_cast<int>(tensor.shape[1]);
    }
    if (name.starts_with("anchors.") && name.ends_with(".expansion")) {
      point.has_axis_aligned_anchors |= HasZeroFirstRow(tensor);
    }
  }
  point.weight_rms = ComputeLowerMedian(rms_values);
  return point;
}

InitialWeights::InitialWeights(const Path& path, const RunDefinition& definition)
    : directory_(std::filesystem::is_directory(path) ? path : path.parent_path()),
      tensors_(MapTensors(path)) {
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
