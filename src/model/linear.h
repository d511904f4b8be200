#pragma once

#include <vector>

#include "kernels/factor.h"
#include "model/deferred_gradients.h"
#include "model/stage_parameters.h"

namespace farpipe {

// What a Linear computes. A softmax amplifies the errors of heads and logits, so their forward
// products never have the coarse format. The gradient of the logits is dithered.
enum class LinearOutput { kHidden, kHeads, kLogits };

// output = input * transpose(weight) + bias, with the weight [outputs, inputs] packed for both
// directions. The bias is optional. This class owns the number format of its three products.
class Linear {
 public:
  Linear(const StageShape& shape, const ModuleParameters& parameters, ThreadPool& pool,
         LinearOutput output = LinearOutput::kHidden);

  size_t tensor_index() const { return tensor_index_; }
  size_t GetOutputSize() const { return forward_weight_.GetColumnCount(); }
  bool HasBias() const { return !bias_.empty(); }

  void AddBias(MatrixView<float> output, size_t first_column = 0) const;
  Matrix<float> ComputeOutput(GainedRows& input, ThreadPool& pool) const;
  void EmitOutput(GainedRows& input, PanelSink sink, ThreadPool& pool) const;
  void AddOutput(const Operand& input, MatrixView<float> sum, ThreadPool& pool) const;

  Matrix<float> ComputeInputGradient(const Operand& output_gradient, ThreadPool& pool) const;
  void EmitInputGradient(const Operand& output_gradient, PanelSink sink, ThreadPool& pool) const;
  void AddInputGradient(const Operand& output_gradient, MatrixView<float> sum,
                        ThreadPool& pool) const;

  // Returns the factor of the weight's gradient that holds the output gradient, still unfilled.
  PackedFactor CreateOutputGradientFactor(size_t token_count) const;
  // Registers the weight's gradient, and returns its factor that the caller must fill with the
  // output gradient. `input` is a factor in `deferred`.
  PackedFactor& DeferWeightGradient(const PackedFactor& input, DeferredGradients& deferred) const;
  // Registers only the bias's gradient, if there is one. `output_gradient` must outlive `deferred`.
  void DeferBiasGradient(const PackedFactor& output_gradient, DeferredGradients& deferred) const;

 private:
  NumberFormat format_;  // Of the weight's gradient.
  size_t tensor_index_;
  PackedFactor forward_weight_;
  PackedFactor backward_weight_;
  size_t bias_tensor_index_ = 0;
  std::vector<float> bias_;
};

}  // namespace farpipe
