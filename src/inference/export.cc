#include "inference/export.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <regex>

#include "base/cgroup.h"
#include "base/permissions.h"
#include "base/text_file.h"
#include "config/method_description.h"
#include "data/read_only_file.h"
#include "data/tokenizer_export.h"
#include "inference/model_tensors.h"
#include "inference/modeling_source.h"
#include "kernels/convert.h"
#include "stage/initial_weights.h"
#include "stage/transformers_config.h"
#include "store/file_system.h"
#include "store/files.h"

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kLlamaCppNotice =
    "In llama.cpp, this model needs `--override-kv tokenizer.ggml.add_space_prefix=bool:false`. "
    "Its tokenizer adds no space before a text, but llama.cpp's converter ignores "
    "`add_prefix_space` for qwen2 and qwen3 models. To store the setting in the GGUF file, give "
    "that option to `llama-quantize`, whose type `COPY` keeps the weights. transformers needs no "
    "option.\n";

Json DescribeBoundaries(const ModelSettings& settings, const CompressionLayout& compression) {
  Json boundaries = Json::array();
  int next_layer = 0;
  for (const BoundaryLayout& boundary : compression.boundaries) {
    next_layer += settings.layers_per_stage[boundaries.size()];
    boundaries.push_back({{"next_layer", next_layer},
                          {"rank", boundary.rank},
                          {"uses_anchors", boundary.uses_anchors}});
  }
  return boundaries;
}

Json CreateModelConfig(const CommittedStep& step, ExportType type) {
  const RunDefinition& definition = step.definition;
  const ModelSettings& settings = definition.model;
  Json config = DescribeModel(settings);
  config.update({{"max_position_embeddings", GetMaxPositionCount(definition)},
                 {"tie_word_embeddings", false},
                 {"torch_dtype", type == ExportType::kBf16 ? "bfloat16" : "float32"},
                 // Without it, transformers takes a large tokenizer for Mistral's, with a bug.
                 {"transformers_version", "5.0.0"},
                 {"bos_token_id", nullptr},
                 {"eos_token_id", nullptr},
                 {"farpipe_commit",
                  {{"run_id", step.run_id.ToHex()},
                   {"step", step.record.step.value()},
                   {"digest", ComputeCommitDigest(step.record).ToHex()}}}});
  if (IsSubspaceModel(definition)) {
    const CompressionLayout compression =
        ResolveCompression(definition.compression, definition.GetPipelineShape());
    config.update({{"architectures", {"FarpipeForCausalLM"}},
                   {"model_type", "farpipe"},
                   {"base_model_type", config["model_type"]},
                   {"auto_map",
                    {{"AutoConfig", "modeling_farpipe.FarpipeConfig"},
                     {"AutoModel", "modeling_farpipe.FarpipeModel"},
                     {"AutoModelForCausalLM", "modeling_farpipe.FarpipeForCausalLM"}}},
                   {"anchor_ranks", compression.anchor_ranks},
                   {"boundaries", DescribeBoundaries(settings, compression)}});
  }
  return config;
}

// The source derives from Llama's classes, whose names the other model types' follow.
std::string CreateModelingSource(const ModelSettings& settings) {
  const std::string base_class = DescribeModel(settings)["architectures"][0];
  return std::regex_replace(std::string(kModelingSource), std::regex("Llama"),
                            base_class.substr(0, base_class.find("ForCausalLM")));
}

// transformers resumes and offloads tensors by the names of their modules.
std::string GetExportedName(const std::string& name) {
  return IsSubspaceTensor(name) ? "model.subspaces." + name : name;
}

// Holds one stage's state at a time. Returns the codec states.
TensorMap WriteWeights(const CommittedStep& step, ExportType type,
                       const std::filesystem::path& path) try {
  const bool is_bf16 = type == ExportType::kBf16;
  const Stage end_stage(step.definition.GetStageCount());
  std::vector<SafetensorsWriter::Entry> entries;
  for (Stage stage; stage < end_stage; ++stage) {
    for (const auto& [name, tensor] : ListStageWeights(step, stage)) {
      entries.push_back(
          {GetExportedName(name), is_bf16 ? "BF16" : "F32", tensor.shape,
           std::accumulate(tensor.shape.begin(), tensor.shape.end(),
                           is_bf16 ? sizeof(Bf16) : sizeof(float), std::multiplies())});
    }
  }
  SafetensorsWriter writer(path, std::move(entries));
  ThreadPool pool(CountUsableCpus());
  TensorMap codec_states;
  for (Stage stage; stage < end_stage; ++stage) {
    ModelTensors part = CollectStageTensors(step, stage, pool);
    for (const auto& [name, tensor] : part.weights) {
      const std::span values(reinterpret_cast<const float*>(tensor.bytes.span().data()),
                             tensor.bytes.size() / sizeof(float));
      std::vector<Bf16> rounded(is_bf16 ? values.size() : 0);
      if (is_bf16) RoundToBf16(values, rounded);
      writer.AppendTensor(GetExportedName(name),
                          is_bf16 ? AsBytes(std::span(rounded)) : tensor.bytes.span());
    }
    codec_states.merge(part.codec_states);
  }
  writer.Finish();
  return codec_states;
} catch (const Error&) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);  // A directory that is written in place stays empty.
  throw;
}

