#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "codec/entropy_coder.h"
#include "codec/scale_model.h"
#include "kernels/projected_rows.h"

namespace farpipe {

// Levels of the step, which keep it a normal fp32 number.
inline constexpr double kMinStepLevel = -280;
inline constexpr double kMaxStepLevel = 280;

// Returns the context of a value whose deviation is at `level` - kUnitContext relative to the step.
// Dither spreads the codes of small values: they are nonzero with a probability proportional to
// their magnitude. Without dither, the dead zone narrows them.
constexpr int SelectContext(int level, bool is_dithered) {
  const int dithered = std::max((level + 10) >> 1, (level + 20) >> 2);
  const int narrowed = std::min(level, (5 * level - 14) >> 2);
  return std::min(std::max(is_dithered ? std::max(level, dithered) : narrowed, 0),
                  int{kMaxContext});
}

// Rows first, first + interval, ..., `count` in all.
// Predicts the entropy-coded size of rows from their scale model alone.
class RateModel {
 public:
  RateModel(const ScaleModel& model, const RowSelection& rows, bool is_dithered);

  double PredictSizeBytes(double step_level) const;
  // Returns the finest step that is predicted to need at most `size_bytes`.
  double FindStepLevel(double size_bytes) const;

 private:
  bool is_dithered_;
  int min_level_;
  std::vector<double> value_counts_;  // By the level of their deviation, from min_level_.
};

}  // namespace farpipe
