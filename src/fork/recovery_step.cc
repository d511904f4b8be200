#include "fork/recovery_step.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace farpipe {
namespace {

constexpr double kMaxLossIncrease = 1.1;
// A commit's loss precedes its update, so only a later commit shows that its state is usable.
constexpr int kMinAgeSteps = 3;
// The lowest loss of all single steps would be that of an unusually easy batch.
constexpr int kWindowStepCount = 16;

// Returns the candidates whose loss is close to the best earlier one: that of a candidate, or the
// mean of a window, which does not depend on the checkpoints that a directory holds.
//
// The first loss on new data is that of the origin, even if the fork diverges at once. If the
// origin's own loss exceeds the limit, the limit on the new data is lower by the same factor.
std::set<Step> SelectHealthySteps(const LossHistory& history, const std::set<Step>& candidates) {
  std::set<Step> steps;
  double min_loss = std::numeric_limits<double>::infinity();
  double excess_factor = 1;  // The previous loss divided by its limit, or 1 if it is below.
  double window_sum = 0;
  int window_count = 0;
  auto next_change = history.data_changes.begin();
  for (const auto& [step, loss] : history.losses) {
    for (; next_change != history.data_changes.end() && *next_change < step; ++next_change) {
      min_loss = loss / excess_factor;
      window_sum = 0;
      window_count = 0;
    }
    window_sum += loss;
    if (++window_count == kWindowStepCount) {
      min_loss = std::min(min_loss, std::exchange(window_sum, 0) / std::exchange(window_count, 0));
    }
    if (candidates.contains(step)) min_loss = std::min(min_loss, loss);
    const double max_loss = kMaxLossIncrease * min_loss;
    excess_factor = max_loss > 0 ? std::max(1.0, loss / max_loss) : 1;
    if (candidates.contains(step) && loss <= max_loss) steps.insert(step);
  }
  return steps;
}

}  // namespace

std::optional<Step> FindRecoveryStep(const LossHistory& history, const std::set<Step>& candidates) {
  const std::set<Step> steps = SelectHealthySteps(history, candidates);
  if (steps.empty()) return std::nullopt;
  const auto too_recent = steps.upper_bound(history.losses.rbegin()->first - kMinAgeSteps);
  return too_recent == steps.begin() ? std::nullopt : std::optional(*std::prev(too_recent));
}

bool HasRisenLoss(const LossHistory& history, Step step) {
  return SelectHealthySteps(history, {step}).empty();
}

}  // namespace farpipe
