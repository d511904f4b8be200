#pragma once

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

// Returns silu(gate) * up, element-wise. Requires flush-to-zero.
Matrix<Bf16> ApplySwiglu(MatrixView<const Bf16> gate, MatrixView<const Bf16> up);

struct SwigluBackwardResult {
  Matrix<Bf16> output;  // ApplySwiglu's, which is cheaper to recompute than to store.
  Matrix<Bf16> gate_gradient;
  Matrix<Bf16> up_gradient;
};

SwigluBackwardResult BackpropagateSwiglu(MatrixView<const float> output_gradient,
                                         MatrixView<const Bf16> gate, MatrixView<const Bf16> up);

}  // namespace farpipe
