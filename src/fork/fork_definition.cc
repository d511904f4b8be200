#include "fork/fork_definition.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "config/gradient_noise.h"
#include "config/loss_estimate.h"
#include "config/method_description.h"
#include "config/optimizer_defaults.h"
#include "fork/rank_check.h"
#include "stage/initial_weights.h"
#include "stage/stage_state.h"

namespace farpipe {
namespace {

void CheckModelIsUnchanged(const RunDefinition& parent, const RunDefinition& fork) {
  const auto list_model_lines = [](const RunDefinition& definition) {
    std::vector<std::string> lines = ListDefinition(definition);
    std::erase_if(lines, [](const std::string& line) {
      // The last three change no tensor.
      return !line.starts_with("model.") || line.starts_with("model.rope_") ||
             line.starts_with("model.max_position_embeddings") ||
             line.starts_with("model.rms_norm_eps");
    });
    return lines;
  };
  if (list_model_lines(parent) == list_model_lines(fork)) return;
  RunDefinition moved = parent;
  moved.model.layers_per_stage = fork.model.layers_per_stage;
  if (list_model_lines(moved) == list_model_lines(fork) && !IsSubspaceModel(parent) &&
      fork.GetStageCount() == parent.GetStageCount() &&
      fork.model.GetLayerCount() == parent.model.GetLayerCount()) {
    throw Error(
        "a fork that changes model.layers_per_stage needs --output, because it rewrites the "
        "checkpoints of all stages");
  }
  throw Error(
      "a fork cannot change the model: {}. To change it, export the run and start another with "
      "data.initial_weights",
      DescribeRunMismatch(list_model_lines(parent), list_model_lines(fork)));
}

void CheckAnchorsAreUnchanged(const StageContext& parent, const StageContext& fork) {
  const auto describe_anchors = [](const StageContext& context) {
    return std::tuple(context.HasInputAnchors(), context.HasOutputAnchors(),
                      context.anchors ? context.parameters.back().column_count : 0,
                      context.anchors && context.definition->compression.axis_aligned);
  };
  if (describe_anchors(parent) == describe_anchors(fork)) return;
  throw Error(
      "a fork cannot add, remove or resize the anchor tables of stage {}, which are part of the "
      "model; keep compression.anchors, compression.anchor_rank, "
      "compression.axis_aligned and compression.standard_model",
      fork.stage);
}

void CheckSteps(const Config& config, const RunDefinition& parent, Step fork_step) {
  const TrainingSettings& training = config.definition.training;
  if (Step(training.steps) < fork_step) {
    throw Error("training.steps ({}) must be at least the step of the fork ({})", training.steps,
                fork_step);
  }
  if (config.given_settings.contains("training.skip_batches") && !training.skip_batches.empty() &&
      training.skip_batches != parent.training.skip_batches &&
      Step(training.skip_batches.front()) <= fork_step) {
    throw Error("training.skip_batches ([{}]) must start after the step of the fork ({})",
                fmt::join(training.skip_batches, ", "), fork_step);
  }
}

// The optimizers' rates differ about tenfold. No default can be derived for trained weights, whose
// RMS is not stored. A configuration file's rate counts only if it was edited.
void CheckRateFollowsOptimizer(const ForkChanges& changes, const OptimizerSettings& current) {
  const Config& config = changes.config;
  const OptimizerSettings& optimizer = config.definition.optimizer;
  if (optimizer.name == current.name || optimizer.learning_rate != current.learning_rate ||
      changes.overridden_settings.contains("optimizer.learning_rate")) {
    return;
  }
  std::string advice;
  if (config.definition.origin.initial_weights_digest.empty()) {
    RunDefinition new_run{.model = config.definition.model};
    new_run.optimizer.name = optimizer.name;
    SetDefaultLearningRate(new_run);
    advice =
        fmt::format(". Its default for {} is {}", optimizer.name, new_run.optimizer.learning_rate);
  }
  throw Error(
      "a fork that changes optimizer.name to \"{}\" needs --set optimizer.learning_rate too, "
      "because {} is the rate of \"{}\"{}",
      optimizer.name, current.learning_rate, current.name, advice);
}

void SetMixtureStart(const RunDefinition& parent, const RunRecord& parent_record,
                     const DataIdentity& data, ForkPoint& fork) {
  MixtureStart start = parent.GetMixtureStart();
  if (!HasData(parent_record, data.digest)) {
    if (data.mixture.empty()) {
      throw Error("step {} precedes a change of the data; give data.train again", fork.step);
    }
    start = ContinueMixture(parent_record.mixture, start, parent.training.sequence_length,
                            fork.data_position, data.mixture, data.growths);
  }
  fork.mixture_position = start.data_position;
  std::ranges::transform(start.sources, std::back_inserter(fork.source_positions),
                         FormatSourcePosition);
}

// A fork whose results equal those of release 0.3.0 also keeps the ID that it had there.
void SetCodecConversion(const RunDefinition& parent, RunDefinition& definition) {
  ForkPoint& fork = definition.origin.fork;
  fork.repacks_codec = definition.training.GetMaxDelay() > 0 &&
                       definition.GetNumberFormat() != parent.GetNumberFormat();
  for (bool* flag : {&fork.lowers_scalar_bits, &fork.keeps_ranks_with_bits}) {
    const std::vector<int> legacy_ranks = ListSubspaceRanks(definition);
    *flag = true;
    if (ListSubspaceRanks(definition) == legacy_ranks) *flag = false;
  }
}

}  // namespace

RunRecord CreateFork(const RunHistory& history, const RunCommit& commit, ForkChanges changes) {
  Config& config = changes.config;
  const Digest data_digest = changes.data.digest;
  const Step step = commit.record.step;
  const int parent_index = FindComputingRun(history, commit.run_index, step);
  const auto parent =
      std::make_shared<const RunDefinition>(ParseDefinition(history.at(parent_index).definition));

  const RunRecord& base = history.at(changes.base_index);
  const RunDefinition base_definition = ParseDefinition(base.definition);
  RunDefinition inherited = base_definition;
  if (inherited.training.validation_microbatches == 0 && !config.data.validation.empty() &&
      HasOtherValidationData(base, changes.data)) {
    inherited.training.validation_microbatches = TrainingSettings().validation_microbatches;
  }
  // Without data paths, ResolveDefinition takes the count from `inherited` even if it is given.
  if (config.given_settings.contains("training.validation_microbatches")) {
    inherited.training.validation_microbatches = config.definition.training.validation_microbatches;
  }
  inherited.origin = {.initial_weights_digest = parent->origin.initial_weights_digest,
                      .fork = {.step = step.value(),
                               .commit_digest = ComputeCommitDigest(commit.record).ToHex(),
                               .token_count = parent->CountTrainedTokens(step),
                               .data_position = parent->GetDataPosition(step)}};
  SetMixtureStart(*parent, history[parent_index], changes.data, inherited.origin.fork);
  // A base without commits has these positions already, and knows which sources have grown.
  if (const ForkPoint base_point = base_definition.origin.fork;
      base_point.commit_digest == inherited.origin.fork.commit_digest &&
      HasData(base, data_digest)) {
    inherited.origin.fork.mixture_position = base_point.mixture_position;
    inherited.origin.fork.source_positions = base_point.source_positions;
  }
  std::vector<StageContext> parent_stages;
  for (Stage stage; stage < Stage(parent->GetStageCount()); ++stage) {
    parent_stages.emplace_back(parent, Digest(), stage);
    inherited.origin.fork.state_sizes_bytes.push_back(
        static_cast<double>(GetMaxStateSizeBytes(parent_stages.back())));
  }
  inherited.origin.fork.ranks = ListSubspaceRanks(*parent);
  ResolveDefinition(config, &inherited);
  if (FailsFurtherDelayCondition(base_definition, config.definition)) {
    inherited.training.delayed_microbatches = 0;
    ResolveDefinition(config, &inherited);
  }
  if (config.definition.optimizer.name == "adamw") {
    inherited.origin.fork.moment_reset_step =
        parent->optimizer.name == "adamw" ? parent->origin.fork.moment_reset_step : step.value();
    // int8 is the default of Muon only.
    if (inherited.optimizer.name != "adamw") inherited.training.precision = "bf16";
    ResolveDefinition(config, &inherited);
  }
  // Sampling and 7 bits are the defaults of Muon in int8 only.
  if (IsSampledBackwardMeasured(base_definition) && !IsSampledBackwardMeasured(config.definition)) {
    inherited.training.backward = "exact";
    inherited.training.product_bits = 8;
    ResolveDefinition(config, &inherited);
  }
  // Subspaces cannot be added to a trained model, but a standard model's boundaries can compress.
  const auto has_subspace = [](const RunDefinition& definition) {
    return std::ranges::any_of(ListSubspaceRanks(definition), [](int rank) { return rank > 0; });
  };
  if (!has_subspace(*parent) && has_subspace(config.definition)) {
    inherited.compression.standard_model = true;
    ResolveDefinition(config, &inherited);
  }
  SetCodecConversion(*parent, config.definition);

  CheckModelIsUnchanged(*parent, config.definition);
  CheckSteps(config, *parent, step);
  CheckGradientNoise(config.definition, parent.get());
  CheckRateFollowsOptimizer(changes, inherited.optimizer);
  const auto definition = std::make_shared<const RunDefinition>(config.definition);
  for (const StageContext& stage : parent_stages) {
    CheckAnchorsAreUnchanged(stage, StageContext(definition, Digest(), stage.stage));
  }
  CheckRanksAreKept(config, *parent);
  const std::vector<std::string> lines = ListDefinition(*definition);
  return {.run_id = ComputeRunId(lines, data_digest),
          .definition = lines,
          .data_digest = data_digest,
          .parent_index = parent_index,
          .fork_step = step,
          .data_overrides = changes.data_overrides,
          .mixture = changes.data.mixture};
}

}  // namespace farpipe
