#include "optimizer/optimizer_settings.h"

#include <algorithm>
#include <numbers>

#include "kernels/math.h"

namespace farpipe {

double ComputeScheduleFactor(const OptimizerSettings& settings, Step step, int64_t step_count) {
  const auto step_number = static_cast<double>(step.value());
  const double warmup = std::min(1.0, step_number / std::max(1, settings.warmup_steps));
  const double decay_steps = settings.decay_steps > 0
                                 ? settings.decay_steps
                                 : settings.decay_fraction * static_cast<double>(step_count);
  const double remaining_steps = static_cast<double>(step_count) - step_number + 1;
  if (remaining_steps >= decay_steps) return warmup;
  const double remaining = remaining_steps / decay_steps;
  const double decay = settings.decay == "cosine"
                           ? 0.5 - 0.5 * ComputeSinCos(std::numbers::pi * remaining).cos
                           : remaining;
  return warmup * (settings.final_rate_scale + (1 - settings.final_rate_scale) * decay);
}

}  // namespace farpipe
