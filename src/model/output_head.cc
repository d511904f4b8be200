#include "model/output_head.h"

#include <algorithm>
#include <numeric>

#include "kernels/convert.h"
#include "kernels/cross_entropy.h"
#include "model/ignored_target.h"

namespace farpipe {
namespace {

StageShape GetProjectionShape(StageShape shape) {
  if (HasSampledLogits(shape)) shape.is_forward_only = true;
  return shape;
}

}  // namespace

// A row of logit gradients has one large value and many tiny ones of one sign. Rounding those to
// zero would bias the input gradient (journal/int8-products.md).
OutputHead::OutputHead(const StageShape& shape, const StageParameters& parameters, ThreadPool& pool)
    : norm_(parameters.GetModule(Module::kFinalNorm), shape.norm_epsilon),
      projection_(GetProjectionShape(shape), parameters.GetModule(Module::kHead), pool,
                  LinearOutput::kLogits),
      z_loss_(shape.z_loss) {
  if (!HasSampledLogits(shape)) return;
  const MatrixView<const float> weight = parameters.GetModule(Module::kHead).weight.values;
  const MatrixView<Bf16> rows = weight_rows_.emplace(weight.row_count, weight.column_count).view();
  pool.ParallelForRanges(weight.row_count, kTokenBlockSize, [&](size_t begin, size_t end) {
    RoundToBf16(weight.SliceRows(begin, end - begin), rows.SliceRows(begin, end - begin));
  });
}

double OutputHead::RunForward(MatrixView<const float> hidden, std::span<const uint32_t> targets,
                              RandomStream sampling_stream, std::optional<Activations>* activations,
                              ThreadPool& pool) const {
  const size_t token_count = hidden.row_count;
  const bool is_sampled = activations != nullptr && weight_rows_;
  Activations kept{{token_count, hidden.column_count}};
  kept.norm_output_gradients.resize(CountTokenBlocks(token_count));
  if (is_sampled) {
    kept.sampled_logit_gradient = {token_count, kMaxSampledLogitCount};
  } else if (activations != nullptr) {
    kept.logit_gradient = projection_.CreateOutputGradientFactor(token_count);
  }
  const RandomStream random{sampling_stream.GetBits(1), projection_.tensor_index()};
  std::vector<double> losses(token_count);
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    GainedRows input = norm_.RunForward(block, hidden, kept.norm);
    Matrix<float> logits = projection_.ComputeOutput(input, pool);
    if (is_sampled)
      return BackpropagateSamples(block, logits.view(), targets, random, losses, kept);
    BackpropagateExactly(block, logits.view(), targets, losses,
                         activations != nullptr ? &kept : nullptr, pool);
  });
  if (activations != nullptr) *activations = std::move(kept);
  return std::accumulate(losses.begin(), losses.end(), 0.0);
}

void OutputHead::BackpropagateExactly(TokenBlock block, MatrixView<float> logits,
                                      std::span<const uint32_t> targets, std::span<double> losses,
                                      Activations* kept, ThreadPool& pool) const {
  // With a stride of a power of two, the rows of a panel would compete for a few cache sets.
  Matrix<Bf16> padded(logits.row_count, logits.column_count + kCacheLineBytes / sizeof(Bf16));
  const MatrixView<Bf16> gradient = padded.view().SliceColumns(0, logits.column_count);
  for (size_t row = 0; row < logits.row_count; ++row) {
    const size_t token = block.GetFirstToken() + row;
    if (targets[token] == kIgnoredTarget) {
      std::ranges::fill(gradient.GetRowSpan(row), Bf16{});
      continue;
    }
    losses[token] = ComputeCrossEntropy(logits.GetRowSpan(row), targets[token],
                                        gradient.GetRowSpan(row), z_loss_);
  }
  if (kept == nullptr) return;
  kept->logit_gradient.PackRows(block.GetFirstToken(), gradient);
  kept->norm_output_gradients[block.index] = projection_.ComputeInputGradient(gradient, pool);
}

void OutputHead::BackpropagateSamples(TokenBlock block, MatrixView<float> logits,
                                      std::span<const uint32_t> targets, RandomStream random,
                                      std::span<double> losses, Activations& kept) const {
  SparseRows& gradient = kept.sampled_logit_gradient;
  const size_t first_token = block.GetFirstToken();
  const size_t end_token = first_token + logits.row_count;
  for (size_t token = first_token; token < end_token; ++token) {
    if (targets[token] == kIgnoredTarget) continue;  // Its row of `gradient` stays empty.
    const SampledCrossEntropy result = ComputeSampledCrossEntropy(
        logits.GetRowSpan(token - first_token), targets[token], z_loss_, random.GetBits(token),
        std::span<SparseEntry, kMaxSampledLogitCount>(gradient.GetRowStorage(token),
                                                      kMaxSampledLogitCount));
    losses[token] = result.loss;
    gradient.SetRowSize(token, result.entry_count);
  }
  // In a loop of its own, the weight rows of frequent tokens stay in cache.
  Matrix<float>& output_gradient = kept.norm_output_gradients[block.index];
  output_gradient = {logits.row_count, weight_rows_->column_count()};
  for (size_t token = first_token; token < end_token; ++token) {
    CombineRows(gradient.GetRow(token), weight_rows_->view(),
                output_gradient.view().GetRowSpan(token - first_token),
                gradient.GetRow(std::min(token + 1, end_token - 1)));
  }
}

void OutputHead::RunBackward(Activations activations, float loss_scale, MatrixView<float> gradient,
                             DeferredGradients& deferred, ThreadPool& pool) const {
  // `norm` is where Norm::RunBackward stores its part of the weight gradients.
  const auto backpropagate_norm = [&](const auto& norm) {
    ForEachTokenBlock(gradient.row_count, pool, [&, loss_scale](TokenBlock block) {
      Matrix<float>& output_gradient = activations.norm_output_gradients[block.index];
      for (float& value : output_gradient.span()) value *= loss_scale;
      for (size_t row = 0; row < output_gradient.row_count(); ++row) {
        std::ranges::fill(block.Slice(gradient).GetRowSpan(row), 0.0F);
      }
      norm_.RunBackward(block, output_gradient.view(), activations.norm, norm, gradient);
    });
  };
  if (weight_rows_) {
    backpropagate_norm(norm_.DeferGainGradient(gradient.row_count, deferred));
    const ScopedFlushToZero flush_to_zero;
    deferred.AddSparseProduct(
        projection_.tensor_index(),
        activations.sampled_logit_gradient.ComputeTranspose(weight_rows_->row_count(), loss_scale),
        std::move(activations.norm.normalized), norm_.gain());
    return;
  }
  const Norm::Deferred norm = norm_.DeferWeightGradient(gradient.row_count, deferred);
  deferred.AddProduct(projection_.tensor_index(),
                      deferred.AddFactor(std::move(activations.logit_gradient)), norm.output,
                      loss_scale);
  backpropagate_norm(norm);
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
