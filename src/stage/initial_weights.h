#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/digest.h"
#include "config/run_definition.h"
#include "stage/safetensors.h"

namespace farpipe {

inline constexpr const char* kCodecStatesFileName = "codec_states.safetensors";

// The names of a compressed model's tensors, beside those of ListTensors.
std::string GetAnchorTableName(Stage stage);
std::string GetAnchorExpansionName(Stage stage);
std::string GetProjectorName(Stage boundary);
// The codec's whole state as bytes, from which a new run takes the unrounded projector.
std::string GetCodecStateName(Stage boundary);
bool IsSubspaceTensor(const std::string& name);

// Reads the names and shapes of the tensors at `path`, and a sample of their values. Throws Error.
StartingPoint InspectInitialWeights(const std::filesystem::path& path);

// Returns the rank of each boundary's projector, or 0 if it has none.
std::vector<int> ListSubspaceRanks(const RunDefinition& definition);

// The weights that a run starts from: the output of `farpipe export`, or a checkpoint that
// transformers wrote.
class InitialWeights {
 public:
  // Opens a safetensors file, or the weight files of a directory. Throws Error, naming the tensor
  // or the setting, unless they describe the model of `definition`.
  InitialWeights(const std::filesystem::path& path, const RunDefinition& definition);

  // Covers the tensors' names, types and values, but not their division into files.
  const Digest& digest() const { return digest_; }

  // Whether the checkpoint ties lm_head to the embedding. The run trains two copies.
  bool has_untied_head() const { return has_untied_head_; }

  // Returns false, with `values` unchanged, if no tensor has this name and size. That happens only
  // for anchor tables. Throws Error if a value is non-finite, or if the tensor has changed since
  // digest() was computed.
  bool ReadTensor(const std::string& name, std::span<float> values) const;
  // Empty if the weights have no projector of this rank at `boundary`.
  SharedBytes GetCodecState(Stage boundary, int rank) const;

  // Returns the stored shape, which is empty if no tensor has this name.
  std::vector<size_t> GetShape(const std::string& name) const;
  // Returns the names of the tensors that a standard model does not have.
  std::vector<std::string> ListAuxiliaryTensors() const;

 private:
  StoredTensor ReadAdaptedTensor(const std::string& name) const;
  StoredTensor ReadVerifiedTensor(const std::string& name) const;
  void UntieHead();
  void AdaptModelTensors(const RunDefinition& definition, size_t stored_vocab_size);

  FileTensorMap tensors_;
  std::map<std::string, StageShape> shared_head_shapes_;  // for the tensors whose heads repeat
  std::map<std::string, size_t> vocab_sizes_;  // for the tables that get rows for added tokens
  std::map<std::string, Digest> tensor_digests_;
  Digest digest_;
  bool has_untied_head_ = false;
};

}  // namespace farpipe
