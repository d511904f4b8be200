#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/ids.h"
#include "codec/layout.h"
#include "codec/settings.h"
#include "data/mixture.h"
#include "model/shape.h"
#include "optimizer/optimizer_settings.h"

namespace farpipe {

class InitialWeights;

// Integer sums have room for this many microbatches, in a step or in a validation.
inline constexpr int kMaxMicrobatchCount = 1 << 14;

// The [model] table.
struct ModelSettings {
  int vocab_size = 4096;
  int hidden_size = 512;
  int intermediate_size = 640;
  int num_attention_heads = 8;
  std::vector<int> layers_per_stage = {
      1};  // The first stage adds the embedding, the last the head.
  double rope_theta = 10000;
  double rms_norm_eps = 1e-5;
  int num_key_value_heads = 0;  // 0 means num_attention_heads.
  int head_dim = 0;             // 0 means hidden_size / num_attention_heads.
  bool qk_norm = false;
  bool attention_bias = false;  // In q_proj, k_proj, v_proj and o_proj.
  bool qkv_bias = false;        // In the first three only, as in Qwen2.
  RopeScaling rope_scaling;
  int max_position_embeddings = 0;  // Only passed on to exports.
  // The attention window of the initial weights, or 0. It limits sequences and exports.
  int sliding_window = 0;

  int GetLayerCount() const;
  int GetKeyValueHeadCount() const {
    return num_key_value_heads > 0 ? num_key_value_heads : num_attention_heads;
  }
  int GetHeadSize() const { return head_dim > 0 ? head_dim : hidden_size / num_attention_heads; }
};

// The int8 arithmetic of this release. Version 1, of release 0.2.0, lets the attention scores grow
// without bound, and is no longer computed.
inline constexpr int kInt8Version = 2;

// The [training] table.
struct TrainingSettings {
  uint64_t seed = 1;
  int64_t steps = 400;
  int microbatches = 64;
  int microbatch_size = 1;  // Sequences.
  int sequence_length = 2048;
  int validate_every = 100;  // And after the last step. 0 validates after the last step only.
  // Reading wraps around short validation data. LoadConfig sets 0 if there is none.
  int validation_microbatches = 64;
  // 1 computes step n with the weights and codecs after step n - 2, so consecutive steps overlap
  // and pipeline fill, drain and replica sums are hidden. It is off because it costs loss per
  // step; turn it on where those dominate the step time. See journal/update-delay.md.
  int update_delay = 0;
  // Instead, overlaps steps by only this many microbatches in the first stage, and by
  // quadratically fewer in later ones, down to none in the last. They lack the latest update, which
  // costs far less loss. See journal/delayed-microbatches.md.
  int delayed_microbatches = 0;
  std::string precision = "bf16";   // Of the operands of matrix products: "bf16" or "int8".
  int int8_version = kInt8Version;  // Only stored for "int8".
  // "exact", or "sampled": the gradients of attention and of the logits are unbiased estimates.
  std::string backward = "exact";
  // 8, or 7: most products of "int8" have factors of 7 bits, which AMD CPUs multiply faster.
  int product_bits = 8;
  // The weight of logsumexp(logits)^2 in the objective, which keeps the logits of long runs from
  // drifting. It is off because short runs gain nothing; 1e-4 is usual. See
  // journal/architectures.md.
  double z_loss = 0;
  // Trains and validates on the tokens of the assistant's answers alone. It is off because only
  // token files of chats mark them.
  bool assistant_only_loss = false;
  // Stops attention after each end_of_document_token, which saves the masked work. It is off
  // because it needs that token's ID and changes the loss that runs are compared by; turn it on for
  // documents that are much shorter than a sequence. See journal/architectures.md.
  bool mask_documents = false;
  int end_of_document_token = -1;  // With mask_documents, LoadConfig takes it from the corpus.
  // Stops attention before this token, for documents that have their end token inside too.
  int start_of_document_token = -1;
  // Empty, or a first and a last step, whose batches are not trained on: from the first step on,
  // the run reads the batches that follow them.
  std::vector<int> skip_batches;

