#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "kernels/gemm.h"
#include "model/deferred_gradients.h"
#include "model/stage_parameters.h"

namespace farpipe {

// output = input * transpose(weight) + bias, with the weight [outputs, inputs] packed for both
// directions. The bias is optional.
class Linear {
 public:
  Linear(const ModuleParameters& parameters, ThreadPool& pool)
      : tensor_index_(parameters.weight.tensor_index),
        forward_weight_(Transpose(parameters.weight.values), pool),
        backward_weight_(parameters.weight.values, pool) {
    if (!parameters.bias) return;
    bias_tensor_index_ = parameters.bias->tensor_index;
    bias_.assign(parameters.bias->values.data, parameters.bias->values.GetRow(1));
  }

  size_t tensor_index() const { return tensor_index_; }
  size_t GetOutputSize() const { return forward_weight_.column_count(); }

  Matrix<float> ComputeOutput(const Operand& input, ThreadPool& pool) const {
    Matrix<float> output = Multiply(input, forward_weight_, pool);
    AddBias(output.view());
    return output;
  }
  void AddOutput(const Operand& input, MatrixView<float> sum, ThreadPool& pool) const {
    MultiplyBf16(input, forward_weight_, sum, pool, OutputMode::kAccumulate);
    AddBias(sum);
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
    if (!bias_.empty()) deferred.AddColumnSums(bias_tensor_index_, output_gradient);
    return output_gradient;
  }

 private:
  static Matrix<float> Multiply(const Operand& left, const PackedMatrix& right, ThreadPool& pool) {
    Matrix<float> product(left.GetRowCount(), right.column_count());
    MultiplyBf16(left, right, product.view(), pool);
    return product;
  }

  void AddBias(MatrixView<float> output) const {
    if (bias_.empty()) return;
    for (size_t row = 0; row < output.row_count; ++row) {
      std::ranges::transform(output.GetRowSpan(row), bias_, output.GetRow(row), std::plus());
    }
  }

  size_t tensor_index_;
  PackedMatrix forward_weight_;
  PackedMatrix backward_weight_;
  size_t bias_tensor_index_ = 0;
  std::vector<float> bias_;
};

}  // namespace farpipe
