#include "kernels/swiglu.h"

#include <numbers>

#define HWY_TARGET_INCLUDE "kernels/swiglu.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

HWY_INLINE FloatVector ComputeSigmoid(FloatVector x) {
  const FloatVector exponent =
      hn::Min(Broadcast(127), x * Broadcast(-std::numbers::log2e_v<float>));
  return Broadcast(1) / (Broadcast(1) + ComputeExp2(exponent));
}

}  // namespace

void ApplySwiglu(MatrixView<const Bf16> gate, MatrixView<const Bf16> up, MatrixView<Bf16> output) {
  for (size_t row = 0; row < gate.row_count; ++row) {
    for (size_t i = 0; i < gate.column_count; i += kLaneCount) {
      const size_t count = gate.column_count - i;
      const FloatVector gates = LoadFloats(&gate(row, i), count);
      StoreFloats(gates * ComputeSigmoid(gates) * LoadFloats(&up(row, i), count), &output(row, i),
                  count);
    }
  }
}

void BackpropagateSwiglu(MatrixView<const float> output_gradient, MatrixView<const Bf16> gate,
                         MatrixView<const Bf16> up, SwigluBackwardResult result) {
  const auto [output, gate_gradient, up_gradient] = result;
  for (size_t row = 0; row < gate.row_count; ++row) {
    for (size_t i = 0; i < gate.column_count; i += kLaneCount) {
      const size_t count = gate.column_count - i;
      const FloatVector gates = LoadFloats(&gate(row, i), count);
      const FloatVector ups = LoadFloats(&up(row, i), count);
      const FloatVector gradient = LoadFloats(&output_gradient(row, i), count);
      const FloatVector sigmoid = ComputeSigmoid(gates);
      const FloatVector silu = gates * sigmoid;
      const FloatVector silu_derivative = hn::MulAdd(silu, Broadcast(1) - sigmoid, sigmoid);
      StoreFloats(silu * ups, &output(row, i), count);
      StoreFloats(gradient * ups * silu_derivative, &gate_gradient(row, i), count);
      StoreFloats(gradient * silu, &up_gradient(row, i), count);
    }
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void ApplySwiglu(MatrixView<const Bf16> gate, MatrixView<const Bf16> up, MatrixView<Bf16> output) {
  FARPIPE_DISPATCH(ApplySwiglu)(gate, up, output);
}

void BackpropagateSwiglu(MatrixView<const float> output_gradient, MatrixView<const Bf16> gate,
                         MatrixView<const Bf16> up, SwigluBackwardResult result) {
  FARPIPE_DISPATCH(BackpropagateSwiglu)(output_gradient, gate, up, result);
}

}  // namespace farpipe
#endif