  // 1 if consecutive steps overlap. Then the codecs of step n are those of state n - 2.
  int GetMaxDelay() const { return update_delay > 0 || delayed_microbatches > 0 ? 1 : 0; }
};

// Names the arithmetic of release 0.1.0. Later arithmetic is selected by settings, so that earlier
// runs continue bit for bit. A run of another version can be exported and forked, but not resumed.
inline constexpr const char* kNumericsVersion = "2-a2a7bcca7a19cffb";

// The commit that a fork starts from. All members are zero or empty if the run is not a fork.
struct ForkPoint {
  int64_t step = 0;
  std::string commit_digest;
  int64_t token_count = 0;    // Tokens trained on up to `step`.
  int64_t data_position = 0;  // Tokens of the training data that were read or skipped up to `step`.
  std::vector<double> state_sizes_bytes;  // For each stage, a bound on its state after `step`.
  std::vector<int> ranks;                 // PipelineShape::parent_ranks.
  // MixtureStart, with each source as FormatSourcePosition.
  int64_t mixture_position = 0;
  std::vector<std::string> source_positions;
  // The step at which this fork or an ancestor moved the layers' matrices from Muon to AdamW.
  int64_t moment_reset_step = 0;
  // These are false up to release 0.3.0, and where they would have no effect.
  bool repacks_codec = false;          // The origin's codec versions take the fork's precision.
  bool lowers_scalar_bits = false;     // See PipelineShape.
  bool keeps_ranks_with_bits = false;  // See PipelineShape.
};

// The part of a definition that is not configured.
struct RunOrigin {
  std::string numerics_version = kNumericsVersion;
  std::string initial_weights_digest;  // Empty for a random initialization.
  ForkPoint fork;
  // The ranks of the initial weights' subspaces, unless the settings give them. Empty in a fork.
  std::vector<int> initial_ranks;
  // Whether the run resizes the anchor tables of its initial weights, and takes their projectors
  // without codec states. False up to release 0.3.1, and if they have no projectors.
  bool adapts_initial_subspaces = false;
};

// What a new run's defaults need to know about data.initial_weights. It is not stored.
struct StartingPoint {
  bool is_trained = false;
  bool has_projectors = false;  // The weights were trained with the subspace method.
  int anchor_rank = 0;          // Of their anchor tables, if they have any.
  bool has_axis_aligned_anchors = false;
  double weight_rms = 0;   // The median over the layers' matrices.
  std::vector<int> ranks;  // Of each boundary's projector, or 0; up to the last one that exists.
  // The index of the first layer after each boundary. Empty if config.json does not list them.
  std::vector<int> next_layers;
};

// With the data's content, this determines every state of a run, bit for bit.
struct RunDefinition {
  ModelSettings model;
  TrainingSettings training;
  OptimizerSettings optimizer;
  CompressionSettings compression;
  RunOrigin origin;
  // Needed only to compute state 0, so it may be null although `origin` has a digest.
  std::shared_ptr<const InitialWeights> initial_weights;
  StartingPoint starting_point;

  int GetStageCount() const { return static_cast<int>(model.layers_per_stage.size()); }
  int GetTokensPerMicrobatch() const { return training.microbatch_size * training.sequence_length; }
  int64_t GetTokensPerStep() const {
    return int64_t{training.microbatches} * GetTokensPerMicrobatch();
  }
  NumberFormat GetNumberFormat() const {
    return training.precision == "int8" ? NumberFormat::kInt8 : NumberFormat::kBf16;
  }
  // Whether the run can be evaluated, exported and forked, but not trained.
  bool HasRetiredInt8() const {
    return GetNumberFormat() == NumberFormat::kInt8 && training.int8_version != kInt8Version;
  }
  bool HasPartialDelay() const { return training.delayed_microbatches > 0; }
  // The number of a step's first microbatches whose GetWeightDelay is 1.
  int CountDelayedMicrobatches(Stage stage) const;
  // The microbatch of step n needs the stage's state n - 1 - GetWeightDelay, or state n - 1. The
  // codecs of every microbatch are delayed by training.GetMaxDelay().
  int GetWeightDelay(Stage stage, Microbatch microbatch) const {
    return microbatch.value() < CountDelayedMicrobatches(stage) ? 1 : 0;
  }
  bool IsValidationStep(Step step) const;
  // Both count tokens up to and including `step`, which is not before the fork.
  int64_t CountTrainedTokens(Step step) const;
  int64_t GetDataPosition(Step step) const;
  MixtureStart GetMixtureStart() const;
  // The index of the microbatch's first row in the endless sequence of training rows.
  uint64_t GetFirstSequenceIndex(Step step, Microbatch microbatch) const;
  // False if this definition cannot start from the states of `step`: they precede the fork, or they
  // need initial weights that are absent.
  bool CanStartFrom(Step step) const;
  PipelineShape GetPipelineShape() const;
  StageShape GetStageShape(Stage stage) const;
};

// Selects int8 for Muon, wherever its kernels support the model. With AdamW it is as fast, but off
// because it cost more than 0.5% of loss; see journal/int8-products.md.
void SetDefaultPrecision(RunDefinition& definition);

// Throws Error, naming the settings, if their values are inconsistent.
void ValidateDefinition(const RunDefinition& definition);

// Returns one canonical "table.key = value" line per setting that does not have its legacy value.
// Lines without a table give the origin.
std::vector<std::string> ListDefinition(const RunDefinition& definition);
// The inverse, for the lines of this and every earlier release. Throws Error.
RunDefinition ParseDefinition(const std::vector<std::string>& lines);
// Whether release 0.1.0 could have stored this definition.
bool IsLegacyDefinition(const RunDefinition& definition);
// Whether the definition in `lines` has every "table.key = value" line of `settings`.
bool HasSettings(const std::vector<std::string>& lines, const std::vector<std::string>& settings);

inline constexpr const char* kRunMismatchAdvice =
    "Restore that run's inputs to resume it, continue it with the new ones by `farpipe fork`, "
    "or choose another directory";
// Says how two runs with different IDs differ, given their ListDefinition: by the lines that
// differ, or else by their data.
std::string DescribeRunMismatch(const std::vector<std::string>& other_definition,
                                const std::vector<std::string>& own_definition);

Digest ComputeDefinitionDigest(const RunDefinition& definition);
Digest ComputeRunId(Digest definition_digest, Digest data_digest);
Digest ComputeRunId(const std::vector<std::string>& definition, Digest data_digest);

}  // namespace farpipe
