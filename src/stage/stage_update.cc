// The methods of StageEngine that create a state.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/random.h"
#include "stage/attention_scores.h"
#include "stage/fixed_point_loss.h"
#include "stage/initial_subspaces.h"
#include "stage/initial_weights.h"
#include "stage/stage_state.h"
#include "stage/sum_encoding.h"

namespace farpipe {
namespace {

constexpr uint64_t kInitializationPurpose = 0x696e6974;  // "init"

// Keyed by the tensor's name, so that the initial model does not depend on the split into stages.
void InitializeWeights(const StageContext& context, const Parameter& parameter,
                       std::span<float> weights, ThreadPool& pool) {
  const RunDefinition& definition = *context.definition;
  const auto& initial_weights = definition.initial_weights;
  if (initial_weights && initial_weights->ReadTensor(parameter.name, weights)) return;
  if (parameter.name == GetAnchorTableName(context.stage)) {
    if (definition.origin.adapts_initial_subspaces &&
        ReadInitialAnchorTable(definition, context.stage,
                               {weights.data(), parameter.row_count, parameter.column_count})) {
      return;
    }
    Matrix<float> embedding(context.shape.vocab_size, context.shape.hidden_size);
    InitializeWeights(context, DescribeEmbedding(definition), embedding.span(), pool);
    return context.anchors->ProjectRows(embedding.view(), weights, pool);
  }
  const RandomStream random = {definition.training.seed, kInitializationPurpose,
                               ComputeDigest(AsBytes(parameter.name)).low};
  pool.ParallelForRanges(weights.size(), kElementRangeSize, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      weights[index] =
          parameter.initial_mean + parameter.initial_deviation * random.GetNormal(index);
    }
  });
}

CodecStatePtr CreateInitialCodecState(const StageContext& context, ThreadPool& pool) {
  if (!context.output_codec) return nullptr;
  const auto& initial_weights = context.definition->initial_weights;
  const int rank = context.output_codec->layout().rank;
  // The codec's state has the projector before its rounding.
  const SharedBytes state =
      initial_weights ? initial_weights->GetCodecState(context.stage, rank) : SharedBytes();
  if (state.empty() && context.definition->origin.adapts_initial_subspaces) {
    Matrix<float> projector = ReadInitialProjector(*context.definition, context.stage, rank, pool);
    if (projector.row_count() > 0)
      return context.output_codec->CreateInitialState(pool, std::move(projector));
  }
  return context.output_codec->CreateInitialState(pool, state.span());
}

void CopySlot(std::span<const float> source, std::span<float> destination) {
  std::copy_n(source.begin(), destination.size(), destination.begin());
}

// The total gradient and codec terms of one step.
class StepTotal {
 public:
  StepTotal(const SumLayout& layout, Buffer<float> values)
      : layout_(layout), values_(std::move(values)) {}

  MatrixView<float> GetTensor(size_t index) {
    const SummedTensor& tensor = layout_.tensors()[index];
    return {&values_[layout_.GetRowOffset(tensor.first_row)], tensor.row_count,
            tensor.column_count};
  }

  Terms CopyTerms(size_t first_index, size_t end_index) {
    Terms terms;
    for (size_t index = first_index; index < end_index; ++index) {
      const MatrixView<float> term = GetTensor(index);
      terms.emplace_back(term.data, term.GetRow(term.row_count));
    }
    return terms;
  }

  double ComputeNorm(size_t tensor_count, ThreadPool& pool) {
    std::vector<double> square_sums(tensor_count);
    pool.ParallelFor(tensor_count, [&](size_t index) {
      const MatrixView<float> tensor = GetTensor(index);
      square_sums[index] = ComputeSquareSum({tensor.data, tensor.GetRow(tensor.row_count)});
    });
    return std::sqrt(std::accumulate(square_sums.begin(), square_sums.end(), 0.0));
  }

 private:
  const SumLayout& layout_;
  Buffer<float> values_;
};

double ComputeClipScale(const RunDefinition& definition, double gradient_norm) {
  const double limit = definition.optimizer.clip_norm / std::sqrt(definition.GetStageCount());
  return limit > 0 && gradient_norm > limit ? limit / gradient_norm : 1;
}

// Writes every parameter's slots, and returns the metrics.
std::map<std::string, double> UpdateParameters(const StageContext& context,
                                               const StageState& parent, double schedule_factor,
                                               StepTotal& total, StateBuilder& builder,
                                               ThreadPool& pool) {
  const Step step = parent.info.step + 1;
  const double gradient_norm = total.ComputeNorm(context.parameters.size(), pool);
  std::vector<double> square_sums(context.parameters.size());
  pool.ParallelForNested(square_sums.size(), [&](size_t index, ThreadPool& nested_pool) {
    const Parameter& parameter = context.parameters[index];
    const auto get_array = [&](Slot slot) {
      return ArrayUpdate{parameter.GetSlot(parent.bytes.span(), slot),
                         builder.GetSlot(parameter, slot)};
    };
    const ArrayUpdate weights = get_array(Slot::kWeights);
    UpdateTensor(context.definition->optimizer,
                 {.rule = parameter.rule,
                  .step = step - parameter.moment_reset_step,
                  .learning_rate = parameter.peak_learning_rate * schedule_factor,
                  .weight_decay = parameter.weight_decay,
                  .gradient_scale = ComputeClipScale(*context.definition, gradient_norm),
                  .gradient = total.GetTensor(index),
                  .weights = weights,
                  .first_moment = get_array(Slot::kFirstMoment),
                  .second_moment = get_array(Slot::kSecondMoment),
                  .last_update = get_array(Slot::kLastUpdate)},
                 nested_pool);
    CopySlot(weights.before, builder.GetSlot(parameter, Slot::kPreviousWeights));
    square_sums[index] = ComputeSquareSum(weights.after);
  });
  double weight_square_sum = 0;
  for (size_t index = 0; index < square_sums.size(); ++index) {
    weight_square_sum += square_sums[index];
    if (!std::isfinite(weight_square_sum)) {
      throw NonFiniteError(
          "stage {}, step {}: the update of all microbatches makes the norm of {} non-finite",
          context.stage, step, context.parameters[index].name);
    }
  }
  return {{"gradient_norm", gradient_norm}, {"weight_norm", std::sqrt(weight_square_sum)}};
}

}  // namespace

