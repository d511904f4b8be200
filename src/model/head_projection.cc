#include "model/head_projection.h"

namespace farpipe {

HeadProjection::HeadProjection(const StageShape& shape, const StageParameters& parameters,
                               size_t layer, Module module, std::optional<Module> norm_module,
                               ThreadPool& pool)
    : linear_(shape, parameters.GetModule(module, layer), pool, LinearOutput::kHeads),
      head_size_(shape.head_size),
      head_count_(linear_.GetOutputSize() / head_size_) {
  if (shape.has_qk_norm && norm_module) {
    norm_.emplace(parameters.GetModule(*norm_module, layer), head_count_, shape.norm_epsilon);
  }
}

HeadProjection::Activations HeadProjection::AllocateActivations(size_t token_count) const {
  Activations activations{{token_count, head_count_, head_size_}};
  if (norm_) activations.norm = norm_->AllocateActivations(token_count);
  return activations;
}

Matrix<float> HeadProjection::RunForward(TokenBlock block, GainedRows& input,
                                         Activations& activations, ThreadPool& pool) const {
  activations.heads.Prefetch(block);
  Matrix<float> output = linear_.ComputeOutput(input, pool);
  if (norm_ && activations.norm) norm_->RunForward(block, output, *activations.norm);
  return output;
}

Matrix<float> HeadProjection::FinishForward(TokenBlock block, Matrix<float> product,
                                            Activations& activations) const {
  linear_.AddBias(product.view());
  if (norm_ && activations.norm) norm_->RunForward(block, product, *activations.norm);
  return product;
}

HeadProjection::Deferred HeadProjection::DeferWeightGradient(const PackedFactor& input,
                                                             DeferredGradients& deferred) const {
  return {linear_.DeferWeightGradient(input, deferred),
          norm_ ? norm_->DeferWeightGradient(input.GetRowCount(), deferred) : MatrixView<float>()};
}

void HeadProjection::PrefetchBackward(TokenBlock block, const Activations& activations,
                                      const Deferred& deferred) {
  activations.heads.Prefetch(block);
  deferred.output_gradient.PrefetchBlock(block.GetFirstToken());
}

Matrix<Bf16> HeadProjection::ComputeLinearGradient(TokenBlock block, const Activations& activations,
                                                   const Deferred& deferred) const {
  Matrix<Bf16> gradient = activations.heads.GatherBlock(block);
  if (norm_ && activations.norm) {
    norm_->RunBackward(block, gradient, *activations.norm, deferred.gain_gradients);
  }
  deferred.output_gradient.PackRows(block.GetFirstToken(), gradient);
  return gradient;
}

void HeadProjection::BackpropagateNorm(Activations& activations, DeferredGradients& deferred,
                                       ThreadPool& pool) const {
  if (!norm_ || !activations.norm) return;
  const HeadNorm& norm = *norm_;
  const HeadNorm::Activations& kept = *activations.norm;
  const size_t token_count = activations.heads.ViewHead(0).row_count;
  const MatrixView<float> gain_gradients = norm.DeferWeightGradient(token_count, deferred);
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    Matrix<Bf16> gradient = activations.heads.GatherBlock(block);
    norm.RunBackward(block, gradient, kept, gain_gradients);
    activations.heads.ScatterBlock(block, gradient);
  });
}

}  // namespace farpipe
