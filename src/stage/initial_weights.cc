#include "stage/initial_weights.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <regex>
#include <set>
#include <utility>

#include "base/median.h"
#include "base/serialize.h"
#include "base/text_file.h"
#include "data/local_directory.h"
#include "data/remote_buckets.h"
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
std::set<Path> ListLocalWeightFiles(const Path& path) {
  namespace fs = std::filesystem;
  std::set<Path> paths;
  const std::string name = ReadTransformersConfig(path).value_or(TransformersConfig()).weights_name;
  if (!name.empty()) {
    paths = name.ends_with(".index.json") ? ListIndexedFiles(path / name) : std::set{path / name};
  } else if (fs::exists(path / "model.safetensors")) {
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

std::set<Path> ListWeightFiles(const Path& path) {
  if (!IsDataDirectory(path)) return {path};
  std::set<Path> paths;
  ReadLocalDirectory(path, [&](const LocalDirectory& local) {
    for (const Path& file : ListLocalWeightFiles(local.path()))
      paths.insert(local.RestoreNames(file));
  });
  return paths;
}

FileTensorMap OpenTensors(const Path& path) {
  const std::set<Path> paths = ListWeightFiles(path);
  if (paths.empty()) {
    throw Error("{} has no .safetensors file; `farpipe export` writes one from a run",
                path.string());
  }
  FileTensorMap tensors;
  for (const Path& file_path : paths) {
    for (const auto& [stored_name, tensor] : OpenSafetensors(file_path)) {
      // transformers may save a subspace model's own tensors under the name of their module.
      constexpr std::string_view kPrefix = "model.subspaces.";
      const bool has_prefix =
          stored_name.starts_with(kPrefix) && IsSubspaceTensor(stored_name.substr(kPrefix.size()));
      const std::string name = stored_name.substr(has_prefix ? kPrefix.size() : 0);
      if (!tensors.emplace(name, tensor).second) {
        throw Error("{}: tensor {} is in another file too", file_path.string(), name);
      }
    }
  }
  return tensors;
}

// Older Llama checkpoints store these, and transformers computes them from config.json instead.
bool IsRotaryFrequencies(const std::string& name) { return name.ends_with("inv_freq"); }

// "base_model." starts the names of an adapter, which transformers would apply.
bool IsModelParameter(const std::string& name) {
  return (name.starts_with("model.") || name.starts_with("lm_head.") ||
          name.starts_with("base_model.")) &&
         !IsRotaryFrequencies(name);
}

// Grouped-query attention shares each key and value head among several query heads. Repeating the
// shared heads gives the same function.
bool HasSharedHeads(const StageShape& shape, const FileTensor& tensor) {
  if (tensor.shape.empty() || tensor.shape[0] % shape.head_size != 0) return false;
  const size_t shared_count = tensor.shape[0] / shape.head_size;
  const size_t head_count = shape.key_value_head_count;
  return shared_count != 0 && shared_count != head_count && head_count % shared_count == 0;
}

void RepeatSharedHeads(const StageShape& shape, StoredTensor& tensor) {
  const size_t shared_count = tensor.shape[0] / shape.head_size;
  const size_t head_count = shape.key_value_head_count;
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

// An added token gets the mean row, so that its logit is below the largest of the others.
void AppendMeanRows(size_t row_count, StoredTensor& table) {
  const size_t stored_row_count = table.shape[0];
  const size_t column_count = table.shape[1];
  const auto values = std::make_shared<std::vector<float>>(row_count * column_count);
  ReadFloats(table, std::span(*values).first(stored_row_count * column_count));
  std::vector<double> sums(column_count);
  for (size_t index = 0; index < values->size(); ++index) {
    double& sum = sums[index % column_count];
    if (index < stored_row_count * column_count) {
      sum += (*values)[index];
    } else {
      (*values)[index] = static_cast<float>(sum / static_cast<double>(stored_row_count));
    }
  }
  table = {"F32", {row_count, column_count}, {values, AsBytes(std::span(*values))}};
}

// Returns the RMS of evenly spaced rows, or 0 if the matrix is not one of finite floats.
double EstimateRms(const FileTensor& matrix) try {
  constexpr size_t kSampledRowCount = 16;
  const size_t row_count = matrix.shape[0];
  if (row_count == 0 || matrix.shape[1] > matrix.size_bytes / row_count) return 0;
  const size_t row_size_bytes = matrix.size_bytes / row_count;
  std::vector<float> row(matrix.shape[1]);
  double square_sum = 0;
  for (size_t index = 0; index < kSampledRowCount; ++index) {
    const size_t offset = index * row_count / kSampledRowCount * row_size_bytes;
    const FileTensor slice{
        matrix.dtype, {}, matrix.file, matrix.offset_bytes + offset, row_size_bytes};
    ReadFloats(slice.ReadContent(), row);
    for (const double value : row) square_sum += value * value;
  }
  const double rms = std::sqrt(square_sum / static_cast<double>(kSampledRowCount * row.size()));
  return std::isfinite(rms) ? rms : 0;
} catch (const RemoteReadError&) {
  throw;
} catch (const Error&) {
  return 0;  // InitialWeights reports it, with the tensor's name.
}

// Without one of the tensors that config.json implies, the others describe another model.
void CheckSubspaceTensorsExist(const Path& path, const FileTensorMap& tensors) {
  const TransformersConfig config = ReadTransformersConfig(path).value_or(TransformersConfig());
  const auto check_exists = [&](const std::string& name) {
    if (!tensors.contains(name)) {
      throw Error("tensor {} is missing, although {} implies it", name, config.path.string());
    }
  };
  for (const int boundary : config.subspace_boundaries) {
    check_exists(GetProjectorName(Stage(boundary)));
  }
  for (const int stage : config.anchor_stages) check_exists(GetAnchorTableName(Stage(stage)));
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

bool IsSubspaceTensor(const std::string& name) {
  return name.starts_with("anchors.") || name.starts_with("projectors.") ||
         name.starts_with("codec_states.");
}

std::vector<int> ListSubspaceRanks(const RunDefinition& definition) {
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  std::vector<int> ranks;
  ranks.reserve(layout.boundaries.size());
  for (const BoundaryLayout& boundary : layout.boundaries) {
    ranks.push_back(boundary.IsSubspace() ? boundary.rank : 0);
  }
  return ranks;
}

StartingPoint InspectInitialWeights(const Path& path) {
  // transformers would apply this adapter. One in safetensors is refused by its tensors' names.
  if (const Path adapter_path = path / "adapter_model.bin"; DataPathExists(adapter_path)) {
    throw Error("{} is an adapter, which is not supported; merge it into the weights, or remove it",
                adapter_path.string());
  }
  StartingPoint point{.is_trained = true};
  std::vector<double> rms_values;
  const FileTensorMap tensors = OpenTensors(path);
  CheckSubspaceTensorsExist(path, tensors);
  for (const auto& [name, tensor] : tensors) {
    if (name.ends_with("_proj.weight") && tensor.shape.size() == 2) {
      rms_values.push_back(EstimateRms(tensor));
    }
    static const std::regex kProjectorPattern(R"(projectors\.(\d{1,4}))");
    if (std::smatch match;
        std::regex_match(name, match, kProjectorPattern) && tensor.shape.size() == 2) {
      const size_t boundary = std::stoul(match[1]);
      point.has_projectors = true;
      point.ranks.resize(std::max(point.ranks.size(), boundary + 1));
      point.ranks[boundary] = static_cast<int>(tensor.shape[1]);
    }
    if (name.starts_with("anchors.") && name.ends_with(".weight") && tensor.shape.size() == 2) {
      point.anchor_rank = static_cast<int>(tensor.shape[1]);
    }
    if (name.starts_with("anchors.") && name.ends_with(".expansion")) {
      point.has_axis_aligned_anchors |= HasZeroFirstRow(tensor.ReadContent());
    }
  }
  point.weight_rms = ComputeLowerMedian(rms_values);
  return point;
}

InitialWeights::InitialWeights(const Path& path, const RunDefinition& definition)
    : tensors_(OpenTensors(path)) {
  size_t stored_vocab_size = 0;  // Without config.json, [model] must describe the tensors.
  if (const std::optional<TransformersConfig> config = ReadTransformersConfig(path)) {
    stored_vocab_size = config->model.vocab_size;
    CheckSameModel(*config, definition);
    if (config->has_tied_head) UntieHead();
  }
  AdaptModelTensors(definition, stored_vocab_size);
  for (const auto& [name, location] : tensors_) {
    const StoredTensor tensor = ReadAdaptedTensor(name);
    const Digest digest = tensor_digests_[name] = ComputeDigest(tensor.bytes.span());
    digest_ =
        ComputeDigest(Serialize(std::tuple(digest_, name, tensor.dtype, tensor.shape, digest)));
  }
}

StoredTensor InitialWeights::ReadAdaptedTensor(const std::string& name) const {
  StoredTensor tensor = tensors_.at(name).ReadContent();
  if (shared_head_shapes_.contains(name)) RepeatSharedHeads(shared_head_shapes_.at(name), tensor);
  if (vocab_sizes_.contains(name)) AppendMeanRows(vocab_sizes_.at(name), tensor);
  return tensor;
}

StoredTensor InitialWeights::ReadVerifiedTensor(const std::string& name) const {
  StoredTensor tensor = ReadAdaptedTensor(name);
  if (ComputeDigest(tensor.bytes.span()) != tensor_digests_.at(name)) {
    throw Error("{} changed after the run started; restore it and run the same command again",
                tensors_.at(name).file->name());
  }
  return tensor;
}

std::vector<size_t> InitialWeights::GetShape(const std::string& name) const {
  return tensors_.contains(name) ? tensors_.at(name).shape : std::vector<size_t>();
}

std::vector<std::string> InitialWeights::ListAuxiliaryTensors() const {
  std::vector<std::string> names;
  for (const auto& [name, tensor] : tensors_) {
    if (!IsModelParameter(name) && !IsRotaryFrequencies(name)) names.push_back(name);
  }
  return names;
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

void InitialWeights::AdaptModelTensors(const RunDefinition& definition, size_t stored_vocab_size) {
  std::set<std::string> names;
  for (Stage stage; stage.value() < definition.GetStageCount(); ++stage) {
    const StageShape shape = definition.GetStageShape(stage);
    for (const TensorSpec& spec : ListTensors(shape)) {
      if (!tensors_.contains(spec.name)) {
        throw Error(
            "tensor {} is missing{}", spec.name,
            spec.role == TensorRole::kHead ? ", and no config.json sets tie_word_embeddings" : "");
      }
      FileTensor tensor = tensors_.at(spec.name);
      if ((spec.module == Module::kKey || spec.module == Module::kValue) &&
          HasSharedHeads(shape, tensor)) {
        shared_head_shapes_[spec.name] = shape;
        tensor.shape[0] = shape.GetKeyValueSize();
      }
      const std::vector<size_t> expected = spec.GetDimensions();
      if ((spec.role == TensorRole::kEmbedding || spec.role == TensorRole::kHead) &&
          tensor.shape.size() == 2 && tensor.shape[0] == stored_vocab_size &&
          stored_vocab_size > 0 && stored_vocab_size < expected[0]) {
        vocab_sizes_[spec.name] = tensor.shape[0] = expected[0];
      }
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
  if (!tensors_.contains(name)) return false;
  try {
    const StoredTensor tensor = ReadVerifiedTensor(name);
    const std::vector<size_t>& shape = tensor.shape;
    if (std::reduce(shape.begin(), shape.end(), size_t{1}, std::multiplies()) != values.size()) {
      return false;
    }
    ReadFloats(tensor, values);
    if (!std::all_of(values.begin(), values.end(),
                     [](float value) { return std::isfinite(value); })) {
      throw Error("a value is NaN or infinite");
    }
  } catch (const Error& error) {
    throw Error("data.initial_weights: tensor {}: {}", name, error.what());
  }
  return true;
}

SharedBytes InitialWeights::GetCodecState(Stage boundary, int rank) const {
  const std::string name = GetCodecStateName(boundary);
  const std::vector<size_t> shape = GetShape(GetProjectorName(boundary));
  const bool has_rank = rank > 0 && shape.size() == 2 && std::cmp_equal(shape[1], rank);
  return has_rank && tensors_.contains(name) ? ReadVerifiedTensor(name).bytes : SharedBytes();
}

}  // namespace farpipe
