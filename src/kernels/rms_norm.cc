#include "kernels/rms_norm.h"

#include <algorithm>
#include <cmath>
#include <limits>

#define HWY_TARGET_INCLUDE "kernels/rms_norm.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

void NormalizeRows(MatrixView<const float> input, float epsilon, MatrixView<Bf16> normalized,
                   std::span<float> inverse_rms) {
  const size_t size = input.column_count;
  const auto scale_row = [&](size_t row) FARPIPE_KERNEL_LAMBDA {
    const FloatVector scale = Broadcast(inverse_rms[row]);
    const float* const source = input.GetRow(row);
    Bf16* const destination = normalized.GetRow(row);
    ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      StoreFloats(LoadFloats(source + i, count) * scale, destination + i, count);
    });
  };
  for (size_t row = 0; row < input.row_count; ++row) {
    LaneSum squares;
    ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      const FloatVector values = LoadFloats(&input(row, i), count);
      squares.AddProduct(values, values);
    });
    // 1 / infinity would turn a diverged row into zeros and hide the divergence.
    const float mean = squares.ComputeTotal() / static_cast<float>(size);
    inverse_rms[row] =
        std::isinf(mean) ? std::numeric_limits<float>::quiet_NaN() : 1 / std::sqrt(mean + epsilon);
    // The previous row is scaled meanwhile, which hides the latency of the sum and of the root.
    if (row > 0) scale_row(row - 1);
  }
  if (input.row_count > 0) scale_row(input.row_count - 1);
}

Matrix<Bf16> ApplyGain(MatrixView<const Bf16> normalized, std::span<const float> gain) {
  const size_t size = gain.size();
  Matrix<Bf16> result(normalized.row_count, size);
  const MatrixView<Bf16> output = result.view();
  for (size_t row = 0; row < normalized.row_count; ++row) {
    for (size_t i = 0; i < size; i += kLaneCount) {
      StoreFloats(LoadFloats(&normalized(row, i), size - i) * LoadFloats(&gain[i], size - i),
                  &output(row, i), size - i);
    }
  }
  return result;
}

// With g = gain * output_gradient:
//   input_gradient += inverse_rms * (g - normalized * mean(g * normalized))
void BackpropagateRmsNorm(MatrixView<const float> output_gradient,
                          MatrixView<const Bf16> normalized, std::span<const float> inverse_rms,
                          std::span<const float> gain, MatrixView<float> input_gradient,
                          std::span<float> gain_gradient) {
  const size_t size = gain.size();
  std::ranges::fill(gain_gradient, 0.0F);
  for (size_t row = 0; row < normalized.row_count; ++row) {
    LaneSum projection;
    for (size_t i = 0; i < size; i += kLaneCount) {
      const size_t count = size - i;
      const FloatVector term =
          LoadFloats(&output_gradient(row, i), count) * LoadFloats(&normalized(row, i), count);
      projection.AddProduct(term, LoadFloats(&gain[i], count));
      StoreFloats(LoadFloats(&gain_gradient[i], count) + term, &gain_gradient[i], count);
    }
    const FloatVector mean = Broadcast(projection.ComputeTotal() / static_cast<float>(size));
    const FloatVector scale = Broadcast(inverse_rms[row]);
    for (size_t i = 0; i < size; i += kLaneCount) {
      const size_t count = size - i;
      const FloatVector scaled =
          LoadFloats(&output_gradient(row, i), count) * LoadFloats(&gain[i], count);
      const FloatVector tangent =
          hn::NegMulAdd(LoadFloats(&normalized(row, i), count), mean, scaled);
      float* destination = &input_gradient(row, i);
      StoreFloats(hn::MulAdd(tangent, scale, LoadFloats(destination, count)), destination, count);
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void NormalizeRows(MatrixView<const float> input, float epsilon, MatrixView<Bf16> normalized,
                   std::span<float> inverse_rms) {
  FARPIPE_DISPATCH(NormalizeRows)(input, epsilon, normalized, inverse_rms);
}

Matrix<Bf16> ApplyGain(MatrixView<const Bf16> normalized, std::span<const float> gain) {
  return FARPIPE_DISPATCH(ApplyGain)(normalized, gain);
}

void BackpropagateRmsNorm(MatrixView<const float> output_gradient,
                          MatrixView<const Bf16> normalized, std::span<const float> inverse_rms,
                          std::span<const float> gain, MatrixView<float> input_gradient,
                          std::span<float> gain_gradient) {
  FARPIPE_DISPATCH(BackpropagateRmsNorm)
  (output_gradient, normalized, inverse_rms, gain, input_gradient, gain_gradient);
}

}  // namespace farpipe
#endif
