#include "config/run_definition.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "base/serialize.h"
#include "config/settings_table.h"
#include "kernels/int8_panel.h"

namespace farpipe {
namespace {

constexpr int kMaxQuerySize = 1 << 16;
constexpr size_t kMaxStageCount = 1024;
constexpr int64_t kMaxTokensPerMicrobatch = 1 << 20;

// The settings and the origin, in the order in which they are stored.
std::vector<Setting> ListStoredSettings(RunDefinition& definition) {
  constexpr double kMaxCount = 9e18;
  RunOrigin& origin = definition.origin;
  std::vector<Setting> settings = ListSettings(definition);
  settings.insert(settings.begin(), {"numerics_version", &origin.numerics_version});
  settings.insert(
      settings.end(),
      {{"initial_weights", &origin.initial_weights_digest, 0, 0, {}, "\"\""},
       {"initial_ranks", &origin.initial_ranks, 0, 1 << 15, {}, "[]"},
       {"adapts_initial_subspaces", &origin.adapts_initial_subspaces, 0, 0, {}, "false"},
       {"fork_step", &origin.fork.step, 0, kMaxCount, {}, "0"},
       {"fork_commit", &origin.fork.commit_digest, 0, 0, {}, "\"\""},
       {"fork_token_count", &origin.fork.token_count, 0, kMaxCount, {}, "0"},
       {"fork_data_position", &origin.fork.data_position, 0, kMaxCount, {}, "0"},
       {"fork_state_sizes", &origin.fork.state_sizes_bytes, 0, kMaxCount, {}, "[]"},
       {"fork_ranks", &origin.fork.ranks, 0, 1 << 15, {}, "[]"},
       {"fork_mixture_position", &origin.fork.mixture_position, 0, kMaxCount, {}, "0"},
       {"fork_moment_reset_step", &origin.fork.moment_reset_step, 0, kMaxCount, {}, "0"},
       {"fork_repacks_codec", &origin.fork.repacks_codec, 0, 0, {}, "false"},
       {"fork_lowers_scalar_bits", &origin.fork.lowers_scalar_bits, 0, 0, {}, "false"},
       {"fork_keeps_ranks_with_bits", &origin.fork.keeps_ranks_with_bits, 0, 0, {}, "false"},
       {"fork_sources", &origin.fork.source_positions, 0, 0, {}, "[]"}});
  return settings;
}

// A bf16 run stores no int8 version: it keeps its ID, and a fork to int8 gets the current version.
RunDefinition ClearUnusedInt8Version(RunDefinition definition) {
  if (definition.GetNumberFormat() != NumberFormat::kInt8) definition.training.int8_version = 1;
  return definition;
}

std::vector<std::string> ListMissingLines(const std::vector<std::string>& lines,
                                          const std::vector<std::string>& reference) {
  std::vector<std::string> missing;
  for (const std::string& line : lines) {
    if (!std::count(reference.begin(), reference.end(), line)) missing.push_back(line);
  }
  return missing;
}

void ValidateModel(const ModelSettings& model) {
  // transformers' Llama requires this even with head_dim; its Qwen models do not.
  const bool is_qwen = model.qk_norm || (model.qkv_bias && !model.attention_bias);
  if (model.hidden_size % model.num_attention_heads != 0 && !(is_qwen && model.head_dim > 0)) {
    throw Error("model.hidden_size ({}) must be divisible by model.num_attention_heads ({})",
                model.hidden_size, model.num_attention_heads);
  }
  if (model.head_dim % 2 != 0) {
    throw Error(
        "model.head_dim ({}) must be even, because rotary positions pair the elements of a head",
        model.head_dim);
  }
  if (model.GetHeadSize() % 2 != 0) {
    throw Error(
        "model.hidden_size ({}) / model.num_attention_heads ({}) must be even, because "
        "rotary positions pair the elements of a head",
        model.hidden_size, model.num_attention_heads);
  }
  if (model.num_attention_heads % model.GetKeyValueHeadCount() != 0) {
    throw Error(
        "model.num_attention_heads ({}) must be divisible by model.num_key_value_heads ({})",
        model.num_attention_heads, model.num_key_value_heads);
  }
  if (model.num_attention_heads * model.GetHeadSize() > kMaxQuerySize) {
    throw Error("model.num_attention_heads ({}) x model.head_dim ({}) must be at most {}",
                model.num_attention_heads, model.head_dim, kMaxQuerySize);
  }
  if (model.qk_norm && model.qkv_bias && !model.attention_bias) {
    throw Error(
        "no model of transformers has model.qk_norm with model.qkv_bias, so it could not be "
        "exported; set model.attention_bias instead");
  }
  if (const RopeScaling& scaling = model.rope_scaling;
      scaling.high_frequency_factor <= scaling.low_frequency_factor) {
    throw Error(
        "model.rope_scaling.high_freq_factor ({}) must exceed model.rope_scaling.low_freq_factor "
        "({})",
        scaling.high_frequency_factor, scaling.low_frequency_factor);
  }
}

void ValidateStages(const ModelSettings& model) {
  const std::vector<int>& layers = model.layers_per_stage;
  if (layers.empty() || layers.size() > kMaxStageCount) {
    throw Error("model.layers_per_stage must list 1 to {} stages, but lists {}", kMaxStageCount,
                layers.size());
  }
  for (size_t stage = 1; stage + 1 < layers.size(); ++stage) {
    if (layers[stage] == 0) {
      throw Error(
          "model.layers_per_stage[{}] is 0, but only the first and the last stage may "
          "have no layer",
          stage);
    }
  }
}

// Returns the number of batches that the run has read or skipped from its fork up to `step`.
int64_t CountPassedBatches(const RunDefinition& definition, Step step) {
  const std::vector<int>& range = definition.training.skip_batches;
  const int64_t fork_step = definition.origin.fork.step;
  const bool has_skipped = !range.empty() && range[0] > fork_step && Step(range[0]) <= step;
  return step.value() - fork_step + (has_skipped ? range[1] - range[0] + 1 : 0);
}

bool SupportsInt8(const ModelSettings& model) {
  return static_cast<size_t>(model.GetHeadSize()) <= kMaxInt8BlockSize;
}

// A subspace's bits are part of its model, so they do not depend on the length of the run. Its last
// validation has the ratio of training anyway.
double ComputeValidationShare(const RunDefinition& definition) {
  const TrainingSettings& training = definition.training;
  const double batch_ratio =
      static_cast<double>(training.validation_microbatches) / training.microbatches;
  if (!definition.compression.standard_model) {
    return training.validate_every > 0 ? batch_ratio / training.validate_every : 0;
  }
  const int64_t validation_count =
      training.validate_every > 0 ? (training.steps - 1) / training.validate_every + 1 : 1;
  return batch_ratio *
         (static_cast<double>(validation_count) / static_cast<double>(training.steps));
}

}  // namespace

int ModelSettings::GetLayerCount() const {
  return std::accumulate(layers_per_stage.begin(), layers_per_stage.end(), 0);
}

int64_t RunDefinition::CountTrainedTokens(Step step) const {
  return origin.fork.token_count + (step.value() - origin.fork.step) * GetTokensPerStep();
}

int64_t RunDefinition::GetDataPosition(Step step) const {
  return origin.fork.data_position + CountPassedBatches(*this, step) * GetTokensPerStep();
}

MixtureStart RunDefinition::GetMixtureStart() const {
  MixtureStart start{origin.fork.mixture_position};
  std::ranges::transform(origin.fork.source_positions, std::back_inserter(start.sources),
                         ParseSourcePosition);
  return start;
}

uint64_t RunDefinition::GetFirstSequenceIndex(Step step, Microbatch microbatch) const {
  const int64_t length = training.sequence_length;
  const int64_t microbatch_index =
      (CountPassedBatches(*this, step) - 1) * training.microbatches + microbatch.value();
  return (origin.fork.data_position + length - 1) / length +
         microbatch_index * training.microbatch_size;
}

bool RunDefinition::CanStartFrom(Step step) const {
  return step >= Step(origin.fork.step) &&
         (step > Step(0) || origin.initial_weights_digest.empty() || initial_weights != nullptr);
}

int RunDefinition::CountDelayedMicrobatches(Stage stage) const {
  if (!HasPartialDelay()) return training.update_delay * training.microbatches;
  const size_t boundary_count = std::max(GetStageCount() - 1, 1);
  const size_t later_count = GetStageCount() - 1 - stage.value();
  return std::min<int>(training.microbatches,
                       DivideRoundingUp(training.delayed_microbatches * later_count * later_count,
                                        boundary_count * boundary_count));
}

bool RunDefinition::IsValidationStep(Step step) const {
  if (training.validation_microbatches == 0 || step < Step(1)) return false;
  return step == Step(training.steps) ||
         (training.validate_every > 0 && step.value() % training.validate_every == 0);
}

PipelineShape RunDefinition::GetPipelineShape() const {
  return {.stage_count = GetStageCount(),
          .hidden_size = model.hidden_size,
          .vocab_size = model.vocab_size,
          .microbatch_count = training.microbatches,
          .microbatch_size = training.microbatch_size,
          .sequence_length = training.sequence_length,
          .update_delay = training.GetMaxDelay(),
          .validation_share = ComputeValidationShare(*this),
          .parent_ranks = origin.fork.ranks.empty() ? origin.initial_ranks : origin.fork.ranks,
          .lowers_scalar_bits = origin.fork.lowers_scalar_bits || !origin.initial_ranks.empty(),
          .keeps_ranks_with_bits = origin.fork.keeps_ranks_with_bits,
          .has_loss_mask = training.assistant_only_loss};
}

StageShape RunDefinition::GetStageShape(Stage stage) const {
  FARPIPE_CHECK(stage.value() >= 0 && stage.value() < GetStageCount());
  const auto layer_count = model.layers_per_stage.begin() + stage.value();
  const auto get_mask_token = [&](int token) {
    return training.mask_documents && token >= 0 ? std::optional<uint32_t>(token) : std::nullopt;
  };
  return {
      .vocab_size = static_cast<size_t>(model.vocab_size),
      .hidden_size = static_cast<size_t>(model.hidden_size),
      .intermediate_size = static_cast<size_t>(model.intermediate_size),
      .head_count = static_cast<size_t>(model.num_attention_heads),
      .key_value_head_count = static_cast<size_t>(model.GetKeyValueHeadCount()),
      .head_size = static_cast<size_t>(model.GetHeadSize()),
      .has_qk_norm = model.qk_norm,
      .has_qkv_bias = model.qkv_bias || model.attention_bias,
      .has_output_bias = model.attention_bias,
      .rope_theta = model.rope_theta,
      .rope_scaling = model.rope_scaling,
      .norm_epsilon = model.rms_norm_eps,
      .z_loss = training.z_loss,
      .document_end_token = get_mask_token(training.end_of_document_token),
      .document_start_token = get_mask_token(training.start_of_document_token),
      .sequence_length = static_cast<size_t>(training.sequence_length),
      .first_layer = std::accumulate(model.layers_per_stage.begin(), layer_count, size_t{0}),
      .layer_count = static_cast<size_t>(*layer_count),
      .has_embedding = stage.value() == 0,
      .has_head = stage.value() == GetStageCount() - 1,
      .number_format = GetNumberFormat(),
      .is_backward_sampled = training.backward == "sampled",
      .has_int7_products = GetNumberFormat() == NumberFormat::kInt8 && training.product_bits == 7};
}

void SetDefaultPrecision(RunDefinition& definition) {
  if (SupportsInt8(definition.model) && definition.optimizer.name == "muon") {
    definition.training.precision = "int8";
  }
}

void ValidateDefinition(const RunDefinition& definition) {
  ValidateModel(definition.model);
  ValidateStages(definition.model);
  const TrainingSettings& training = definition.training;
  if (training.mask_documents && training.end_of_document_token < 0 &&
      training.start_of_document_token < 0) {
    throw Error(
        "training.mask_documents needs training.end_of_document_token, the ID of the token that "
        "ends a document");
  }
  if (training.end_of_document_token >= definition.model.vocab_size) {
    throw Error("training.end_of_document_token ({}) must be below model.vocab_size ({})",
                training.end_of_document_token, definition.model.vocab_size);
  }
  if (training.start_of_document_token >= definition.model.vocab_size) {
    throw Error("training.start_of_document_token ({}) must be below model.vocab_size ({})",
                training.start_of_document_token, definition.model.vocab_size);
  }
  if (const int window = definition.model.sliding_window;
      window > 0 && training.sequence_length > window) {
    throw Error(
        "the model has sliding_window = {}, which is supported only if training.sequence_length "
        "({}) is at most that",
        window, training.sequence_length);
  }
  if (int64_t{training.microbatch_size} * training.sequence_length > kMaxTokensPerMicrobatch) {
    throw Error("training.microbatch_size ({}) x training.sequence_length ({}) must be at most {}",
                training.microbatch_size, training.sequence_length, kMaxTokensPerMicrobatch);
  }
  if (definition.GetNumberFormat() == NumberFormat::kInt8 && !SupportsInt8(definition.model)) {
    throw Error(
        "training.precision = \"int8\" supports attention heads of at most {} elements, got {}; "
        "set it to \"bf16\"",
        kMaxInt8BlockSize, definition.model.GetHeadSize());
  }
  if (definition.HasPartialDelay() && training.update_delay > 0) {
    throw Error(
        "training.update_delay = 1 delays all microbatches, so it excludes "
        "training.delayed_microbatches ({}); set one of them to 0",
        training.delayed_microbatches);
  }
  if (definition.optimizer.decay_steps > training.steps) {
    throw Error("optimizer.decay_steps ({}) must be at most training.steps ({})",
                definition.optimizer.decay_steps, training.steps);
  }
  const std::vector<int>& range = training.skip_batches;
  if (!range.empty() && (range.size() != 2 || range[0] > range[1])) {
    throw Error("training.skip_batches must be [first step, last step], but is [{}]",
                fmt::join(range, ", "));
  }
  ResolveCompression(definition.compression, definition.GetPipelineShape());
}

std::vector<std::string> ListDefinition(const RunDefinition& definition) {
  RunDefinition copy = ClearUnusedInt8Version(definition);
  std::vector<std::string> lines;
  for (const Setting& setting : ListStoredSettings(copy)) {
    if (FormatSettingValue(setting) != setting.legacy_value)
      lines.push_back(FormatSetting(setting));
  }
  return lines;
}

RunDefinition ParseDefinition(const std::vector<std::string>& lines) {
  constexpr std::string_view kSeparator = " = ";
  RunDefinition definition;
  std::map<std::string, std::string> values;
  for (const std::string& line : lines) {
    const size_t name_size = line.find(kSeparator);
    if (name_size == std::string::npos) throw Error("the run has a malformed setting: {}", line);
    values[line.substr(0, name_size)] = line.substr(name_size + kSeparator.size());
    CreateBoundarySettings(definition, line);
  }
  for (const Setting& setting : ListStoredSettings(definition)) {
    const auto entry = values.extract(setting.name);
    if (!entry && setting.legacy_value.empty()) {
      throw Error("the run's definition lacks {}", setting.name);
    }
    ParseSettingValue(setting, entry ? entry.mapped() : setting.legacy_value);
  }
  if (!values.empty()) {
    throw Error("the run has {} = {}, which needs a later release of farpipe",
                values.begin()->first, values.begin()->second);
  }
  if (definition.GetNumberFormat() != NumberFormat::kInt8)
    definition.training.int8_version = kInt8Version;
  ValidateDefinition(definition);
  return definition;
}

bool IsLegacyDefinition(const RunDefinition& definition) {
  RunDefinition copy = ClearUnusedInt8Version(definition);
  copy.origin.initial_weights_digest.clear();
  return std::ranges::all_of(ListStoredSettings(copy), [](const Setting& setting) {
    return setting.legacy_value.empty() || FormatSettingValue(setting) == setting.legacy_value;
  });
}

bool HasSettings(const std::vector<std::string>& lines, const std::vector<std::string>& settings) {
  RunDefinition definition = ParseDefinition(lines);
  std::vector<std::string> all_lines;
  for (const Setting& setting : ListStoredSettings(definition)) {
    all_lines.push_back(FormatSetting(setting));
  }
  return ListMissingLines(settings, all_lines).empty();
}

std::string DescribeRunMismatch(const std::vector<std::string>& other_definition,
                                const std::vector<std::string>& own_definition) {
  const std::vector<std::string> other_lines = ListMissingLines(other_definition, own_definition);
  const std::vector<std::string> own_lines = ListMissingLines(own_definition, other_definition);
  if (other_lines.empty() && own_lines.empty()) {
    return "the settings are equal, but the content of data.train or data.validation differs, or "
           "data.train_weights does";
  }
  return fmt::format("that run has ({}), this one has ({})", fmt::join(other_lines, "; "),
                     fmt::join(own_lines, "; "));
}

Digest ComputeDefinitionDigest(const RunDefinition& definition) {
  return ComputeDigest(Serialize(ListDefinition(definition)));
}

Digest ComputeRunId(const std::vector<std::string>& definition, Digest data_digest) {
  return ComputeRunId(ComputeDigest(Serialize(definition)), data_digest);
}

Digest ComputeRunId(Digest definition_digest, Digest data_digest) {
  return ComputeDigest(Serialize(std::pair(definition_digest, data_digest)));
}

}  // namespace farpipe
