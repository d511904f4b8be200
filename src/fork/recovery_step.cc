#include "fork/recovery_step.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace farpipe {
namespace {

constexpr double kMaxLossIncrease = 1.1;
// A commit's loss precedes its update, so only a later commit shows that its state is usable.
constexpr int kMinAgeSteps = 3;
// The lowest loss of all single steps would be that of an unusually easy batch.
constexpr int kWindowStepCount = 16;
// A single loss may exceed the lowest mean by this multiple of the mean absolute difference between
// consecutive losses.
constexpr double kNoiseFactor = 4;

// Estimates the highest healthy loss of a single step from consecutive losses on the same data.
class LossBoundEstimator {
 public:
  // Returns the bound if `loss` completes a window, and otherwise infinity.
  double AddLoss(double loss) {
    if (loss_count_ > 0) difference_sum_ += std::abs(loss - previous_loss_);
    previous_loss_ = loss;
    window_sum_ += loss;
    if (++loss_count_ % kWindowStepCount != 0) return std::numeric_limits<double>::infinity();
    return std::exchange(window_sum_, 0) / kWindowStepCount + GetNoiseMargin();
  }

  // Zero until a window is complete.
  double GetNoiseMargin() const {
    if (loss_count_ < kWindowStepCount) return 0;
    return kNoiseFactor * difference_sum_ / static_cast<double>(loss_count_ - 1);
  }

 private:
  int64_t loss_count_ = 0;
  double previous_loss_ = 0;
  double difference_sum_ = 0;
  double window_sum_ = 0;
};

// Returns the candidates whose loss is close to the best earlier one: that of a candidate, or the
// bound of a window, which does not depend on the checkpoints that a directory holds.
//
// The first loss on new data is that of the origin, even if the fork diverges at once. If the
// origin's own loss exceeds the limit, the limit on the new data is lower by the same factor.
std::set<Step> SelectHealthySteps(const LossHistory& history, const std::set<Step>& candidates) {
  std::set<Step> steps;
  double min_loss = std::numeric_limits<double>::infinity();
  double excess_factor = 1;  // The previous loss divided by its limit, or 1 if it is below.
  LossBoundEstimator estimator;
  auto next_change = history.data_changes.begin();
  for (const auto& [step, loss] : history.losses) {
    for (; next_change != history.data_changes.end() && *next_change < step; ++next_change) {
      min_loss = loss / excess_factor;
      estimator = {};
    }
    min_loss = std::min(min_loss, estimator.AddLoss(loss));
    if (candidates.contains(step)) min_loss = std::min(min_loss, loss + estimator.GetNoiseMargin());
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
