#pragma once

#include "kernels/gemm.h"
#include "model/deferred_gradients.h"
#include "model/parameter_reader.h"

namespace farpipe {

// output = input * transpose(weight), with the weight [outputs, inputs] packed for both directions.
class Linear {
 public:
  Linear(const ParameterView& weight, ThreadPool& pool)
      : tensor_index_(weight.tensor_index),
        forward_weight_(Transpose(weight.values), pool),
        backward_weight_(weight.values, pool) {}

  size_t tensor_index() const { return tensor_index_; }
  size_t GetOutputSize() const { return forward_weight_.column_count(); }

  Matrix<float> ComputeOutput(const Operand& input, ThreadPool& pool) const {
    return Multiply(input, forward_weight_, pool);
  }
  void AddOutput(const Operand& input, MatrixView<float> sum, ThreadPool& pool) const {
    MultiplyBf16(input, forward_weight_, sum, pool, OutputMode::kAccumulate);
  }

  Matrix<float> ComputeInputGradient(const Operand& output_gradient, ThreadPool& pool) const {
    return Multiply(output_gradient, backward_weight_, pool);
  }
  void AddInputGradient(const Operand& output_gradient, MatrixView<float> sum,
                        ThreadPool& pool) const {
    MultiplyBf16(output_gradient, backward_weight_, sum, pool, OutputMode::kAccumulate);
  }

  // Registers the weight's gradient, and returns its factor that the caller must fill with the
  // output gradient. `input` is a factor in `deferred`.
  PackedMatrix& DeferWeightGradient(const PackedMatrix& input, DeferredGradients& deferred) const {
    PackedMatrix& output_gradient = deferred.AddFactor({input.row_count(), GetOutputSize()});
    deferred.AddProduct(tensor_index_, output_gradient, input);
    return output_gradient;
  }

 private:
  static Matrix<float> Multiply(const Operand& left, const PackedMatrix& right, ThreadPool& pool) {
    Matrix<float> product(left.GetRowCount(), right.column_count());
    MultiplyBf16(left, right, product.view(), pool);
    return product;
  }

  size_t tensor_index_;
  PackedMatrix forward_weight_;
  PackedMatrix backward_weight_;
};

}  // namespace farpipe
