#include "config/ratio_notice.h"

#include <fmt/format.h>

namespace farpipe {

std::string DescribeRatioShortfall(const RunDefinition& definition) {
  const PipelineShape shape = definition.GetPipelineShape();
  const CompressionLayout layout = ResolveCompression(definition.compression, shape);
  for (int index = 0; index < std::ssize(layout.boundaries); ++index) {
    const BoundaryLayout& boundary = layout.boundaries[index];
    const BoundarySettings settings = GetBoundarySettings(definition.compression, index);
    const double audited_ratio = ComputeForwardRatio(shape, boundary, Auditing::kOn);
    if (settings.ratio == 1 || settings.FixesMessageSize() || audited_ratio >= settings.ratio) {
      continue;
    }
    const double ratio = ComputeForwardRatio(shape, boundary, Auditing::kOff);
    return fmt::format(
        "Validation adds {:.1f}% to this run's microbatches, so the forward ratio may fall "
        "from {:g} to {}{:.2f} where a second replica audits the validation. To meet the ratio, {}",
        100 * shape.validation_share, settings.ratio,
        ratio < settings.ratio ? fmt::format("{:.2f}, and to ", ratio) : "", audited_ratio,
        definition.compression.reserve_validation
            ? "lower training.validation_microbatches or validate less often."
            : "fork the run with compression.reserve_validation = true.");
  }
  return "";
}

}  // namespace farpipe
