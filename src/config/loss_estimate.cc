// The constants are fitted to the table in docs/benchmarks.md (journal/codec-loss-estimate.md).

#include "config/loss_estimate.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "config/compression_defaults.h"
#include "config/settings_table.h"

namespace farpipe {
namespace {

constexpr double kLimitPercent = 3;
constexpr double kMeasuredBoundaryCount = 7;
constexpr int kMinMeasuredWidth = 64;
constexpr int kMaxMeasuredWidth = 576;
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

// Compression delays the steep phase, which AdamW has only just left in so short a run.
bool IsShortAdamWRun(const RunDefinition& definition) {
  return definition.optimizer.name == "adamw" && definition.training.steps < 800 &&
         !definition.starting_point.is_trained;
}

// Returns a standard model's gap with the bits per value that `fenmark` has at 8x.
double GetStandardGapPercent(const RunDefinition& definition) {
  if (definition.starting_point.is_trained) return 1.35;  // journal/trained-weights.md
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

}  // namespace

std::optional<double> EstimateLossGapPercent(const RunDefinition& definition) {
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  if (ChangesTrainedSubspaces(definition, layout)) return std::nullopt;
  if (std::ranges::none_of(layout.boundaries, &BoundaryLayout::IsCompressed)) return 0;
  const int width = definition.model.hidden_size;
  if (width < kMinMeasuredWidth || width > kMaxMeasuredWidth ||
      !HasDefaultCodec(definition, layout)) {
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

std::string DescribeLossRisk(const RunDefinition& definition) {
  if (ChangesTrainedSubspaces(
          definition, ResolveCompression(definition.compression, definition.GetPipelineShape()))) {
    return fmt::format(
        "Notice: this run moves, adds or discards a projector of data.initial_weights, which may "
        "raise the validation loss by much more than {:g}%. To avoid that, keep the "
        "model.layers_per_stage and the compressed boundaries of the exported run.",
        kLimitPercent);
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
