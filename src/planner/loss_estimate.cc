#include "planner/loss_estimate.h"

#include <algorithm>
#include <array>
#include <span>

#include "config/compression_defaults.h"

namespace farpipe {
namespace {

// A run's gap, divided among its compressed boundaries. It stands for all lower ratios too.
struct BoundaryGap {
  double ratio;
  double percent;
};

// From the runs at the width of `fenmark` in docs/compression.md.
constexpr std::array kSubspaceGaps = {BoundaryGap{8, 0.5 / 7}, BoundaryGap{32, 2.1 / 2},
                                      BoundaryGap{64, 3.4 / 2}};
constexpr std::array kStandardGaps = {BoundaryGap{8, 4.3 / 7}};

// A layout's ratio is at or slightly above the configured one.
constexpr double kRatioTolerance = 1.05;

std::optional<double> FindBoundaryGap(const BoundaryLayout& boundary) {
  if (!boundary.IsCompressed()) return 0;
  if (boundary.forward.quantizer != "transform" || boundary.backward.quantizer != "transform") {
    return std::nullopt;
  }
  using Gaps = std::span<const BoundaryGap>;
  for (const BoundaryGap& gap : boundary.is_standard ? Gaps(kStandardGaps) : Gaps(kSubspaceGaps)) {
    if (std::min(boundary.forward.ratio, boundary.backward.ratio) <= gap.ratio * kRatioTolerance) {
      return gap.percent;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<double> EstimateLossGapPercent(const RunDefinition& definition) {
  double percent = 0;
  for (const BoundaryLayout& boundary :
       ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries) {
    const std::optional<double> gap = FindBoundaryGap(boundary);
    if (!gap || (boundary.IsSubspace() && !SuitsSubspaceMethod(definition))) return std::nullopt;
    percent += *gap;
  }
  return percent;
}

}  // namespace farpipe
