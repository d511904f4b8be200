#include "kernels/rotary.h"

#include <algorithm>
#include <numbers>
#include <vector>

#include "base/error.h"
#include "kernels/math.h"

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
  // Between the ends of sequences, so that the loop over rows only advances pointers.
  for (size_t first_row = 0; first_row < input.row_count; position = 0) {
    const size_t row_count =
        std::min(input.row_count - first_row, options.sequence_length - position);
    // The next call usually continues with as many rows.
    const size_t prefetch_offset = position + row_count + input.row_count <= table.row_count
                                       ? input.row_count * table.stride
                                       : 0;
    for (size_t column = 0; column < input.column_count; column += 2 * half) {
      ForEachVector(half, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
        const float* angles = &table(position, i);
        const float* source = &input(first_row, column + i);
        Bf16* destination = &output(first_row, column + i);
        for (size_t row = 0; row < row_count; ++row) {
          __builtin_prefetch(angles + prefetch_offset, 0, 2);
          __builtin_prefetch(angles + prefetch_offset + half, 0, 2);
          const FloatVector cosine = LoadFloats(angles, count) * cosine_scale;
          const FloatVector sine = LoadFloats(angles + half, count) * sine_scale;
          const FloatVector first = LoadFloats(source, count);
          const FloatVector second = LoadFloats(source + half, count);
          StoreFloats(hn::NegMulAdd(second, sine, first * cosine), destination, count);
          StoreFloats(hn::MulAdd(first, sine, second * cosine), destination + half, count);
          angles += table.stride;
          source += input.stride;
          destination += output.stride;
        }
      });
    }
    first_row += row_count;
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