// Nothing loads the model before config.json, which is written last.
void WriteFiles(const CommittedStep& step, const std::optional<TokenizerFile>& tokenizer,
                ExportType type, const std::filesystem::path& directory) {
  Json config = CreateModelConfig(step, type);
  FileContents files;
  if (tokenizer) {
    ExportedTokenizer exported = ExportTokenizer(
        *tokenizer, {.model_type = config["model_type"], .use = GetTokenizerUse(step.definition)});
    config.update(exported.token_ids);
    files = std::move(exported.files);
    if (exported.needs_llama_cpp_override) {
      fmt::print(stderr, "farpipe: warning: {}", kLlamaCppNotice);
      files["README.md"] = kLlamaCppNotice;  // For those who get only the directory.
    }
  }
  const TensorMap codec_states = WriteWeights(step, type, directory / "model.safetensors");
  if (IsSubspaceModel(step.definition)) {
    WriteSafetensors(directory / kCodecStatesFileName, codec_states);
    files["modeling_farpipe.py"] = CreateModelingSource(step.definition.model);
  }
  WriteFileContents(files, directory);
  GetPosixFileSystem().SyncDirectory(directory);
  WriteFileContents({{kModelConfigFileName, config.dump(2) + "\n"}}, directory);
}

// The root of a new ext4 volume has an entry already.
std::vector<std::string> ListUserFiles(const std::filesystem::path& directory) {
  std::vector<std::string> names = GetPosixFileSystem().ListDirectory(directory);
  std::erase(names, "lost+found");
  return names;
}

// Process IDs repeat in containers, so the name has a random part.
std::filesystem::path CreateTemporaryPath(const std::filesystem::path& prefix) {
  std::random_device device;
  return fmt::format("{}.{:08x}{:08x}.tmp", prefix.string(), device(), device());
}

// A running export holds the lock of its temporary directory.
bool TryLockDirectory(const ReadOnlyFile& directory) {
  return flock(directory.descriptor(), LOCK_EX | LOCK_NB) == 0;
}

// Removes the directories of CreateTemporaryPath that killed exports have left.
void RemoveAbandonedDirectories(const std::filesystem::path& prefix) {
  static const std::regex kNamePattern(R"((.*)\.[0-9a-f]{16}\.tmp(\.renamed)?)");
  std::error_code ignored;
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(prefix.parent_path(), ignored)) {
    const std::string name = path.filename();
    std::smatch match;
    if (!std::regex_match(name, match, kNamePattern) || match[1] != prefix.filename().native() ||
        access(path.c_str(), R_OK | W_OK) != 0) {
      continue;
    }
    const ReadOnlyFile directory(path);
    if (TryLockDirectory(directory)) std::filesystem::remove_all(path, ignored);
  }
}

// Mounts of object storage cannot rename. `temporary_path` must not exist.
bool SupportsRename(const std::filesystem::path& temporary_path) {
  const std::filesystem::path renamed_path = temporary_path.string() + ".renamed";
  std::filesystem::create_directory(temporary_path);
  std::error_code error;
  std::filesystem::rename(temporary_path, renamed_path, error);
  std::filesystem::remove(error ? temporary_path : renamed_path);
  return !error;
}

// A rename fails on a mount point or on lost+found, and would leave the user's shell in a deleted
// directory.
bool MustKeepDirectory(const std::filesystem::path& directory) {
  struct statx status {};
  return statx(AT_FDCWD, directory.c_str(), 0, 0, &status) == 0 &&
         ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
          std::filesystem::equivalent(directory, ".") || !std::filesystem::is_empty(directory) ||
          access(directory.parent_path().c_str(), W_OK) != 0);
}

// config.json moves last.
void MoveFiles(const std::filesystem::path& source, const std::filesystem::path& target) {
  FileSystem& file_system = GetPosixFileSystem();
  for (const std::string& name : file_system.ListDirectory(source)) {
    if (name != kModelConfigFileName) std::filesystem::rename(source / name, target / name);
  }
  file_system.SyncDirectory(target);
  std::filesystem::rename(source / kModelConfigFileName, target / kModelConfigFileName);
  std::filesystem::remove(source);
}

}  // namespace

void ExportModel(const CommittedStep& step, const std::optional<TokenizerFile>& tokenizer,
                 ExportType type, const std::filesystem::path& output_directory,
                 mode_t denied_modes) {
  const std::filesystem::path target =
      std::filesystem::weakly_canonical(std::filesystem::absolute(output_directory) / "file")
          .parent_path();
  const std::filesystem::path inner_prefix = target / "export";
  RemoveAbandonedDirectories(target);
  RemoveAbandonedDirectories(inner_prefix);
  if (std::filesystem::exists(target) &&
      !(std::filesystem::is_directory(target) && ListUserFiles(target).empty())) {
    throw Error("{} exists and is not an empty directory", output_directory.string());
  }
  const bool keeps_directory = MustKeepDirectory(target);
  const std::filesystem::path temporary =
      CreateTemporaryPath(keeps_directory ? inner_prefix : target);
  if (!std::filesystem::exists(target.parent_path())) {
    CreateDurableDirectory(GetPosixFileSystem(), target.parent_path());
  }
  // The export takes the place of an existing empty directory.
  denied_modes |= ComputeDeniedModes(target, target);
  const ScopedUmask restricted_umask(denied_modes);
  const std::filesystem::path directory = SupportsRename(temporary) ? temporary : target;
  const bool is_new_directory = std::filesystem::create_directory(directory);
  try {
    const ReadOnlyFile lock(directory);
    TryLockDirectory(lock);  // On a file system without locks, no export removes the directory.
    RestrictNewDirectory(directory, denied_modes);
    WriteFiles(step, tokenizer, type, directory);
    if (directory == temporary && keeps_directory) {
      MoveFiles(temporary, target);
    } else if (directory == temporary) {
      std::filesystem::rename(temporary, target);
    }
    GetPosixFileSystem().SyncDirectory(temporary.parent_path());
  } catch (const std::exception&) {
    if (is_new_directory) std::filesystem::remove_all(directory);
    throw;
  }
}

}  // namespace farpipe
