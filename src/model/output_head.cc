#include "model/output_head.h"

#include <algorithm>
#include <numeric>

#include "kernels/cross_entropy.h"

namespace farpipe {

// A row of logit gradients has one large value and many tiny ones of one sign. Rounding those to
// zero would bias the input gradient (journal/int8-products.md).
OutputHead::OutputHead(const StageShape& shape, const StageParameters& parameters, ThreadPool& pool)
    : norm_(parameters.GetModule(Module::kFinalNorm), shape.norm_epsilon),
      projection_(shape, parameters.GetModule(Module::kHead), pool, RowRounding::kDithered),
      z_loss_(shape.z_loss) {}

double OutputHead::RunForward(MatrixView<const float> hidden, std::span<const uint32_t> targets,
                              std::optional<Activations>* activations, ThreadPool& pool) const {
  const size_t token_count = hidden.row_count;
  Activations kept{{token_count, hidden.column_count}};
  if (activations != nullptr) {
    kept.logit_gradient = projection_.CreateOutputGradientFactor(token_count);
    kept.norm_output_gradients.resize(CountTokenBlocks(token_count));
  }
  std::vector<double> losses(token_count);
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    GainedRows input = norm_.RunForward(block, hidden, kept.norm);
    Matrix<float> logits = projection_.ComputeOutput(input, pool);
    // With a stride of a power of two, the rows of a panel would compete for a few cache sets.
    Matrix<Bf16> padded(logits.row_count(), logits.column_count() + kCacheLineBytes / sizeof(Bf16));
    const MatrixView<Bf16> gradient = padded.view().SliceColumns(0, logits.column_count());
    for (size_t row = 0; row < logits.row_count(); ++row) {
      const size_t token = block.GetFirstToken() + row;
      losses[token] = ComputeCrossEntropy(logits.view().GetRowSpan(row), targets[token],
                                          gradient.GetRowSpan(row), z_loss_);
    }
    if (activations == nullptr) return;
    kept.logit_gradient.PackRows(block.GetFirstToken(), gradient);
    kept.norm_output_gradients[block.index] = projection_.ComputeInputGradient(gradient, pool);
  });
  if (activations != nullptr) *activations = std::move(kept);
  return std::accumulate(losses.begin(), losses.end(), 0.0);
}

void OutputHead::RunBackward(Activations activations, float loss_scale, MatrixView<float> gradient,
                             DeferredGradients& deferred, ThreadPool& pool) const {
  const Norm::Deferred norm = norm_.DeferWeightGradient(gradient.row_count, deferred);
  deferred.AddProduct(projection_.tensor_index(),
                      deferred.AddFactor(std::move(activations.logit_gradient)), norm.output,
                      loss_scale);
  ForEachTokenBlock(gradient.row_count, pool, [&, loss_scale](TokenBlock block) {
    Matrix<float>& output_gradient = activations.norm_output_gradients[block.index];
    for (float& value : output_gradient.span()) value *= loss_scale;
    for (size_t row = 0; row < output_gradient.row_count(); ++row) {
      std::ranges::fill(block.Slice(gradient).GetRowSpan(row), 0.0F);
    }
    norm_.RunBackward(block, output_gradient.view(), activations.norm, norm, gradient);
  });
}

void OutputHead::ComputeLogits(MatrixView<const float> hidden, MatrixView<float> logits,
                               ThreadPool& pool) const {
  Norm::Activations norm(hidden.row_count, hidden.column_count);
  ForEachTokenBlock(hidden.row_count, pool, [&](TokenBlock block) {
    GainedRows input = norm_.RunForward(block, hidden, norm);
    CopyMatrix<float>(projection_.ComputeOutput(input, pool).view(), block.Slice(logits));
  });
}

}  // namespace farpipe
