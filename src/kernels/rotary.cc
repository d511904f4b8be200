#include "kernels/rotary.h"

#include <algorithm>
#include <numbers>
#include <vector>

#include "base/error.h"
#include "kernels/math.h"
#include "kernels/prefetch.h"

#define HWY_TARGET_INCLUDE "kernels/rotary.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

void RotateRows(MatrixView<const float> table, MatrixView<const float> input, RotaryOptions options,
                MatrixView<Bf16> output) {
  const size_t half = table.column_count / 2;
  const FloatVector cosine_scale = Broadcast(options.scale);
  const FloatVector sine_scale = Broadcast(options.inverse ? -options.scale : options.scale);
  size_t position = options.first_token % options.sequence_length;
  for (size_t row = 0; row < input.row_count; ++row) {
    // The next call usually continues with as many rows.
    if (const size_t next = position + input.row_count; next < table.row_count) {
      PrefetchRows(table.SliceRows(next, 1));
    }
    for (size_t i = 0; i < half; i += kLaneCount) {
      const size_t count = half - i;
      const FloatVector cosine = LoadFloats(&table(position, i), count) * cosine_scale;
      const FloatVector sine = LoadFloats(&table(position, half + i), count) * sine_scale;
      for (size_t column = i; column < input.column_count; column += 2 * half) {
        const FloatVector first = LoadFloats(&input(row, column), count);
        const FloatVector second = LoadFloats(&input(row, column + half), count);
        StoreFloats(hn::NegMulAdd(second, sine, first * cosine), &output(row, column), count);
        StoreFloats(hn::MulAdd(first, sine, second * cosine), &output(row, column + half), count);
      }
    }
    if (++position == options.sequence_length) position = 0;
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

double ScaleFrequency(double frequency, const RopeScaling& scaling) {
  if (scaling.factor == 1) return frequency;
  const double turn_count = scaling.original_length * frequency / (2 * std::numbers::pi);
  const double unscaled_share =
      std::clamp((turn_count - scaling.low_frequency_factor) /
                     (scaling.high_frequency_factor - scaling.low_frequency_factor),
                 0.0, 1.0);
  return frequency * (unscaled_share + (1 - unscaled_share) / scaling.factor);
}

}  // namespace

// Advances each angle by a complex multiplication in fp64, whose error of about 1e-16 per position
// is far below the rounding to fp32.
RotaryTable::RotaryTable(size_t position_count, size_t head_size, double theta,
                         const RopeScaling& scaling)
    : table_(position_count, head_size) {
  const size_t half = head_size / 2;
  std::vector<SinCos> increments;
  for (size_t i = 0; i < half; ++i) {
    increments.push_back(ComputeSinCos(ScaleFrequency(
        ComputePow(theta, -static_cast<double>(i) / static_cast<double>(half)), scaling)));
  }
  std::vector<SinCos> angles(half, {.sin = 0, .cos = 1});
  for (size_t position = 0; position < position_count; ++position) {
    for (size_t i = 0; i < half; ++i) {
      const auto [sin, cos] = angles[i];
      table_(position, i) = static_cast<float>(cos);
      table_(position, half + i) = static_cast<float>(sin);
      angles[i] = {.sin = sin * increments[i].cos + cos * increments[i].sin,
                   .cos = cos * increments[i].cos - sin * increments[i].sin};
    }
  }
}

void RotaryTable::Rotate(MatrixView<const float> input, const RotaryOptions& options,
                         MatrixView<Bf16> output) const {
  FARPIPE_CHECK(options.sequence_length <= table_.row_count());
  FARPIPE_DISPATCH(RotateRows)(table_.view(), input, options, output);
}

}  // namespace farpipe
#endif
