#include "codec/zero_rows.h"

#include <algorithm>
#include <cmath>

#include "codec/matrix_util.h"

namespace farpipe {

void FillZeroRows(const ScaleModel& scales, float step, const RandomStream& random,
                  MatrixView<float> values) {
  double column_deviation = 0;
  for (const int16_t level : scales.column_levels) column_deviation += ConvertLevelToFactor(level);
  column_deviation /= static_cast<double>(values.column_count);
  const float max_amplitude = step / 16;
  for (size_t row = 0; row < values.row_count; ++row) {
    const std::span<float> elements = values.GetRowSpan(row);
    const float mean_square = ComputeDot(elements, elements) / static_cast<float>(elements.size());
    if (4 * mean_square >= max_amplitude * max_amplitude) continue;
    const auto deviation =
        static_cast<float>(column_deviation * ConvertLevelToFactor(scales.row_levels[row]));
    const float amplitude = std::min(deviation / 4, max_amplitude);
    if (4 * mean_square >= amplitude * amplitude) continue;
    for (size_t i = 0; i < elements.size(); ++i) {
      elements[i] += (random.GetBits(row * elements.size() + i) & 1) != 0 ? amplitude : -amplitude;
    }
  }
}

}  // namespace farpipe