StatePtr StageEngine::CreateInitialState(ThreadPool& pool) const {
  const ScopedFlushToZero flush_to_zero;
  const StageContext& context = *context_;
  const RunDefinition& definition = *context.definition;
  if (definition.origin.fork.step > 0) {
    throw Error(
        "stage {} has no intact checkpoint of step {} or later, which this fork starts from",
        context.stage, definition.origin.fork.step);
  }
  if (!definition.CanStartFrom(Step(0))) {
    throw Error(
        "stage {} has no checkpoint to continue from, and data.initial_weights does not name the "
        "weights that the run started from",
        context.stage);
  }
  StateBuilder builder(
      context, CreateInitialCodecState(context, pool),
      context.input_codec ? context.input_codec->EncodeFeedback(Step(0), {}) : Bytes());
  for (const Parameter& parameter : context.parameters) {
    const std::span<float> weights = builder.GetSlot(parameter, Slot::kWeights);
    InitializeWeights(context, parameter, weights, pool);
    CopySlot(weights, builder.GetSlot(parameter, Slot::kPreviousWeights));
    for (const Slot slot : {Slot::kFirstMoment, Slot::kSecondMoment, Slot::kLastUpdate}) {
      const std::span<float> values = builder.GetSlot(parameter, slot);
      std::fill(values.begin(), values.end(), 0.0F);
    }
  }
  return std::move(builder).Finish({});
}

StatePtr StageEngine::ApplyUpdate(const StatePtr& parent, std::span<const SharedBytes> sums,
                                  const SharedBytes& feedback, ThreadPool& pool) const {
  const ScopedFlushToZero flush_to_zero;
  const StageContext& context = *context_;
  const RunDefinition& definition = *context.definition;
  const SumLayout& layout = *context.sum_layout;
  const Step step = parent->info.step + 1;
  const EncodedTotal encoded(layout, {context.run_id, context.stage, step}, sums, pool);
  if (encoded.microbatches() != MicrobatchSet::CreateFull(definition.training.microbatches)) {
    throw RefusalError(
        "stage {}, step {}: the update needs exactly microbatches 0 to {}, but its "
        "sums contain {} microbatches",
        context.stage, step, definition.training.microbatches - 1, encoded.microbatches().size());
  }
  // The parent stays until its successor commits, but only a repeated task needs these weights.
  (definition.training.update_delay > 0 ? parent->previous_model_cache : parent->model_cache)
      ->Release();
  Digest total_digest;
  StepTotal total(layout, encoded.ConvertToFloats(pool, &total_digest));
  const double schedule_factor =
      ComputeScheduleFactor(definition.optimizer, step, definition.training.steps);

  CodecStatePtr codec_state;
  if (context.output_codec) {
    codec_state = context.output_codec->UpdateState(
        *parent->codec_state,
        total.CopyTerms(context.parameters.size(), context.first_receiver_term), feedback.span(),
        definition.compression.projector_step * definition.optimizer.learning_rate *
            schedule_factor,
        pool);
  }
  Bytes own_feedback;
  if (context.input_codec) {
    own_feedback = context.input_codec->EncodeFeedback(
        step, total.CopyTerms(context.first_receiver_term, context.end_receiver_term));
  }
  StateBuilder builder(context, std::move(codec_state), own_feedback);
  auto metrics = UpdateParameters(context, *parent, schedule_factor, total, builder, pool);
  if (context.HasAttentionScoreTerm()) {
    AddAttentionScoreMetrics(definition, total.GetTensor(context.end_receiver_term)(0, 0),
                             parent->info.metrics, metrics);
  }
  const ScalarSums& scalars = encoded.scalars();
  const std::shared_ptr<StageState> state = std::move(builder).Finish(
      {.step = step,
       .parent_digest = parent->info.digest,
       .input_boundary_digest = scalars.input_boundary_digest,
       .output_boundary_digest = scalars.output_boundary_digest,
       .loss = ComputeMeanLoss(scalars.loss, definition.training.microbatches),
       .metrics = std::move(metrics)});
  state->total_digest = total_digest;
  if (definition.training.update_delay > 0) state->previous_model_cache = parent->model_cache;
  return state;
}

}  // namespace farpipe
