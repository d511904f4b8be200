#include "model/attention_layer.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <functional>
#include <numbers>
#include <utility>

#include "base/error.h"
#include "kernels/attention.h"
#include "kernels/attention_decode.h"
#include "kernels/convert.h"
#include "model/folded_input.h"

namespace farpipe {
namespace {

// One query head of one segment: the unit of work of the attention kernels.
struct Head {
  size_t task_index;  // Heads that share their keys have consecutive ones.
  size_t index;       // Within the segment.
  size_t key_value_index;
  Segment segment;

  template <typename T>
  MatrixView<T> SliceTokens(MatrixView<T> all) const {
    return all.SliceRows(segment.first_token, segment.token_count);
  }
  template <typename Heads>
  auto SliceQueries(Heads& all) const {
    return SliceTokens(all.ViewHead(index));
  }
  template <typename Heads>
  auto SliceKeys(Heads& all) const {
    return SliceTokens(all.ViewHead(key_value_index));
  }

  // `all` is [tokens, heads * head_size].
  MatrixView<Bf16> SliceOutput(MatrixView<Bf16> all, size_t head_size) const {
    return SliceTokens(all).SliceColumns(index * head_size, head_size);
  }

  // `all` is [heads, tokens].
  template <typename T>
  std::span<T> SliceStatistics(MatrixView<T> all) const {
    return all.GetRowSpan(index).subspan(segment.first_token, segment.token_count);
  }

  AttentionSampler* FindSampler(AttentionLayer::Activations& activations) const {
    return activations.samplers.empty() ? nullptr : &activations.samplers[task_index];
  }

