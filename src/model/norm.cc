#include "model/norm.h"

#include "kernels/rms_norm.h"

namespace farpipe {

Norm::Norm(const ModuleParameters& parameters, double epsilon)
    : tensor_index_(parameters.weight.tensor_index),
      gain_(parameters.weight.values.data, parameters.weight.values.GetRow(1)),
      epsilon_(static_cast<float>(epsilon)) {}

GainedRows Norm::RunForward(TokenBlock block, MatrixView<const float> hidden,
                            Activations& activations) const {
  const MatrixView<Bf16> normalized = block.Slice(activations.normalized.view());
  NormalizeRows(block.Slice(hidden), epsilon_, normalized,
                activations.inverse_rms.span().subspan(block.GetFirstToken()));
  return {normalized, gain_};
}

void Norm::PrefetchForward(TokenBlock block, MatrixView<const float> hidden,
                           const Activations& activations) {
  block.Prefetch(hidden);
  block.Prefetch(activations.normalized.view());
}

void Norm::PrefetchBackward(TokenBlock block, const Activations& activations,
                            const Deferred& deferred) {
  block.Prefetch(activations.normalized.view());
  deferred.output.PrefetchBlock(block.GetFirstToken());
}

Norm::Deferred Norm::DeferWeightGradient(size_t token_count, DeferredGradients& deferred) const {
  return {deferred.AddInputFactor(token_count, gain_.size()),
          DeferGainGradient(token_count, deferred)};
}

MatrixView<float> Norm::DeferGainGradient(size_t token_count, DeferredGradients& deferred) const {
  return deferred.AddPartialSums(tensor_index_, token_count, gain_.size());
}

void Norm::RunBackward(TokenBlock block, MatrixView<const float> output_gradient,
                       const Activations& activations, const Deferred& deferred,
                       MatrixView<float> gradient) const {
  deferred.output.PackRows(block.GetFirstToken(),
                           {block.Slice(activations.normalized.view()), gain_});
  RunBackward(block, output_gradient, activations, deferred.gain_gradients, gradient);
}

void Norm::RunBackward(TokenBlock block, MatrixView<const float> output_gradient,
                       const Activations& activations, MatrixView<float> gain_gradients,
                       MatrixView<float> gradient) const {
  BackpropagateRmsNorm(output_gradient, block.Slice(activations.normalized.view()),
                       activations.inverse_rms.span().subspan(block.GetFirstToken()), gain_,
                       block.Slice(gradient), gain_gradients.GetRowSpan(block.index));
}

}  // namespace farpipe
