#include "model/attention_layer.h"

#include <cmath>
#include <numbers>

#include "kernels/attention.h"
#include "kernels/convert.h"

namespace farpipe {
namespace {

// One head of one sequence: the unit of work of the attention kernels.
struct Head {
  size_t index;  // Within the sequence.
  size_t first_token;
  size_t sequence_length;

  template <typename Heads>
  auto Slice(Heads& all) const {
    return all.ViewHead(index).SliceRows(first_token, sequence_length);
  }

  // `all` is [heads, tokens].
  template <typename T>
  std::span<T> SliceStatistics(MatrixView<T> all) const {
    return all.GetRowSpan(index).subspan(first_token, sequence_length);
  }

  AttentionInputs SliceInputs(const AttentionLayer::Activations& activations) const {
    return {Slice(activations.query), Slice(activations.key), Slice(activations.value)};
  }
};

void ForEachHead(const AttentionLayer::Activations& activations, size_t token_count,
                 ThreadPool& pool, FunctionRef<void(const Head&)> task) {
  const size_t length = activations.sequence_length;
  const size_t head_count = activations.log_sums.row_count();
  pool.ParallelFor(token_count / length * head_count, [&](size_t index) {
    task({index % head_count, index / head_count * length, length});
  });
}

void RoundHead(MatrixView<const float> source, MatrixView<Bf16> destination) {
  RoundToBf16(source, destination);
}

}  // namespace

AttentionLayer::AttentionLayer(const StageShape& shape, const RotaryTable& rotary,
                               ParameterReader& parameters, ThreadPool& pool)
    : head_count_(shape.head_count),
      head_size_(shape.GetHeadSize()),
      score_scale_(1 / std::sqrt(static_cast<float>(head_size_))),
      rotary_(&rotary),
      norm_(parameters.ReadNext(), shape.norm_epsilon),
      query_(parameters.ReadNext(), pool),
      key_(parameters.ReadNext(), pool),
      value_(parameters.ReadNext(), pool),
      output_(parameters.ReadNext(), pool) {}

AttentionLayer::Activations AttentionLayer::AllocateActivations(size_t sequence_length,
                                                                size_t token_count) const {
  const size_t hidden_size = head_count_ * head_size_;
  const auto create_heads = [&] { return HeadMatrix(token_count, head_count_, head_size_); };
  return {sequence_length,
          {token_count, hidden_size},
          create_heads(),
          create_heads(),
          create_heads(),
          {token_count, hidden_size},
          {head_count_, token_count}};
}

AttentionLayer::Activations AttentionLayer::RunForward(size_t sequence_length,
                                                       MatrixView<float> hidden,
                                                       ThreadPool& pool) const {
  Activations activations = AllocateActivations(sequence_length, hidden.row_count);
  RunTokens(0, hidden, activations, pool);
  return activations;
}

void AttentionLayer::ExtendSequence(size_t first_token, MatrixView<float> hidden,
                                    Activations& cache, ThreadPool& pool) const {
  cache.sequence_length = first_token + hidden.row_count;
  FARPIPE_CHECK(cache.sequence_length <= cache.output.row_count());
  cache.norm = {hidden.row_count, hidden.column_count};
  RunTokens(first_token, hidden, cache, pool);
}

void AttentionLayer::RunTokens(size_t first_token, MatrixView<float> hidden,
                               Activations& activations, ThreadPool& pool) const {
  const size_t sequence_length = activations.sequence_length;
  ForEachTokenBlock(hidden.row_count, pool, [&](TokenBlock block) {
    const size_t token = first_token + block.GetFirstToken();
    const auto create_rotation = [&](float scale) {
      return [&, scale](MatrixView<const float> source, MatrixView<Bf16> destination) {
        rotary_->Rotate(source, {sequence_length, token, scale}, destination);
      };
    };
    const Matrix<Bf16> input = norm_.RunForward(block, hidden, activations.norm);
    activations.query.SetRows(token, query_.ComputeOutput(input, pool),
                              create_rotation(score_scale_ * std::numbers::log2e_v<float>));
    activations.key.SetRows(token, key_.ComputeOutput(input, pool), create_rotation(1));
    activations.value.SetRows(token, value_.ComputeOutput(input, pool), RoundHead);
  });
  ForEachHead(activations, first_token + hidden.row_count, pool, [&](const Head& head) {
    RunAttentionForward(head.SliceInputs(activations),
                        activations.output.view()
                            .SliceRows(head.first_token, sequence_length)
                            .SliceColumns(head.index * head_size_, head_size_),
                        head.SliceStatistics(activations.log_sums.view()), first_token);
  });
  output_.AddOutput(activations.output.view().SliceRows(first_token, hidden.row_count), hidden,
                    pool);
}

void AttentionLayer::RunBackward(Activations activations, MatrixView<float> gradient,
                                 DeferredGradients& deferred, ThreadPool& pool) const {
  BackpropagateHeads(BackpropagateOutputProjection(activations, gradient, deferred, pool),
                     activations, pool);
  BackpropagateInputProjections(activations, gradient, deferred, pool);
}

AttentionLayer::OutputGradient AttentionLayer::BackpropagateOutputProjection(
    const Activations& activations, MatrixView<const float> gradient, DeferredGradients& deferred,
    ThreadPool& pool) const {
  PackedMatrix& input_factor = deferred.AddFactor({gradient.row_count, gradient.column_count});
  PackedMatrix& gradient_factor = output_.DeferWeightGradient(input_factor, deferred);
  OutputGradient result{{gradient.row_count, head_count_, head_size_},
                        {head_count_, gradient.row_count}};
  ForEachTokenBlock(gradient.row_count, pool, [&](TokenBlock block) {
    const Matrix<Bf16> rounded = RoundToBf16(block.Slice(gradient));
    gradient_factor.PackRows(block.GetFirstToken(), rounded);
    result.values.SetRows(block.GetFirstToken(), output_.ComputeInputGradient(rounded, pool),
                          RoundHead);
    const MatrixView<const Bf16> output = block.Slice(activations.output.view());
    input_factor.PackRows(block.GetFirstToken(), output);
    for (size_t head = 0; head < head_count_; ++head) {
      ComputeMeanWeightGradients(
          output.SliceColumns(head * head_size_, head_size_),
          block.Slice(result.values.ViewHead(head)),
          result.mean_weight_gradients.view().GetRowSpan(head).subspan(block.GetFirstToken()));
    }
  });
  return result;
}

void AttentionLayer::BackpropagateHeads(const OutputGradient& output_gradient,
                                        Activations& activations, ThreadPool& pool) const {
  const size_t length = activations.sequence_length;
  ForEachHead(activations, activations.log_sums.column_count(), pool, [&](const Head& head) {
    const AttentionGradients gradients = RunAttentionBackward(
        head.SliceInputs(activations), head.SliceStatistics(activations.log_sums.view()),
        head.SliceStatistics(output_gradient.mean_weight_gradients.view()),
        head.Slice(output_gradient.values));
    // The kernel's missing ln(2) cancels the log2(e) in the query's scale.
    rotary_->Rotate(gradients.query.view(),
                    {.sequence_length = length, .scale = score_scale_, .inverse = true},
                    head.Slice(activations.query));
    rotary_->Rotate(
        gradients.key.view(),
        {.sequence_length = length, .scale = std::numbers::ln2_v<float>, .inverse = true},
        head.Slice(activations.key));
    RoundToBf16(gradients.value.view(), head.Slice(activations.value));
  });
}

void AttentionLayer::BackpropagateInputProjections(const Activations& activations,
                                                   MatrixView<float> gradient,
                                                   DeferredGradients& deferred,
                                                   ThreadPool& pool) const {
  const Norm::Deferred norm = norm_.DeferWeightGradient(gradient.row_count, deferred);
  PackedMatrix& query_factor = query_.DeferWeightGradient(norm.output, deferred);
  PackedMatrix& key_factor = key_.DeferWeightGradient(norm.output, deferred);
  PackedMatrix& value_factor = value_.DeferWeightGradient(norm.output, deferred);
  ForEachTokenBlock(gradient.row_count, pool, [&](TokenBlock block) {
    const auto pack_block = [&](const HeadMatrix& source, PackedMatrix& factor) {
      Matrix<Bf16> rows = source.GatherBlock(block);
      factor.PackRows(block.GetFirstToken(), rows);
      return rows;
    };
    Matrix<float> sum =
        query_.ComputeInputGradient(pack_block(activations.query, query_factor), pool);
    key_.AddInputGradient(pack_block(activations.key, key_factor), sum.view(), pool);
    value_.AddInputGradient(pack_block(activations.value, value_factor), sum.view(), pool);
    norm_.RunBackward(block, sum.view(), activations.norm, norm, gradient);
  });
}

}  // namespace farpipe
