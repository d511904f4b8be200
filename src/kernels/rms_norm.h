#pragma once

// RMSNorm of each row: output = gain * normalized, where normalized = input * inverse_rms.
// Like the other row kernels, these run on the calling thread, which must have flush-to-zero set.

#include <span>

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

// inverse_rms[row] = 1 / sqrt(mean(input[row]^2) + epsilon). A row whose squares overflow is NaN.
void NormalizeRows(MatrixView<const float> input, float epsilon, MatrixView<Bf16> normalized,
                   std::span<float> inverse_rms);

Matrix<Bf16> ApplyGain(MatrixView<const Bf16> normalized, std::span<const float> gain);

// Adds to `input_gradient`. Sets `gain_gradient` to the sum over rows, in ascending order.
void BackpropagateRmsNorm(MatrixView<const float> output_gradient,
                          MatrixView<const Bf16> normalized, std::span<const float> inverse_rms,
                          std::span<const float> gain, MatrixView<float> input_gradient,
                          std::span<float> gain_gradient);

}  // namespace farpipe
