#include "config/ratio_notice.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace farpipe {
namespace {

// Returns the validation microbatches per training microbatch in the steps after the run's origin.
// The layout's budget uses another share, which does not depend on the fork's step.
double ComputeActualValidationShare(const RunDefinition& definition) {
  const TrainingSettings& training = definition.training;
  const int64_t origin_step = definition.origin.fork.step;
  if (training.steps <= origin_step) return 0;
  const int64_t period = training.validate_every;
  const int64_t validation_count =
      1 + (period > 0 ? (training.steps - 1) / period - origin_step / period : 0);
  return static_cast<double>(validation_count * training.validation_microbatches) /
         static_cast<double>((training.steps - origin_step) * training.microbatches);
}

double ComputeExactRatio(const RunDefinition& definition, const BoundaryLayout& boundary,
                         Auditing auditing) {
  PipelineShape shape = definition.GetPipelineShape();
  shape.validation_share = ComputeActualValidationShare(definition);
  return std::min(ComputeForwardRatio(shape, boundary, auditing), boundary.backward.ratio);
}

}  // namespace

double ComputeReachedRatio(const RunDefinition& definition, const BoundaryLayout& boundary,
                           Auditing auditing) {
  return std::floor(100 * ComputeExactRatio(definition, boundary, auditing)) / 100;
}

std::string DescribeRatioShortfall(const RunDefinition& definition) {
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  std::string notice;
  double min_fraction = 1;
  for (int index = 0; index < std::ssize(layout.boundaries); ++index) {
    const BoundaryLayout& boundary = layout.boundaries[index];
    const BoundarySettings settings = GetBoundarySettings(definition.compression, index);
    if (settings.ratio == 1 || settings.FixesMessageSize()) continue;
    const double fraction = ComputeExactRatio(definition, boundary, Auditing::kOn) / settings.ratio;
    if (fraction >= min_fraction) continue;
    min_fraction = fraction;
    const double ratio = ComputeReachedRatio(definition, boundary, Auditing::kOff);
    notice = fmt::format(
        "Validation adds {:.1f}% to this run's microbatches, so the forward ratio may fall "
        "from {:g} to {}{:.2f} where a second replica audits the validation. To meet the ratio, {}",
        100 * ComputeActualValidationShare(definition), settings.ratio,
        ratio < settings.ratio ? fmt::format("{:.2f}, and to ", ratio) : "",
        ComputeReachedRatio(definition, boundary, Auditing::kOn),
        definition.compression.reserve_validation
            ? "lower training.validation_microbatches or validate less often."
            : "fork the run with compression.reserve_validation = true.");
  }
  return notice;
}

}  // namespace farpipe
