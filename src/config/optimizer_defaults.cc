#include "config/optimizer_defaults.h"

#include <fmt/format.h>

#include <cmath>
#include <string>

namespace farpipe {
namespace {

// AdamW's learning rate, as a share of the weights' RMS.
constexpr double kRelativeLearningRate = 3e-4;
// AdamW's learning rate from scratch, times sqrt(hidden_size) (journal/codec-adamw.md).
constexpr double kUnitWidthLearningRate = 0.045;
// The typical RMS of AdamW's update at a rate of 1. That of Muon's is 1 / sqrt(hidden_size).
constexpr double kAdamWUpdateRms = 0.2;

double RoundToTwoDigits(double value) { return std::stod(fmt::format("{:.1e}", value)); }

// Returns the ratio of Muon's and AdamW's learning rates for updates of equal size.
double ComputeMuonRateRatio(const RunDefinition& definition) {
  return kAdamWUpdateRms * std::sqrt(definition.model.hidden_size);
}

void SetRateScale(const RunDefinition& definition, double& scale) {
  if (definition.starting_point.is_trained) {
    scale = RoundToTwoDigits(1 / ComputeMuonRateRatio(definition));
  }
}

}  // namespace

void SetDefaultLearningRate(RunDefinition& definition) {
  if (!definition.starting_point.is_trained) {
    if (definition.optimizer.name == "muon") return;
    definition.optimizer.learning_rate =
        RoundToTwoDigits(kUnitWidthLearningRate / std::sqrt(definition.model.hidden_size));
    return;
  }
  const double ratio = definition.optimizer.name == "muon" ? ComputeMuonRateRatio(definition) : 1;
  definition.optimizer.learning_rate =
      RoundToTwoDigits(kRelativeLearningRate * definition.starting_point.weight_rms * ratio);
}

void SetDefaultEmbeddingRateScale(RunDefinition& definition) {
  SetRateScale(definition, definition.optimizer.embedding_rate_scale);
}

void SetDefaultHeadRateScale(RunDefinition& definition) {
  SetRateScale(definition, definition.optimizer.head_rate_scale);
}

void SetDefaultGainRateScale(RunDefinition& definition) {
  SetRateScale(definition, definition.optimizer.gain_rate_scale);
}

}  // namespace farpipe
