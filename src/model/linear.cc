#include "model/linear.h"

#include <algorithm>
#include <functional>

#include "model/token_block.h"

namespace farpipe {
namespace {

template <typename Left>
Matrix<float> Multiply(Left& left, const PackedFactor& right, ThreadPool& pool) {
  Matrix<float> product(left.GetRowCount(), right.GetColumnCount());
  right.MultiplyFromLeft(left, product.view(), pool);
  return product;
}

LeftQuantization DescribeInput(const ModuleParameters& parameters) {
  LeftQuantization input;
  for (const MatrixView<const float>& weight : parameters.weights_of_input) {
    input.shared_factors.push_back(Transpose(weight));
  }
  return input;
}

}  // namespace

Linear::Linear(const StageShape& shape, const ModuleParameters& parameters, ThreadPool& pool,
               LinearOutput output)
    : format_(shape.GetCoarseFormat()),
      tensor_index_(parameters.weight.tensor_index),
      forward_weight_(output == LinearOutput::kHidden ? format_ : shape.number_format,
                      Transpose(parameters.weight.values), pool, DescribeInput(parameters)) {
  if (!shape.is_forward_only) {
    backward_weight_ = output == LinearOutput::kLogits
                           ? PackedFactor(shape.number_format, parameters.weight.values, pool,
                                          {.rounding = RowRounding::kDithered})
                           : PackedFactor(format_, parameters.weight.values, pool);
  }
  if (!parameters.bias) return;
  bias_tensor_index_ = parameters.bias->tensor_index;
  bias_.assign(parameters.bias->values.data, parameters.bias->values.GetRow(1));
}

Matrix<float> Linear::ComputeOutput(GainedRows& input, ThreadPool& pool) const {
  Matrix<float> output = Multiply(input, forward_weight_, pool);
  AddBias(output.view());
  return output;
}

void Linear::EmitOutput(GainedRows& input, PanelSink sink, ThreadPool& pool) const {
  const auto emit_panel = [&](size_t first_column, MatrixView<float> panel) {
    AddBias(panel, first_column);
    sink(first_column, panel);
  };
  forward_weight_.MultiplyFromLeft(input, emit_panel, pool);
}

void Linear::AddOutput(const Operand& input, MatrixView<float> sum, ThreadPool& pool) const {
  forward_weight_.MultiplyFromLeft(input, sum, pool, OutputMode::kAccumulate);
  AddBias(sum);
}

Matrix<float> Linear::ComputeInputGradient(const Operand& output_gradient, ThreadPool& pool) const {
  return Multiply(output_gradient, backward_weight_, pool);
}

void Linear::EmitInputGradient(const Operand& output_gradient, PanelSink sink,
                               ThreadPool& pool) const {
  GainedRows rows(output_gradient);
  backward_weight_.MultiplyFromLeft(rows, sink, pool);
}

void Linear::AddInputGradient(const Operand& output_gradient, MatrixView<float> sum,
                              ThreadPool& pool) const {
  backward_weight_.MultiplyFromLeft(output_gradient, sum, pool, OutputMode::kAccumulate);
}

PackedFactor Linear::CreateOutputGradientFactor(size_t token_count) const {
  return {format_, token_count, GetOutputSize(), kTokenBlockSize, FactorSide::kTransposedLeft};
}

PackedFactor& Linear::DeferWeightGradient(const PackedFactor& input,
                                          DeferredGradients& deferred) const {
  PackedFactor& output_gradient =
      deferred.AddFactor(CreateOutputGradientFactor(input.GetRowCount()));
  deferred.AddProduct(tensor_index_, output_gradient, input);
  DeferBiasGradient(output_gradient, deferred);
  return output_gradient;
}

void Linear::DeferBiasGradient(const PackedFactor& output_gradient,
                               DeferredGradients& deferred) const {
  if (HasBias()) deferred.AddColumnSums(bias_tensor_index_, output_gradient);
}

void Linear::AddBias(MatrixView<float> output, size_t first_column) const {
  if (bias_.empty()) return;
  for (size_t row = 0; row < output.row_count; ++row) {
    std::ranges::transform(output.GetRowSpan(row), std::span(bias_).subspan(first_column),
                           output.GetRow(row), std::plus());
  }
}

}  // namespace farpipe