  AttentionInputs SliceInputs(const AttentionLayer::Activations& activations) const {
    return {SliceQueries(activations.query.heads), SliceKeys(activations.key.heads),
            SliceKeys(activations.value.heads)};
  }
};

void ForEachHead(const AttentionLayer::Activations& activations, size_t group_size,
                 ThreadPool& pool, FunctionRef<void(const Head&)> task) {
  const size_t head_count = activations.log_sums.row_count();
  pool.ParallelFor(activations.segments.size() * head_count, [&](size_t task_index) {
    const size_t index = task_index % head_count;
    task({task_index, index, index / group_size, activations.segments[task_index / head_count]});
  });
}

// Returns the key and value gradients of a group of heads, added in ascending order, and frees
// them.
AttentionGradients SumKeyValueGradients(std::span<AttentionGradients> group) {
  AttentionGradients sum = std::move(group.front());
  const auto add_matrix = [](const Matrix<float>& term, Matrix<float>& total) {
    std::ranges::transform(total.span(), term.span(), total.span().begin(), std::plus());
  };
  for (AttentionGradients& term : group.subspan(1)) {
    add_matrix(term.key, sum.key);
    add_matrix(term.value, sum.value);
    term = {};
  }
  return sum;
}

void RoundHead(MatrixView<const float> source, MatrixView<Bf16> destination) {
  RoundToBf16(source, destination);
}

}  // namespace

double AttentionLayer::Activations::MeasureScore() const {
  constexpr size_t kSampleStride = 16;
  double max_sum = 0;
  for (size_t head = 0; head < log_sums.row_count(); ++head) {
    double sum = 0;
    for (size_t end = log_sums.column_count(); end > 0; end -= std::min(end, kSampleStride)) {
      sum += std::abs(log_sums(head, end - 1));
    }
    if (std::isfinite(sum)) max_sum = std::max(max_sum, sum);
  }
  return max_sum * std::numbers::ln2 /
         static_cast<double>(DivideRoundingUp(log_sums.column_count(), kSampleStride));
}

AttentionLayer::AttentionLayer(const StageShape& shape, const RotaryTable& rotary,
                               const StageParameters& parameters, size_t layer, ThreadPool& pool)
    : format_(shape.number_format),
      layer_(layer),
      head_count_(shape.head_count),
      group_size_(shape.head_count / shape.key_value_head_count),
      head_size_(shape.head_size),
      score_scale_(1 / std::sqrt(static_cast<float>(head_size_))),
      rotary_(&rotary),
      norm_(parameters.GetModule(Module::kAttentionNorm, layer), shape.norm_epsilon),
      query_(shape, parameters, layer, Module::kQuery, Module::kQueryNorm, pool),
      key_(shape, parameters, layer, Module::kKey, Module::kKeyNorm, pool),
      value_(shape, parameters, layer, Module::kValue, std::nullopt, pool),
      output_(shape, parameters.GetModule(Module::kAttentionOutput, layer), pool) {}

AttentionLayer::Activations AttentionLayer::AllocateActivations(size_t sequence_length,
                                                                size_t token_count) const {
  return {sequence_length,
          {},
          {token_count, output_.GetOutputSize()},
          query_.AllocateActivations(token_count),
          key_.AllocateActivations(token_count),
          value_.AllocateActivations(token_count),
          {token_count, head_count_ * head_size_},
          {head_count_, token_count}};
}

AttentionLayer::Activations AttentionLayer::RunForward(size_t sequence_length,
                                                       const std::vector<Segment>& segments,
                                                       std::optional<RandomStream> sampling_stream,
                                                       FoldedInput* fold, MatrixView<float> hidden,
                                                       ThreadPool& pool) const {
  Activations activations = AllocateActivations(sequence_length, hidden.row_count);
  activations.segments = segments;
  activations.fold = fold;
  for (const Segment& segment : segments) {
    for (size_t head = 0; sampling_stream && head < head_count_; ++head) {
      activations.samplers.emplace_back(
          segment.token_count,
          RandomStream{sampling_stream->GetBits(0), layer_, segment.first_token, head});
    }
  }
  RunTokens(0, hidden, activations, pool);
  return activations;
}

void AttentionLayer::ExtendSequence(size_t first_token, MatrixView<float> hidden,
                                    Activations& cache, ThreadPool& pool) const {
  cache.sequence_length = first_token + hidden.row_count;
  FARPIPE_CHECK(cache.sequence_length <= cache.output.row_count());
  cache.segments = {{0, cache.sequence_length}};
  cache.norm = {hidden.row_count, hidden.column_count};
  RunTokens(first_token, hidden, cache, pool);
}

void AttentionLayer::RunTokens(size_t first_token, MatrixView<float> hidden,
                               Activations& activations, ThreadPool& pool) const {
  const size_t sequence_length = activations.sequence_length;
  FoldedInput* const fold = activations.fold;
  ForEachTokenBlock(hidden.row_count, pool, [&](TokenBlock block) {
    const size_t token = first_token + block.GetFirstToken();
    const auto create_rotation = [&](float scale) {
      return [&, scale](MatrixView<const float> source, MatrixView<Bf16> destination) {
        rotary_->Rotate(source, {sequence_length, token, scale}, destination);
      };
    };
    GainedRows input = fold != nullptr
                           ? fold->ExpandBlock(block, hidden, norm_, activations.norm, pool)
                           : norm_.RunForward(block, hidden, activations.norm);
    const auto project_input = [&](size_t index, const HeadProjection& projection,
                                   HeadProjection::Activations& kept, const auto& convert) {
      if (fold == nullptr) {
        return kept.heads.SetRows(token, projection.RunForward(block, input, kept, pool), convert);
      }
      kept.heads.Prefetch(block);
      Matrix<float> product = fold->ProjectBlock(index, block, input, activations.norm, pool);
      kept.heads.SetRows(token, projection.FinishForward(block, std::move(product), kept), convert);
    };
    project_input(0, query_, activations.query,
                  create_rotation(score_scale_ * std::numbers::log2e_v<float>));
    project_input(1, key_, activations.key, create_rotation(1));
    Norm::PrefetchForward(block.GetNext(), hidden, activations.norm);
    project_input(2, value_, activations.value, RoundHead);
  });
  if (fold != nullptr) fold->FinishForward();
  ForEachHead(activations, group_size_, pool, [&](const Head& head) {
    const AttentionInputs inputs = head.SliceInputs(activations);
    const MatrixView<Bf16> output = head.SliceOutput(activations.output.view(), head_size_);
    if (first_token > 0 && hidden.row_count == 1) {
      RunAttentionDecode(inputs.query.GetRowSpan(first_token), inputs.key, inputs.value,
                         output.GetRowSpan(first_token));
    } else {
      RunAttentionForward(format_, inputs, output,
                          head.SliceStatistics(activations.log_sums.view()), first_token,
                          head.FindSampler(activations));
    }
  });
  output_.AddOutput(activations.output.view().SliceRows(first_token, hidden.row_count), hidden,
                    pool);
}

void AttentionLayer::RunBackward(Activations activations, MatrixView<float> gradient,
                                 DeferredGradients& deferred, ThreadPool& pool) const {
  BackpropagateHeads(BackpropagateOutputProjection(activations, gradient, deferred, pool),
                     activations, pool);
  activations.fold != nullptr
      ? BackpropagateFold(activations, gradient, deferred, pool)
      : BackpropagateInputProjections(activations, gradient, deferred, pool);
}

HeadMatrix AttentionLayer::BackpropagateOutputProjection(const Activations& activations,
                                                         MatrixView<const float> gradient,
                                                         DeferredGradients& deferred,
                                                         ThreadPool& pool) const {
  PackedFactor& input_factor =
      deferred.AddInputFactor(gradient.row_count, head_count_ * head_size_);
  PackedFactor& gradient_factor = output_.DeferWeightGradient(input_factor, deferred);
  HeadMatrix result(gradient.row_count, head_count_, head_size_);
  ForEachTokenBlock(gradient.row_count, pool, [&](TokenBlock block) {
    gradient_factor.PackRows(block.GetFirstToken(), block.Slice(gradient));
    result.Prefetch(block);
    block.Prefetch(activations.output.view());
    input_factor.PrefetchBlock(block.GetFirstToken());
    block.GetNext().Prefetch(gradient);
    gradient_factor.PrefetchBlock(block.GetNext().GetFirstToken());
    result.SetRows(block.GetFirstToken(), output_.ComputeInputGradient(block.Slice(gradient), pool),
                   RoundHead);
    input_factor.PackRows(block.GetFirstToken(), block.Slice(activations.output.view()));
  });
  return result;
}

void AttentionLayer::BackpropagateHeads(const HeadMatrix& output_gradient, Activations& activations,
                                        ThreadPool& pool) const {
  const size_t task_count = activations.segments.size() * head_count_;
  std::vector<AttentionGradients> gradients(task_count);
  std::vector<std::atomic<size_t>> finished_counts(task_count / group_size_);
  ForEachHead(activations, group_size_, pool, [&](const Head& head) {
    const auto store_gradient = [&](AttentionOperand operand, size_t first_token,
                                    MatrixView<const float> rows) {
      const auto slice_rows = [&](MatrixView<Bf16> all) {
        return all.SliceRows(first_token, rows.row_count);
      };
      if (operand == AttentionOperand::kValue)
        return RoundToBf16(rows, slice_rows(head.SliceKeys(activations.value.heads)));
      // The kernel's missing ln(2) cancels the log2(e) in the query's scale.
      const bool is_query = operand == AttentionOperand::kQuery;
      rotary_->Rotate(rows,
                      {activations.sequence_length, head.segment.first_token + first_token,
                       is_query ? score_scale_ : std::numbers::ln2_v<float>, /*inverse=*/true},
                      slice_rows(is_query ? head.SliceQueries(activations.query.heads)
                                          : head.SliceKeys(activations.key.heads)));
    };
    const AttentionInputs inputs = head.SliceInputs(activations);
    const AttentionResult result{head.SliceOutput(activations.output.view(), head_size_),
                                 head.SliceStatistics(activations.log_sums.view()),
                                 head.FindSampler(activations)};
    if (group_size_ == 1) {
      return RunAttentionBackward(format_, inputs, result, head.SliceQueries(output_gradient),
                                  store_gradient);
    }
    AttentionGradients& own = gradients[head.task_index];
    own = RunAttentionBackward(format_, inputs, result, head.SliceQueries(output_gradient));
    store_gradient(AttentionOperand::kQuery, 0, std::exchange(own.query, {}).view());
    // The head that finishes last in its group is the last to read the shared keys and values.
    const size_t group = head.task_index / group_size_;
    if (++finished_counts[group] < group_size_) return;
    const AttentionGradients sum =
        SumKeyValueGradients(std::span(gradients).subspan(group * group_size_, group_size_));
    store_gradient(AttentionOperand::kKey, 0, sum.key.view());
    store_gradient(AttentionOperand::kValue, 0, sum.value.view());
  });
}

void AttentionLayer::BackpropagateInputProjections(const Activations& activations,
                                                   MatrixView<float> gradient,
                                                   DeferredGradients& deferred,
                                                   ThreadPool& pool) const {
  const Norm::Deferred norm = norm_.DeferWeightGradient(gradient.row_count, deferred);
  const HeadProjection::Deferred query = query_.DeferWeightGradient(norm.output, deferred);
  const HeadProjection::Deferred key = key_.DeferWeightGradient(norm.output, deferred);
  const HeadProjection::Deferred value = value_.DeferWeightGradient(norm.output, deferred);
  ForEachTokenBlock(gradient.row_count, pool, [&](TokenBlock block) {
    HeadProjection::PrefetchBackward(block, activations.key, key);
    Matrix<float> sum = query_.linear().ComputeInputGradient(
        query_.ComputeLinearGradient(block, activations.query, query), pool);
    HeadProjection::PrefetchBackward(block, activations.value, value);
    key_.linear().AddInputGradient(key_.ComputeLinearGradient(block, activations.key, key),
                                   sum.view(), pool);
    Norm::PrefetchBackward(block, activations.norm, norm);
    block.Prefetch(gradient);
    HeadProjection::PrefetchBackward(block.GetNext(), activations.query, query);
    value_.linear().AddInputGradient(value_.ComputeLinearGradient(block, activations.value, value),
                                     sum.view(), pool);
    norm_.RunBackward(block, sum.view(), activations.norm, norm, gradient);
  });
}

void AttentionLayer::BackpropagateFold(Activations& activations, MatrixView<float> gradient,
                                       DeferredGradients& deferred, ThreadPool& pool) const {
  query_.BackpropagateNorm(activations.query, deferred, pool);
  key_.BackpropagateNorm(activations.key, deferred, pool);
  activations.fold->RunBackward(
      {&query_.linear(), &key_.linear(), &value_.linear()},
      {&activations.query.heads, &activations.key.heads, &activations.value.heads},
      activations.norm, gradient, deferred, pool);
}

}  // namespace farpipe
