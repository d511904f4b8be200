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

Matrix<Bf16> ApplySwiglu(MatrixView<const Bf16> gate, MatrixView<const Bf16> up) {
  Matrix<Bf16> result(gate.row_count, gate.column_count);
  const MatrixView<Bf16> output = result.view();
  for (size_t row = 0; row < gate.row_count; ++row) {
    for (size_t i = 0; i < gate.column_count; i += kLaneCount) {
      const size_t count = gate.column_count - i;
      const FloatVector gates = LoadFloats(&gate(row, i), count);
      StoreFloats(gates * ComputeSigmoid(gates) * LoadFloats(&up(row, i), count), &output(row, i),
                  count);
    }
  }
  return result;
}

SwigluBackwardResult BackpropagateSwiglu(MatrixView<const float> output_gradient,
                                         MatrixView<const Bf16> gate, MatrixView<const Bf16> up) {
  const auto create_matrix = [&] { return Matrix<Bf16>(gate.row_count, gate.column_count); };
  SwigluBackwardResult result{create_matrix(), create_matrix(), create_matrix()};
  const MatrixView<Bf16> output = result.output.view();
  const MatrixView<Bf16> gate_gradient = result.gate_gradient.view();
  const MatrixView<Bf16> up_gradient = result.up_gradient.view();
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
  return result;
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

Matrix<Bf16> ApplySwiglu(MatrixView<const Bf16> gate, MatrixView<const Bf16> up) {
  return FARPIPE_DISPATCH(ApplySwiglu)(gate, up);
}

SwigluBackwardResult BackpropagateSwiglu(MatrixView<const float> output_gradient,
                                         MatrixView<const Bf16> gate, MatrixView<const Bf16> up) {
  return FARPIPE_DISPATCH(BackpropagateSwiglu)(output_gradient, gate, up);
}

}  // namespace farpipe
#endif
