#include "model/attention_layer.h"

#include <cmath>
#include <numbers>

#include "kernels/attention.h"
#include "kernels/convert.h"

namespace farpipe {
namespace {

// One head of one sequence: the unit of work of the attention kernels.
struct Head {
  size_t index;  // sequence * head_count + head
  size_t sequence_length;
  size_t head_size;

  template <typename T>
  MatrixView<T> Slice(MatrixView<T> all) const {
    const size_t head_count = all.column_count / head_size;
    return all.SliceRows(index / head_count * sequence_length, sequence_length)
        .SliceColumns(index % head_count * head_size, head_size);
  }

  AttentionInputs SliceInputs(const AttentionLayer::Activations& activations) const {
    return {Slice(activations.query.view()), Slice(activations.key.view()),
            Slice(activations.value.view())};
  }
};

}  // namespace

AttentionLayer::AttentionLayer(const StageShape& shape, const RotaryTable& rotary,
                               ParameterReader& parameters, ThreadPool& pool)
    : head_size_(shape.GetHeadSize()),
      score_scale_(1 / std::sqrt(static_cast<float>(head_size_))),
      rotary_(&rotary),
      norm_(parameters.ReadNext(), shape.norm_epsilon),
      query_(parameters.ReadNext(), pool),
      key_(parameters.ReadNext(), pool),
      value_(parameters.ReadNext(), pool),
      output_(parameters.ReadNext(), pool) {}

AttentionLayer::Activations AttentionLayer::RunForward(size_t sequence_length,
                                                       MatrixView<float> hidden,
                                                       ThreadPool& pool) const {
  const size_t token_count = hidden.row_count;
  const auto create_matrix = [&] { return Matrix<Bf16>(token_count, hidden.column_count); };
  const size_t head_count = token_count / sequence_length * hidden.column_count / head_size_;
  Activations activations{sequence_length,
                          {token_count, hidden.column_count},
                          create_matrix(),
                          create_matrix(),
                          create_matrix(),
                          create_matrix(),
                          {head_count, sequence_length}};
  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    const Matrix<Bf16> input = norm_.RunForward(block, hidden, activations.norm);
    rotary_->Rotate(
        query_.ComputeOutput(input, pool).view(),
        {sequence_length, block.GetFirstToken(), score_scale_ * std::numbers::log2e_v<float>},
        block.Slice(activations.query.view()));
    rotary_->Rotate(key_.ComputeOutput(input, pool).view(),
                    {sequence_length, block.GetFirstToken()}, block.Slice(activations.key.view()));
    RoundToBf16(value_.ComputeOutput(input, pool).view(), block.Slice(activations.value.view()));
  });
  pool.ParallelFor(head_count, [&](size_t index) {
    const Head head{index, sequence_length, head_size_};
    RunAttentionForward(head.SliceInputs(activations), head.Slice(activations.output.view()),
                        activations.log_sums.view().GetRowSpan(index));
  });
  output_.AddOutput(activations.output, hidden, pool);
  return activations;
}

void AttentionLayer::RunBackward(Activations activations, MatrixView<float> gradient,
                                 DeferredGradients& deferred, ThreadPool& pool) const {
  BackpropagateHeads(BackpropagateOutputProjection(activations, gradient, deferred, pool),
                     activations, pool);
  BackpropagateInputProjections(activations, gradient, deferred, pool);
}

Matrix<Bf16> AttentionLayer::BackpropagateOutputProjection(const Activations& activations,
                                                           MatrixView<const float> gradient,
                                                           DeferredGradients& deferred,
                                                           ThreadPool& pool) const {
  PackedMatrix& input_factor = deferred.AddFactor({gradient.row_count, gradient.column_count});
  PackedMatrix& gradient_factor = output_.DeferWeightGradient(input_factor, deferred);
  Matrix<Bf16> input_gradient(gradient.row_count, gradient.column_count);
  ForEachTokenBlock(gradient.row_count, pool, [&](TokenBlock block) {
    const Matrix<Bf16> rounded = RoundToBf16(block.Slice(gradient));
    gradient_factor.PackRows(block.GetFirstToken(), rounded);
    input_factor.PackRows(block.GetFirstToken(), block.Slice(activations.output.view()));
    RoundToBf16(output_.ComputeInputGradient(rounded, pool).view(),
                block.Slice(input_gradient.view()));
  });
  return input_gradient;
}

void AttentionLayer::BackpropagateHeads(const Matrix<Bf16>& output_gradient,
                                        Activations& activations, ThreadPool& pool) const {
  const size_t length = activations.sequence_length;
  pool.ParallelFor(activations.log_sums.row_count(), [&](size_t index) {
    const Head head{index, length, head_size_};
    const AttentionGradients gradients = RunAttentionBackward(
        head.SliceInputs(activations), head.Slice(activations.output.view()),
        activations.log_sums.view().GetRowSpan(index), head.Slice(output_gradient.view()));
    // The kernel's missing ln(2) cancels the log2(e) in the query's scale.
    rotary_->Rotate(gradients.query.view(),
                    {.sequence_length = length, .scale = score_scale_, .inverse = true},
                    head.Slice(activations.query.view()));
    rotary_->Rotate(
        gradients.key.view(),
        {.sequence_length = length, .scale = std::numbers::ln2_v<float>, .inverse = true},
        head.Slice(activations.key.view()));
    RoundToBf16(gradients.value.view(), head.Slice(activations.value.view()));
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
    const auto pack_block = [&](const Matrix<Bf16>& source, PackedMatrix& factor) {
      factor.PackRows(block.GetFirstToken(), block.Slice(source.view()));
      return block.Slice(source.view());
    };
    Matrix<float> sum =
        query_.ComputeInputGradient(pack_block(activations.query, query_factor), pool);
    key_.AddInputGradient(pack_block(activations.key, key_factor), sum.view(), pool);
    value_.AddInputGradient(pack_block(activations.value, value_factor), sum.view(), pool);
    norm_.RunBackward(block, sum.view(), activations.norm, norm, gradient);
  });
}

}  // namespace farpipe
