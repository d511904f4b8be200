#include "codec/rate_model.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace farpipe {

RateModel::RateModel(const ScaleModel& model, const RowSelection& rows, bool is_dithered)
    : is_dithered_(is_dithered) {
  const auto [min_row, max_row] = std::ranges::minmax(model.row_levels);
  std::vector<int> row_counts(max_row - min_row + 1);
  for (size_t i = 0; i < rows.count; ++i) {
    ++row_counts[model.row_levels[rows.first + i * rows.interval] - min_row];
  }
  const auto is_positive = [](int count) { return count > 0; };
  const auto first = std::ranges::find_if(row_counts, is_positive);
  const std::span counts(first,
                         std::find_if(row_counts.rbegin(), row_counts.rend(), is_positive).base());
  const auto [min_column, max_column] =
      std::minmax_element(model.column_levels.begin(), model.column_levels.end());
  min_level_ = min_row + static_cast<int>(first - row_counts.begin()) + *min_column;
  value_counts_.resize(counts.size() + *max_column - *min_column);
  for (size_t row = 0; row < counts.size(); ++row) {
    if (counts[row] == 0) continue;
    for (const int16_t column_level : model.column_levels) {
      value_counts_[row + column_level - *min_column] += counts[row];
    }
  }
}

double RateModel::PredictSizeBytes(double step_level) const {
  // Levels past the widest context alternate between the last four.
  const auto get_entropy = [&](int level) {
    return GetContextEntropy(SelectContext(std::min(level, kMaxContext - 1), is_dithered_));
  };
  const double first_level = min_level_ - step_level + kUnitContext;
  const double fraction = first_level - std::floor(first_level);
  auto level = static_cast<int>(std::floor(first_level));
  double bits = 0;
  for (const double count : value_counts_) {
    bits += count * (get_entropy(level) * (1 - fraction) + get_entropy(level + 1) * fraction);
    ++level;
  }
  return bits / 8;
}

double RateModel::FindStepLevel(double size_bytes) const {
  // Below `low` every value is in the widest contexts, so a finer step would change nothing.
  double low = std::max<double>(kMinStepLevel, min_level_ - kMaxContext);
  double high = kMaxStepLevel;
  while (high - low > 1e-3) {
    const double middle = (low + high) / 2;
    (PredictSizeBytes(middle) > size_bytes ? low : high) = middle;
  }
  return high;
}

}  // namespace farpipe
