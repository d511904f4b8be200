#pragma once

#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {

// output = silu(gate) * up, element-wise. Both functions require flush-to-zero.
void ApplySwiglu(MatrixView<const Bf16> gate, MatrixView<const Bf16> up, MatrixView<Bf16> output);

struct SwigluBackwardResult {
  MatrixView<Bf16> output;  // ApplySwiglu's, which is cheaper to recompute than to store.
  MatrixView<Bf16> gate_gradient;
  MatrixView<Bf16> up_gradient;
};

void BackpropagateSwiglu(MatrixView<const float> output_gradient, MatrixView<const Bf16> gate,
                         MatrixView<const Bf16> up, SwigluBackwardResult result);

}  // namespace farpipe
