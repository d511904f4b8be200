#include "model/feed_forward_layer.h"

#include "kernels/convert.h"
#include "kernels/swiglu.h"

namespace farpipe {

FeedForwardLayer::FeedForwardLayer(const StageShape& shape, const StageParameters& parameters,
                                   size_t layer, ThreadPool& pool)
    : norm_(parameters.GetModule(Module::kFeedForwardNorm, layer), shape.norm_epsilon),
      gate_(shape, parameters.GetModule(Module::kGate, layer), pool),
      up_(shape, parameters.GetModule(Module::kUp, layer), pool),
      down_(shape, parameters.GetModule(Module::kDown, layer), pool) {}

FeedForwardLayer::Activations FeedForwardLayer::RunForward(MatrixView<float> hidden,
                                                           ThreadPool& pool) const {
  const size_t token_count = hidden.row_count;
  Activations activations{{token_count, hidden.column_count},
                          {token_count, gate_.GetOutputSize()},
                          {token_count, up_.GetOutputSize()}};
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    GainedRows input = norm_.RunForward(block, hidden, activations.norm);
    const MatrixView<Bf16> gate = block.Slice(activations.gate.view());
    const MatrixView<Bf16> up = block.Slice(activations.up.view());
    RoundToBf16(gate_.ComputeOutput(input, pool).view(), gate);
    RoundToBf16(up_.ComputeOutput(input, pool).view(), up);
    down_.AddOutput(ApplySwiglu(gate, up), block.Slice(hidden), pool);
  });
  return activations;
}

void FeedForwardLayer::RunBackward(Activations activations, MatrixView<float> gradient,
                                   DeferredGradients& deferred, ThreadPool& pool) const {
  const size_t token_count = gradient.row_count;
  const Norm::Deferred norm = norm_.DeferWeightGradient(token_count, deferred);
  PackedFactor& gate_factor = gate_.DeferWeightGradient(norm.output, deferred);
  PackedFactor& up_factor = up_.DeferWeightGradient(norm.output, deferred);
  PackedFactor& swiglu_factor = deferred.AddInputFactor(token_count, gate_.GetOutputSize());
  PackedFactor& down_factor = down_.DeferWeightGradient(swiglu_factor, deferred);
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    down_factor.PackRows(block.GetFirstToken(), block.Slice(gradient));
    const SwigluBackwardResult swiglu = BackpropagateSwiglu(
        down_.ComputeInputGradient(block.Slice(gradient), pool).view(),
        block.Slice(activations.gate.view()), block.Slice(activations.up.view()));
    swiglu_factor.PackRows(block.GetFirstToken(), swiglu.output);
    gate_factor.PackRows(block.GetFirstToken(), swiglu.gate_gradient);
    up_factor.PackRows(block.GetFirstToken(), swiglu.up_gradient);
    Matrix<float> sum = gate_.ComputeInputGradient(swiglu.gate_gradient, pool);
    up_.AddInputGradient(swiglu.up_gradient, sum.view(), pool);
    norm_.RunBackward(block, sum.view(), activations.norm, norm, gradient);
  });
}

}  // namespace farpipe
