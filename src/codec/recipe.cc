#include "codec/recipe.h"

#include <algorithm>
#include <cmath>

#include "codec/compact_axes.h"

namespace farpipe {

std::string ChooseQuantizer(const BoundarySettings& settings) {
  return settings.bits == 16 ? "bf16" : settings.bits > 6 ? "scalar" : "transform";
}

Recipe ChooseRecipe(const BoundarySettings& settings, int hidden_size, bool is_high_rank) {
  if (settings.rank != 0) return {.rank = settings.rank};
  double bits = settings.bits;
  double tolerance = 1;
  if (bits == 0 && settings.quantizer == "bf16") bits = 16;
  if (bits == 0 && settings.quantizer == "scalar") bits = settings.ratio <= 8 ? 6 : 4;
  if (bits == 0) {
    // Rank and bits share each doubling of the ratio: 5.3 bits at 8x and 2.7 bits at 32x. These
    // quantizers take fractional bits, so overheads come out of the bits first.
    bits = std::min(15 / std::sqrt(settings.ratio), 5.5);
    if (is_high_rank && settings.ratio <= 8 && settings.quantizer == "transform") bits = 4;
    tolerance = 0.75;
  }
  const auto rank = static_cast<int>(hidden_size * 16 / (settings.ratio * bits));
  return {rank >= hidden_size ? hidden_size : std::max(GetNextLowerRank(rank + 1), 1),
          bits * tolerance};
}

Recipe ChooseStandardRecipe(const BoundarySettings& settings, int hidden_size) {
  if (settings.rank != 0 || settings.bits != 0) return ChooseRecipe(settings, hidden_size);
  return {.rank = hidden_size};
}

int ChooseMeanCount(const BoundarySettings& settings, const PipelineShape& shape) {
  constexpr double kBudgetFraction = 0.04;
  constexpr int kMinMeanCount = 16;
  constexpr int kMaxMeanCount = 2048;  // Every microbatch adds a term of this many rows.
  const double step_bits_per_axis =
      16 / settings.ratio * shape.GetRowCount() * shape.microbatch_count;
  const auto count =
      static_cast<int>(std::min<double>(kBudgetFraction * step_bits_per_axis / kTokenMeanBits,
                                        std::min(shape.vocab_size + 1, kMaxMeanCount)));
  return count < kMinMeanCount ? 0 : count;
}

int ChooseCompactAxisCount(const BoundarySettings& settings, const PipelineShape& shape) {
  constexpr double kBudgetFraction = 0.025;  // For each direction's axes.
  const double budget_bytes = kBudgetFraction * 2 / settings.ratio * shape.hidden_size *
                              shape.GetRowCount() * shape.microbatch_count;
  int axis_count = 1;
  for (int increment = 1 << 16; increment > 0; increment /= 2) {
    const int trial = axis_count + increment;
    if (trial < shape.hidden_size && static_cast<double>(ComputeCompactAxesSizeBytes(
                                         shape.hidden_size, trial)) <= budget_bytes) {
      axis_count = trial;
    }
  }
  return axis_count;
}

int GetNextLowerRank(int rank) { return rank <= 8 ? rank - 1 : (rank - 1) / 8 * 8; }

}  // namespace farpipe
