#pragma once

#include <span>

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

// Element-wise conversions between spans of equal size.
void RoundToBf16(std::span<const float> source, std::span<Bf16> destination);
void ConvertToFloat(std::span<const Bf16> source, std::span<float> destination);

// The same for matrices of equal shape.
void RoundToBf16(MatrixView<const float> source, MatrixView<Bf16> destination);
Matrix<Bf16> RoundToBf16(MatrixView<const float> source);

// CopyMatrix without a library call for each row.
void CopyShortRows(MatrixView<const Bf16> source, MatrixView<Bf16> destination);

}  // namespace farpipe
