#include "config/compression_defaults.h"

#include <algorithm>

namespace farpipe {
namespace {

bool DescribesSubspace(const BoundarySettings& boundary) {
  return boundary.rank != 0 || boundary.bits != 0 ||
         (!boundary.quantizer.empty() && boundary.quantizer != "transform");
}

bool DescribesSubspace(const CompressionSettings& compression) {
  return compression.anchor_rank != 0 || compression.anchor_learning_rate != 0 ||
         !compression.anchors || !compression.learn_projector ||
         compression.calibration_steps != 0 || DescribesSubspace(compression.defaults) ||
         std::ranges::any_of(compression.boundaries,
                             [](const auto& entry) { return DescribesSubspace(entry.second); });
}

bool CompressesAnyBoundary(const CompressionSettings& compression) {
  return compression.defaults.ratio > 1 ||
         std::ranges::any_of(compression.boundaries,
                             [](const auto& entry) { return entry.second.ratio > 1; });
}

// A table is no larger than a layer's attention matrices, unless it is small anyway.
int ComputeAnchorRank(const ModelSettings& model, bool is_full_width = false) {
  constexpr int64_t kSmallTableSize = 1 << 20;
  const int64_t hidden_size = model.hidden_size;
  const int64_t max_rank =
      std::max(4 * hidden_size * hidden_size, kSmallTableSize) / model.vocab_size;
  return static_cast<int>(std::min(is_full_width ? hidden_size : hidden_size / 2,
                                   max_rank >= 8 ? max_rank / 8 * 8 : max_rank));
}

// At these widths, half-width tables cost some seeds over 3% (journal/bug-l1-narrow-subspaces.md).
bool NeedsFullWidthAnchors(const RunDefinition& definition) {
  const int hidden_size = definition.model.hidden_size;
  return definition.compression.high_rank && definition.optimizer.name == "muon" &&
         hidden_size >= 64 && hidden_size < 128;
}

bool StartsSubspaceWithAdamW(const RunDefinition& definition) {
  return definition.optimizer.name == "adamw" && !definition.starting_point.is_trained &&
         !definition.compression.standard_model;
}

}  // namespace

bool SuitsSubspaceMethod(const RunDefinition& definition) {
  const StartingPoint& start = definition.starting_point;
  if (start.is_trained) return start.has_projectors;
  const int hidden_size = definition.model.hidden_size;
  const int given_rank = definition.compression.anchor_rank;
  const int anchor_rank = given_rank != 0 ? given_rank : ComputeAnchorRank(definition.model);
  // Narrower tables lost more than a standard model.
  constexpr int kMinNarrowRank = 128;
  // At these widths, AdamW loses less with a subspace than with a standard model.
  const bool suits_adamw = hidden_size >= 128 && hidden_size < 256;
  return (definition.optimizer.name == "muon" || suits_adamw) &&
         anchor_rank >= std::clamp(kMinNarrowRank, hidden_size / 4, hidden_size / 2);
}

void SetDefaultMethod(RunDefinition& definition) {
  CompressionSettings& compression = definition.compression;
  // An uncompressed run is a standard model too, so that a fork of it may turn compression on.
  // Trained projectors are part of the model, also without compression.
  compression.standard_model =
      definition.starting_point.ranks.empty() &&
      !(SuitsSubspaceMethod(definition) && CompressesAnyBoundary(compression)) &&
      !DescribesSubspace(compression);
}

void SetDefaultErrorDiffusion(RunDefinition& definition) {
  definition.compression.error_diffusion = definition.compression.standard_model;
}

void SetDefaultCompactAxes(RunDefinition& definition) {
  definition.compression.compact_axes = definition.compression.standard_model;
}

void SetDefaultHighRank(RunDefinition& definition) {
  CompressionSettings& compression = definition.compression;
  compression.high_rank = !compression.standard_model && definition.model.hidden_size < 256 &&
                          !DescribesSubspace(compression.defaults);
}

void SetDefaultProjectorRowInterval(RunDefinition& definition) {
  constexpr int64_t kMinSampleRowCount = 16384;
  constexpr int64_t kMaxInterval = 8;
  // In a wide model with large steps, half of that sample saves 1% (journal/folded-bases.md).
  if (definition.model.hidden_size >= 512 &&
      definition.GetTokensPerStep() >= kMaxInterval * kMinSampleRowCount) {
    definition.compression.projector_row_interval = 2 * kMaxInterval;
    return;
  }
  definition.compression.projector_row_interval = static_cast<int>(
      std::clamp<int64_t>(definition.GetTokensPerStep() / kMinSampleRowCount, 1, kMaxInterval));
}

// The projector's rows are also computed unfolded, and the costs of each microbatch's weight
// gradients grow with the hidden size. journal/folded-bases.md has the break-even points.
void SetDefaultFoldBases(RunDefinition& definition) {
  constexpr int kMinHiddenSize = 512;
  constexpr int kMinMicrobatchTokenCount = 1024;
  constexpr int kMinRowInterval = 4;
  CompressionSettings& compression = definition.compression;
  const int hidden_size = definition.model.hidden_size;
  compression.fold_bases =
      !compression.standard_model && hidden_size >= kMinHiddenSize &&
      compression.projector_row_interval >= kMinRowInterval &&
      definition.GetTokensPerMicrobatch() >= std::max(kMinMicrobatchTokenCount, hidden_size);
}

void SetDefaultCalibrationSteps(RunDefinition& definition) {
  constexpr int kCalibrationStepCount = 20;
  const StartingPoint& start = definition.starting_point;
  if (start.is_trained && !start.has_projectors && !definition.compression.standard_model) {
    definition.compression.calibration_steps = kCalibrationStepCount;
  }
}

void SetDefaultAnchorRank(RunDefinition& definition) {
  int rank = definition.starting_point.anchor_rank;
  if (rank == 0) rank = ComputeAnchorRank(definition.model, NeedsFullWidthAnchors(definition));
  // 0 stands for half of the hidden size.
  if (rank != definition.model.hidden_size / 2 && !definition.compression.standard_model) {
    definition.compression.anchor_rank = rank;
  }
}

void SetDefaultAnchorRateScale(RunDefinition& definition) {
  if (StartsSubspaceWithAdamW(definition)) definition.compression.anchor_rate_scale = 5;
}

void SetDefaultAxisAlignment(RunDefinition& definition) {
  definition.compression.axis_aligned =
      StartsSubspaceWithAdamW(definition) || definition.starting_point.has_axis_aligned_anchors;
}

}  // namespace farpipe
