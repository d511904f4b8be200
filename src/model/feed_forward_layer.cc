#include "model/feed_forward_layer.h"

#include <algorithm>
#include <array>

#include "kernels/convert.h"
#include "kernels/swiglu.h"
#include "model/folded_output.h"

namespace farpipe {
namespace {

// Returns the panel from `column` of one block of the activations, which is empty past the end.
template <typename T>
MatrixView<T> ViewPanel(MatrixView<T> block, size_t column) {
  const size_t first = std::min(column, block.column_count);
  return {block.data + first * block.row_count, block.row_count,
          std::min(kPanelWidth, block.column_count - first)};
}

}  // namespace

FeedForwardLayer::FeedForwardLayer(const StageShape& shape, const StageParameters& parameters,
                                   size_t layer, ThreadPool& pool)
    : norm_(parameters.GetModule(Module::kFeedForwardNorm, layer), shape.norm_epsilon),
      gate_(shape, parameters.GetModule(Module::kGate, layer), pool),
      up_(shape, parameters.GetModule(Module::kUp, layer), pool),
      down_(shape, parameters.GetModule(Module::kDown, layer), pool) {}

FeedForwardLayer::Activations FeedForwardLayer::RunForward(FoldedOutput* fold,
                                                           MatrixView<float> hidden,
                                                           ThreadPool& pool) const {
  const size_t token_count = hidden.row_count;
  Activations activations{{token_count, hidden.column_count},
                          {token_count, gate_.GetOutputSize()},
                          {token_count, up_.GetOutputSize()},
                          fold};
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    GainedRows input = norm_.RunForward(block, hidden, activations.norm);
    const MatrixView<Bf16> gate = block.Slice(activations.gate.view());
    const MatrixView<Bf16> up = block.Slice(activations.up.view());
    Matrix<Bf16> swiglu(gate.row_count, gate.column_count);
    const auto keep_gate = [&](size_t column, MatrixView<float> panel) {
      RoundToBf16(panel, ViewPanel(gate, column));
    };
    const auto keep_up = [&](size_t column, MatrixView<float> panel) {
      RoundToBf16(panel, ViewPanel(up, column));
      ApplySwiglu(ViewPanel(gate, column), ViewPanel(up, column),
                  swiglu.view().SliceColumns(column, kPanelWidth));
    };
    block.Prefetch(activations.gate.view());
    gate_.EmitOutput(input, keep_gate, pool);
    block.Prefetch(activations.up.view());
    up_.EmitOutput(input, keep_up, pool);
    Norm::PrefetchForward(block.GetNext(), hidden, activations.norm);
    fold != nullptr ? fold->ProjectBlock(block, swiglu.view(), hidden, pool)
                    : down_.AddOutput(swiglu, block.Slice(hidden), pool);
  });
  if (fold != nullptr) fold->FinishForward(down_, pool);
  return activations;
}

void FeedForwardLayer::RunBackward(Activations activations, MatrixView<float> gradient,
                                   DeferredGradients& deferred, ThreadPool& pool) const {
  const size_t token_count = gradient.row_count;
  const Norm::Deferred norm = norm_.DeferWeightGradient(token_count, deferred);
  PackedFactor& gate_factor = gate_.DeferWeightGradient(norm.output, deferred);
  PackedFactor& up_factor = up_.DeferWeightGradient(norm.output, deferred);
  PackedFactor& swiglu_factor = deferred.AddInputFactor(token_count, gate_.GetOutputSize());
  FoldedOutput* const fold = activations.fold;
  PackedFactor& down_factor = fold != nullptr ? fold->DeferWeightGradient(swiglu_factor)
                                              : down_.DeferWeightGradient(swiglu_factor, deferred);
  const MatrixView<const float> down_gradient = fold != nullptr ? fold->code_gradient() : gradient;
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    const size_t token = block.GetFirstToken();
    const MatrixView<Bf16> gate = block.Slice(activations.gate.view());
    const MatrixView<Bf16> up = block.Slice(activations.up.view());
    Matrix<Bf16> gate_gradient(gate.row_count, gate.column_count);
    Matrix<Bf16> up_gradient(gate.row_count, gate.column_count);
    const auto prefetch_panel = [&](size_t column) {
      GetPrefetchQueue().Push(ViewPanel(gate, column));
      GetPrefetchQueue().Push(ViewPanel(up, column));
      for (const PackedFactor* factor : {&swiglu_factor, &gate_factor, &up_factor}) {
        factor->PrefetchBlock(token, column, kPanelWidth);
      }
    };
    const auto backpropagate_panel = [&](size_t column, MatrixView<float> panel) {
      alignas(64) std::array<Bf16, kTokenBlockSize * kPanelWidth> output;
      const SwigluBackwardResult swiglu{{output.data(), panel.row_count, panel.column_count},
                                        gate_gradient.view().SliceColumns(column, kPanelWidth),
                                        up_gradient.view().SliceColumns(column, kPanelWidth)};
      BackpropagateSwiglu(panel, ViewPanel(gate, column), ViewPanel(up, column), swiglu);
      swiglu_factor.PackRows(token, swiglu.output, column);
      gate_factor.PackRows(token, swiglu.gate_gradient, column);
      up_factor.PackRows(token, swiglu.up_gradient, column);
      prefetch_panel(column + kPanelWidth);
    };
    down_factor.PackRows(token, block.Slice(down_gradient));
    prefetch_panel(0);
    fold != nullptr ? fold->EmitInputGradient(block, backpropagate_panel, pool)
                    : down_.EmitInputGradient(block.Slice(gradient), backpropagate_panel, pool);
    Norm::PrefetchBackward(block, activations.norm, norm);
    Matrix<float> sum = gate_.ComputeInputGradient(gate_gradient, pool);
    if (fold != nullptr) block.Prefetch(gradient);
    block.GetNext().Prefetch(down_gradient);
    down_factor.PrefetchBlock(block.GetNext().GetFirstToken());
    up_.AddInputGradient(up_gradient, sum.view(), pool);
    if (fold != nullptr) fold->ExpandGradient(block, gradient, pool);
    norm_.RunBackward(block, sum.view(), activations.norm, norm, gradient);
  });
}

}  // namespace farpipe
