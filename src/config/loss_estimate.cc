// The constants are fitted to the table in docs/benchmarks.md (journal/codec-loss-estimate.md).

#include "config/loss_estimate.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <climits>
#include <cmath>

#include "config/compression_defaults.h"
#include "config/method_description.h"
#include "config/settings_table.h"

namespace farpipe {
namespace {

constexpr double kLimitPercent = 3;
constexpr double kSampledBackwardPercent = 0.3;
constexpr double kPartialDelayPercent = 0.3;
constexpr double kMeasuredDelayedShare = 0.5;  // Of a step's microbatches, in the first stage.
constexpr double kMaxDelayedLearningRate = 0.04;
constexpr double kMeasuredBoundaryCount = 7;
constexpr int kMinMeasuredWidth = 64;
constexpr int kMaxFittedWidth = 576;
constexpr int kMaxMeasuredWidth = 1024;
// One short run of each method at that width, with sampling (journal/loss-study-plan-0.4.md).
constexpr double kWideStandardPercent = 0.2;
constexpr double kWideSubspacePercent = 2.3;
// A layout's ratio is at or slightly above the configured one.
constexpr double kRatioTolerance = 1.05;

// Rounding noise adds up over boundaries. All subspaces start equal, so each further narrow one
// costs less than the last: those parts add as squares.
struct BoundaryGap {
  double noise_percent = 0;
  double rank_percent = 0;
};

// Stands for all lower ratios too.
struct SubspaceGap {
  double ratio;
  double rank_percent;
};

constexpr double kSubspaceNoisePercent = 1.3 / kMeasuredBoundaryCount;
constexpr std::array kSubspaceGaps = {SubspaceGap{8, 0}, SubspaceGap{32, 1}, SubspaceGap{64, 2}};

// A resumed run or a fork has only the digest, and a new run gets that after its defaults.
bool HasTrainedWeights(const RunDefinition& definition) {
  return definition.starting_point.is_trained || !definition.origin.initial_weights_digest.empty();
}

// Compression delays the steep phase, which AdamW has only just left in so short a run.
bool IsShortAdamWRun(const RunDefinition& definition) {
  return definition.optimizer.name == "adamw" && definition.training.steps < 800 &&
         !HasTrainedWeights(definition);
}

// Returns a standard model's gap with the bits per value that `fenmark` has at 8x.
double GetStandardGapPercent(const RunDefinition& definition) {
  if (HasTrainedWeights(definition)) return 1.35;  // journal/trained-weights.md
  if (IsShortAdamWRun(definition)) return 5.1;
  return definition.model.hidden_size >= 256 ? 1.9 : 2.6;
}

// Each bit per value divides the noise by 4. A small step's versions hold fewer principal axes.
// Below the measured ranges the loss grows much faster.
std::optional<BoundaryGap> FindStandardGap(const RunDefinition& definition,
                                           const BoundaryLayout& boundary) {
  constexpr double kFenmarkBits = 1.85;
  constexpr double kMinMeasuredBits = 0.65;
  const double bits = boundary.forward.bits * boundary.rank / definition.model.hidden_size;
  constexpr int64_t kMinMeasuredTokensPerAxis = 14;
  if (bits < kMinMeasuredBits ||
      definition.GetTokensPerStep() < kMinMeasuredTokensPerAxis * definition.model.hidden_size) {
    return std::nullopt;
  }
  return BoundaryGap{GetStandardGapPercent(definition) / kMeasuredBoundaryCount *
                     std::pow(4, kFenmarkBits - bits)};
}

std::optional<BoundaryGap> FindBoundaryGap(const RunDefinition& definition,
                                           const BoundaryLayout& boundary) {
  if (!boundary.IsCompressed()) return BoundaryGap();
  if (boundary.forward.quantizer != "transform" || boundary.backward.quantizer != "transform") {
    return std::nullopt;
  }
  const double ratio = std::min(boundary.forward.ratio, boundary.backward.ratio) / kRatioTolerance;
  if (boundary.is_standard)
    return ratio <= 8 ? FindStandardGap(definition, boundary) : std::nullopt;
  if (!SuitsSubspaceMethod(definition) || IsShortAdamWRun(definition)) return std::nullopt;
  for (const SubspaceGap& gap : kSubspaceGaps) {
    if (ratio <= gap.ratio) return BoundaryGap{kSubspaceNoisePercent, gap.rank_percent};
  }
  return std::nullopt;
}

// The measured runs have set only the ratios and the method. Those of earlier releases lack the
// last three settings below.
bool HasDefaultCodec(const RunDefinition& definition, const CompressionLayout& layout) try {
  const CompressionSettings& given = definition.compression;
  RunDefinition reference = definition;
  CompressionSettings& defaults = reference.compression;
  defaults = {.defaults = {.ratio = given.defaults.ratio},
              .standard_model = given.standard_model,
              .reserve_validation = given.reserve_validation,
              .unit_slope = given.unit_slope,
              .fill_zero_rows = given.fill_zero_rows};
  for (const auto& [index, boundary] : given.boundaries)
    defaults.boundaries[index].ratio = boundary.ratio;
  for (const Setting& setting : ListSettings(reference)) {
    if (setting.set_default != nullptr && setting.set_default != SetDefaultMethod &&
        setting.name.starts_with("compression.")) {
      setting.set_default(reference);
    }
  }
  // Earlier releases let the projector learn from more rows.
  defaults.projector_row_interval =
      std::min(defaults.projector_row_interval, given.projector_row_interval);
  const CompressionLayout expected = ResolveCompression(defaults, definition.GetPipelineShape());
  return layout.boundaries == expected.boundaries && layout.anchor_ranks == expected.anchor_ranks &&
         given.anchor_learning_rate == defaults.anchor_learning_rate &&
         given.anchor_rate_scale == defaults.anchor_rate_scale &&
         given.projector_step == defaults.projector_step;
} catch (const Error&) {
  return false;  // The defaults cannot meet the ratio.
}

// No measured run moves, resizes, adds or discards a projector of its initial weights.
bool ChangesTrainedSubspaces(const RunDefinition& definition, const CompressionLayout& layout) {
  const StartingPoint& start = definition.starting_point;
  if (!start.has_projectors) return false;
  if (start.ranks.empty() || start.ranks.size() > layout.boundaries.size()) return true;
  int next_layer = 0;
  for (size_t index = 0; index < layout.boundaries.size(); ++index) {
    next_layer += definition.model.layers_per_stage[index];
    const BoundaryLayout& boundary = layout.boundaries[index];
    const int trained_rank = index < start.ranks.size() ? start.ranks[index] : 0;
    if ((boundary.IsSubspace() ? boundary.rank : 0) != trained_rank) return true;
    if (trained_rank > 0 && index < start.next_layers.size() &&
        start.next_layers[index] != next_layer) {
      return true;
    }
  }
  return false;
}

// The part of the gap that compression causes, for a model of at most `max_width`.
std::optional<double> EstimateCompressionGapPercent(const RunDefinition& definition,
                                                    int max_width) {
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  if (ChangesTrainedSubspaces(definition, layout)) return std::nullopt;
  if (std::ranges::none_of(layout.boundaries, &BoundaryLayout::IsCompressed)) return 0;
  const int width = definition.model.hidden_size;
  if (width < kMinMeasuredWidth || width > max_width || !HasDefaultCodec(definition, layout)) {
    return std::nullopt;
  }
  BoundaryGap total;
  for (const BoundaryLayout& boundary : layout.boundaries) {
    const std::optional<BoundaryGap> gap = FindBoundaryGap(definition, boundary);
    if (!gap) return std::nullopt;
    total.noise_percent += gap->noise_percent;
    total.rank_percent = std::hypot(total.rank_percent, gap->rank_percent);
  }
  return total.noise_percent + total.rank_percent;
}

// Above the fitted widths, the estimate is at least the measured gap per compressed boundary.
double ComputeMinGapPercent(const RunDefinition& definition) {
  if (definition.model.hidden_size <= kMaxFittedWidth) return 0;
  double percent = 0;
  for (const BoundaryLayout& boundary :
       ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries) {
    if (!boundary.IsCompressed()) continue;
    percent += boundary.is_standard ? kWideStandardPercent : kWideSubspacePercent;
  }
  return percent / kMeasuredBoundaryCount;
}

// Whether the run is as large as those that measured sampling.
bool IsLargeRun(const RunDefinition& definition) {
  constexpr int kMinSampledWidth = 256;
  constexpr int64_t kMinSampledTokensPerStep = 8192;
  return definition.model.hidden_size >= kMinSampledWidth &&
         definition.GetTokensPerStep() >= kMinSampledTokensPerStep;
}

std::bitset<3> ListFailedDelayConditions(const RunDefinition& definition) {
  const TrainingSettings& training = definition.training;
  return std::bitset<3>()
      .set(0, definition.optimizer.name != "muon")
      .set(1, definition.optimizer.learning_rate > kMaxDelayedLearningRate)
      .set(2, training.delayed_microbatches > kMeasuredDelayedShare * training.microbatches);
}

// The correction of Muon's Nesterov term depends on the momentum, and was tuned for the default.
bool IsPartialDelayMeasured(const RunDefinition& definition) {
  return ListFailedDelayConditions(definition).none() && !HasTrainedWeights(definition) &&
         definition.optimizer.momentum == OptimizerSettings().momentum;
}

}  // namespace

bool IsSampledBackwardMeasured(const RunDefinition& definition) {
  return definition.optimizer.name == "muon" && definition.GetNumberFormat() == NumberFormat::kInt8;
}

// Sampling saves a fifth of the CPU time. It is off where its loss is unmeasured, and where even a
// small cost could exceed the 3% limit; turn it on there if time matters more than that limit
// (journal/sampled-backward-default.md). The gap of compression shows no trend with the width, so
// wider models count as the widest measured one.
void SetDefaultBackward(RunDefinition& definition) {
  constexpr double kMaxCompressionGapPercent = 2;
  definition.training.backward = "exact";
  if (!IsSampledBackwardMeasured(definition) || !IsLargeRun(definition)) return;
  const std::optional<double> percent = EstimateCompressionGapPercent(definition, INT_MAX);
  if (percent && *percent <= kMaxCompressionGapPercent) definition.training.backward = "sampled";
}

// 7 bits save up to a tenth of the CPU time on AMD CPUs, and add far less variance than sampling.
// They are off where their loss is unmeasured: with the exact backward pass, in small runs, and
// with trained weights, whose outliers they may not tolerate (journal/seven-bit-products.md).
void SetDefaultProductBits(RunDefinition& definition) {
  const bool is_measured = definition.training.backward == "sampled" &&
                           IsSampledBackwardMeasured(definition) && IsLargeRun(definition) &&
                           !definition.starting_point.is_trained;
  definition.training.product_bits = is_measured ? 7 : 8;
}

bool FailsFurtherDelayCondition(const RunDefinition& base, const RunDefinition& fork) {
  return (ListFailedDelayConditions(fork) & ~ListFailedDelayConditions(base)).any();
}

// Overlapping steps shorten those of `fenmark` by about 8%. They are off where the loss is
// unmeasured or has no margin, where the doubled state is large, and where filling and draining are
// a small part of a step; turn them on there if workers wait between steps
// (journal/delayed-microbatches.md).
void SetDefaultDelayedMicrobatches(RunDefinition& definition) {
  constexpr int kMinStageCount = 8;
  constexpr int kMinMicrobatchCount = 16;
  constexpr int kMaxMicrobatchesPerStage = 16;
  constexpr double kMaxGapPercent = 2.2;
  TrainingSettings& training = definition.training;
  const int stage_count = definition.GetStageCount();
  if (training.backward != "sampled" || !IsSubspaceModel(definition) ||
      definition.model.hidden_size > kMaxFittedWidth || stage_count < kMinStageCount ||
      training.microbatches < kMinMicrobatchCount ||
      training.microbatches > kMaxMicrobatchesPerStage * stage_count) {
    return;
  }
  training.delayed_microbatches = static_cast<int>(kMeasuredDelayedShare * training.microbatches);
  const std::optional<double> percent = EstimateLossGapPercent(definition);
  if (!percent || *percent > kMaxGapPercent) training.delayed_microbatches = 0;
}

std::optional<double> EstimateLossGapPercent(const RunDefinition& definition) {
  const std::optional<double> percent =
      EstimateCompressionGapPercent(definition, kMaxMeasuredWidth);
  const bool is_sampled = definition.training.backward != "exact";
  if (!percent || (is_sampled && !IsSampledBackwardMeasured(definition))) return std::nullopt;
  if (definition.HasPartialDelay() && !IsPartialDelayMeasured(definition)) return std::nullopt;
  return std::max(*percent + (is_sampled ? kSampledBackwardPercent : 0),
                  ComputeMinGapPercent(definition)) +
         (definition.HasPartialDelay() ? kPartialDelayPercent : 0);
}

std::string DescribeLossRisk(const RunDefinition& definition) {
  if (ChangesTrainedSubspaces(
          definition, ResolveCompression(definition.compression, definition.GetPipelineShape()))) {
    return fmt::format(
        "Notice: this run moves, adds or discards a projector of data.initial_weights, which may "
        "raise the validation loss by much more than {:g}%. To avoid that, keep the "
        "model.layers_per_stage and the compressed boundaries of the exported run.",
        kLimitPercent);
  }
  if (definition.training.backward == "sampled" && !IsSampledBackwardMeasured(definition)) {
    return fmt::format(
        "Notice: the runs in docs/benchmarks.md cover training.backward = \"sampled\" only with "
        "Muon in int8. The validation loss may end more than {:g}% above that of exact, "
        "uncompressed training.",
        kLimitPercent);
  }
  if (definition.HasPartialDelay() && !IsPartialDelayMeasured(definition)) {
    return fmt::format(
        "Notice: the runs in docs/benchmarks.md cover training.delayed_microbatches only with "
        "Muon from random weights, optimizer.momentum = {:g}, optimizer.learning_rate up to {:g} "
        "and at most half of training.microbatches. The validation loss may end more than {:g}% "
        "above that of synchronous, uncompressed training.",
        OptimizerSettings().momentum, kMaxDelayedLearningRate, kLimitPercent);
  }
  const std::optional<double> percent = EstimateLossGapPercent(definition);
  if (!percent) {
    return fmt::format(
        "Notice: the runs in docs/benchmarks.md do not cover these compression settings. The "
        "validation loss may end more than {:g}% above that of uncompressed training. A lower "
        "compression.ratio or more tokens per step reduce that gap.",
        kLimitPercent);
  }
  if (*percent <= kLimitPercent) return "";
  return fmt::format(
      "Notice: the validation loss is estimated to end {:.1f}% above that of uncompressed "
      "training, which exceeds {:g}%. To lower it, compress fewer boundaries, lower "
      "compression.ratio, or see the remedies in docs/compression.md.",
      *percent, kLimitPercent);
}

}  // namespace farpipe
