#include "inference/export.h"

#include <unistd.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "base/text_file.h"
#include "inference/model_tensors.h"
#include "inference/modeling_source.h"
#include "store/file_system.h"

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

Json DescribeBoundaries(const ModelTensors& model) {
  Json boundaries = Json::array();
  int next_layer = 0;
  for (const BoundaryLayout& boundary : model.compression.boundaries) {
    next_layer += model.definition.model.layers_per_stage[boundaries.size()];
    boundaries.push_back({{"next_layer", next_layer},
                          {"rank", boundary.rank},
                          {"uses_anchors", boundary.uses_anchors}});
  }
  return boundaries;
}

Json CreateModelConfig(const CommittedStep& step, const ModelTensors& model,
                       const Tokenizer* tokenizer) {
  const ModelSettings& settings = model.definition.model;
  const std::vector<int>& layers = settings.layers_per_stage;
  const int32_t end_id = tokenizer != nullptr ? tokenizer->GetEndOfDocumentId() : -1;
  Json config = {{"architectures", {"LlamaForCausalLM"}},
                 {"model_type", "llama"},
                 {"vocab_size", settings.vocab_size},
                 {"hidden_size", settings.hidden_size},
                 {"intermediate_size", settings.intermediate_size},
                 {"num_hidden_layers", std::accumulate(layers.begin(), layers.end(), 0)},
                 {"num_attention_heads", settings.num_attention_heads},
                 {"num_key_value_heads", settings.num_attention_heads},
                 {"max_position_embeddings", model.definition.training.sequence_length},
                 {"hidden_act", "silu"},
                 {"rms_norm_eps", settings.rms_norm_eps},
                 {"rope_theta", settings.rope_theta},
                 {"tie_word_embeddings", false},
                 {"torch_dtype", "float32"},
                 // In training, each document follows the token that ends the one before.
                 {"bos_token_id", end_id >= 0 ? Json(end_id) : Json()},
                 {"eos_token_id", end_id >= 0 ? Json(end_id) : Json()},
                 {"farpipe_commit",
                  {{"run_id", step.run_id.ToHex()},
                   {"step", step.record.step.value()},
                   {"digest", ComputeCommitDigest(step.record).ToHex()}}}};
  if (model.IsCompressed()) {
    config.update({{"architectures", {"FarpipeForCausalLM"}},
                   {"model_type", "farpipe"},
                   {"auto_map",
                    {{"AutoConfig", "modeling_farpipe.FarpipeConfig"},
                     {"AutoModelForCausalLM", "modeling_farpipe.FarpipeForCausalLM"}}},
                   {"anchor_ranks", model.compression.anchor_ranks},
                   {"boundaries", DescribeBoundaries(model)}});
  }
  return config;
}

Json CreateTokenizerConfig(const Tokenizer& tokenizer) {
  return {{"tokenizer_class", "LlamaTokenizer"},
          {"legacy", false},
          {"add_prefix_space", tokenizer.Encode("a") != tokenizer.EncodeContinuation("a")},
          {"add_bos_token", true},
          {"bos_token", "</s>"},
          {"eos_token", "</s>"}};
}

void WriteFiles(const CommittedStep& step, const Tokenizer* tokenizer,
                const std::filesystem::path& directory) {
  const ModelTensors model = CollectModelTensors(step);
  WriteTextFile(directory / "config.json",
                CreateModelConfig(step, model, tokenizer).dump(2) + "\n");
  WriteSafetensors(directory / "model.safetensors", model.weights);
  if (model.IsCompressed()) {
    WriteSafetensors(directory / "codec_states.safetensors", model.codec_states);
    WriteTextFile(directory / "modeling_farpipe.py", kModelingSource);
  }
  if (tokenizer != nullptr) {
    WriteTextFile(directory / "tokenizer.model", tokenizer->SerializeModel());
    WriteTextFile(directory / "tokenizer_config.json",
                  CreateTokenizerConfig(*tokenizer).dump(2) + "\n");
  }
}

}  // namespace

void ExportModel(const CommittedStep& step, const Tokenizer* tokenizer,
                 const std::filesystem::path& output_directory) {
  const std::filesystem::path target =
      std::filesystem::weakly_canonical(std::filesystem::absolute(output_directory) / "file")
          .parent_path();
  if (std::filesystem::exists(target) &&
      !(std::filesystem::is_directory(target) && std::filesystem::is_empty(target))) {
    throw Error("{} exists and is not an empty directory", output_directory.string());
  }
  const std::filesystem::path temporary = fmt::format("{}.{}.tmp", target.string(), getpid());
  std::filesystem::create_directories(temporary);
  try {
    WriteFiles(step, tokenizer, temporary);
    GetPosixFileSystem().SyncDirectory(temporary);
    std::filesystem::rename(temporary, target);
    GetPosixFileSystem().SyncDirectory(target.parent_path());
  } catch (const std::exception&) {
    std::filesystem::remove_all(temporary);
    throw;
  }
}

}  // namespace farpipe
