#include "stage/stage_update.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "stage/attention_scores.h"
#include "stage/fixed_point_loss.h"
#include "stage/folded_sums.h"
#include "stage/sum_encoding.h"

namespace farpipe {
namespace {

double ComputeClipScale(const StageContext& context, std::span<const double> square_sums) {
  const RunDefinition& definition = *context.definition;
  const size_t group_count = definition.GetStageCount() * context.sum_layout->GetSegmentCount();
  const double limit = definition.optimizer.clip_norm / std::sqrt(group_count);
  const double norm = std::sqrt(std::accumulate(square_sums.begin(), square_sums.end(), 0.0));
  return limit > 0 && norm > limit ? limit / norm : 1;
}

std::span<const float> GetValues(MatrixView<float> tensor) {
  return {tensor.data, tensor.GetRow(tensor.row_count)};
}

// Only the undelayed microbatches respond to the last update. This weight gives them together the
// share of Muon's direction that all microbatches have in a synchronous step.
float ComputeNesterovWeight(const StageContext& context) {
  constexpr double kCorrectionScale = 1;  // See journal/delayed-microbatches.md.
  const RunDefinition& definition = *context.definition;
  if (!definition.HasPartialDelay()) return 1;
  const double delayed_share =
      std::min(0.5, static_cast<double>(definition.CountDelayedMicrobatches(context.stage)) /
                        definition.training.microbatches);
  return static_cast<float>(1 + kCorrectionScale * (1 + definition.optimizer.momentum) *
                                    delayed_share / (1 - delayed_share));
}

// Assumes that the next update repeats the last one. `predicted` may be empty.
void PredictWeights(std::span<const float> before, std::span<const float> after,
                    std::span<float> predicted) {
  for (size_t i = 0; i < predicted.size(); ++i) predicted[i] = after[i] + (after[i] - before[i]);
}

}  // namespace

StageUpdate::StageUpdate(const StageContext& context, StatePtr parent,
                         std::span<const SharedBytes> sums, const SharedBytes& feedback,
                         ThreadPool& pool, SumShard segment)
    : context_(context),
      parent_(std::move(parent)),
      step_(parent_->info.step + 1),
      schedule_factor_(ComputeScheduleFactor(context.definition->optimizer, step_,
                                             context.definition->training.steps)),
      decoded_begin_(context.parameters.size()),
      updated_begin_(decoded_begin_),
      gradient_square_sums_(context.parameters.size()),
      clip_scales_(context.parameters.size()),
      weight_square_sums_(context.parameters.size()) {
  const ScopedFlushToZero flush_to_zero;
  const RunDefinition& definition = *context.definition;
  // The parent stays until its successor commits, but only a repeated task needs these weights.
  parent_->previous_model_cache->Release();
  if (definition.training.update_delay == 0) parent_->model_cache->Release();
  total_ = std::make_shared<Buffer<float>>(context.total_layout.value_count);
  DecodeSegment(segment, sums, pool);

  CodecStatePtr codec_state;
  if (context.output_codec) {
    codec_state = context.output_codec->UpdateState(
        *parent_->codec_state, CopyTerms(context.parameters.size(), context.first_receiver_term),
        feedback.span(),
        definition.compression.projector_step * definition.optimizer.learning_rate *
            schedule_factor_,
        pool);
  }
  Bytes own_feedback;
  if (context.input_codec) {
    own_feedback = context.input_codec->EncodeFeedback(
        step_, CopyTerms(context.first_receiver_term, context.end_receiver_term));
  }
  builder_.emplace(context, std::move(codec_state), own_feedback);
}

void StageUpdate::DecodeSegment(SumShard segment, std::span<const SharedBytes> sums,
                                ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  const SumLayout& layout = *context_.sum_layout;
  const int microbatch_count = context_.definition->training.microbatches;
  const EncodedTotal encoded(layout, {context_.run_id, context_.stage, step_}, sums, pool, segment);
  if (encoded.microbatches() != MicrobatchSet::CreateFull(microbatch_count)) {
    throw RefusalError(
        "stage {}, step {}: the update needs exactly microbatches 0 to {}, but its "
        "sums contain {} microbatches",
        context_.stage, step_, microbatch_count - 1, encoded.microbatches().size());
  }
  total_digest_ = total_digest_ + encoded.ConvertToFloats(total_->span(), pool);
  UnfoldTotal(context_, *parent_, total_->span(), pool, segment);
  if (segment.HasScalars()) scalars_ = encoded.scalars();

  const IndexRange parameters = GetParameterRange(segment);
  FARPIPE_CHECK(parameters.end == decoded_begin_);
  decoded_begin_ = parameters.begin;
  pool.ParallelFor(parameters.size(), [&](size_t position) {
    const size_t index = parameters[position];
    gradient_square_sums_[index] = ComputeSquareSum(GetValues(GetTensor(index)));
  });
  for (size_t segment_index = 0; segment_index < layout.GetSegmentCount(); ++segment_index) {
    if (!segment.Contains(layout.GetSegment(segment_index))) continue;
    const IndexRange group = GetParameterRange(layout.GetSegment(segment_index));
    std::ranges::fill(
        std::span(clip_scales_).subspan(group.begin, group.size()),
        ComputeClipScale(context_,
                         std::span(gradient_square_sums_).subspan(group.begin, group.size())));
  }
}

IndexRange StageUpdate::GetParameterRange(SumShard segment) const {
  const IndexRange tensors = context_.sum_layout->GetTensorRange(segment);
  return {tensors.begin, std::min(tensors.end, context_.parameters.size())};
}

MatrixView<float> StageUpdate::GetTensor(size_t index) {
  return context_.total_layout.GetTensor(total_->span(), index);
}

Terms StageUpdate::CopyTerms(size_t first_index, size_t end_index) {
  Terms terms;
  for (size_t index = first_index; index < end_index; ++index) {
    const std::span<const float> values = GetValues(GetTensor(index));
    terms.emplace_back(values.begin(), values.end());
  }
  return terms;
}

TensorUpdate StageUpdate::DescribeTensorUpdate(size_t index) {
  const Parameter& parameter = context_.parameters[index];
  const auto get_array = [&](Slot slot) {
    return ArrayUpdate{parameter.GetSlot(parent_->bytes.span(), slot),
                       builder_->GetSlot(parameter, slot)};
  };
  return {.rule = parameter.rule,
          .step = step_ - parameter.moment_reset_step,
          .learning_rate = parameter.peak_learning_rate * schedule_factor_,
          .weight_decay = parameter.weight_decay,
          .gradient_scale = clip_scales_[index],
          .nesterov_weight = ComputeNesterovWeight(context_),
          .gradient = GetTensor(index),
          .weights = get_array(Slot::kWeights),
          .first_moment = get_array(Slot::kFirstMoment),
          .second_moment = get_array(Slot::kSecondMoment),
          .last_update = get_array(Slot::kLastUpdate)};
}

void StageUpdate::FinishParameter(size_t index) {
  const Parameter& parameter = context_.parameters[index];
  const std::span<float> previous_weights = builder_->GetSlot(parameter, Slot::kPreviousWeights);
  std::copy_n(
      parameter.GetWeights(parent_->bytes.span(), GetDelayedSlot(*context_.definition)).begin(),
      previous_weights.size(), previous_weights.begin());
  PredictWeights(parameter.GetSlot(parent_->bytes.span(), Slot::kWeights),
                 builder_->GetSlot(parameter, Slot::kWeights),
                 builder_->GetSlot(parameter, Slot::kPredictedWeights));
  weight_square_sums_[index] = ComputeSquareSum(builder_->GetSlot(parameter, Slot::kWeights));
}

void StageUpdate::UpdateParameters(ThreadPool& pool) {
  const IndexRange parameters{decoded_begin_, std::exchange(updated_begin_, decoded_begin_)};
  pool.ParallelForNested(parameters.size(), [&](size_t position, ThreadPool& nested_pool) {
    const size_t index = parameters[position];
    UpdateTensor(context_.definition->optimizer, DescribeTensorUpdate(index), nested_pool);
    FinishParameter(index);
  });
}

std::vector<MatrixInput> StageUpdate::PrepareMatrices(ThreadPool& pool) {
  const OptimizerSettings& settings = context_.definition->optimizer;
  std::vector<Digest> digests(context_.parameters.size());
  pool.ParallelForNested(digests.size(), [&](size_t index, ThreadPool& nested_pool) {
    const TensorUpdate update = DescribeTensorUpdate(index);
    if (update.rule == UpdateRule::kMuon) {
      ComputeMuonInput(settings, update, nested_pool);
      digests[index] = ComputeDigest(AsBytes(GetValues(update.gradient)));
    } else {
      UpdateTensor(settings, update, nested_pool);
      FinishParameter(index);
    }
  });
  std::vector<MatrixInput> inputs;
  for (size_t index = 0; index < digests.size(); ++index) {
    if (context_.parameters[index].rule != UpdateRule::kMuon) continue;
    matrix_parameters_.push_back(index);
    inputs.push_back({total_, GetTensor(index), digests[index]});
  }
  return inputs;
}

void StageUpdate::ApplyDirection(size_t matrix_index, ByteSpan direction, ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  const size_t index = matrix_parameters_.at(matrix_index);
  TensorUpdate update = DescribeTensorUpdate(index);
  Matrix<float> values(update.gradient.row_count, update.gradient.column_count);
  DecodeDirection(direction, values.span(), pool);
  update.gradient = values.view();
  ApplyMuonDirection(update, pool);
  FinishParameter(index);
}

double StageUpdate::ComputeWeightNorm() const {
  double square_sum = 0;
  for (size_t index = 0; index < weight_square_sums_.size(); ++index) {
    square_sum += weight_square_sums_[index];
    if (!std::isfinite(square_sum)) {
      throw NonFiniteError(
          "stage {}, step {}: the update of all microbatches makes the norm of {} non-finite",
          context_.stage, step_, context_.parameters[index].name);
    }
  }
  return std::sqrt(square_sum);
}

StatePtr StageUpdate::Finish() && {
  const ScopedFlushToZero flush_to_zero;
  const RunDefinition& definition = *context_.definition;
  FARPIPE_CHECK(decoded_begin_ == 0);
  const double gradient_norm =
      std::sqrt(std::accumulate(gradient_square_sums_.begin(), gradient_square_sums_.end(), 0.0));
  std::map<std::string, double> metrics{{"gradient_norm", gradient_norm},
                                        {"weight_norm", ComputeWeightNorm()}};
  if (context_.HasAttentionScoreTerm()) {
    AddAttentionScoreMetrics(definition, GetTensor(context_.end_receiver_term)(0, 0),
                             *parent_->info.metrics, metrics);
  }
  const std::shared_ptr<StageState> state = std::move(*builder_).Finish(
      {.step = step_,
       .parent_digest = parent_->info.digest,
       .input_boundary_digest = scalars_.input_boundary_digest,
       .output_boundary_digest = scalars_.output_boundary_digest,
       .loss = ComputeMeanLoss(scalars_.loss, definition.training.microbatches),
       .metrics = StateMetrics(std::move(metrics))});
  state->total_digest = total_digest_;
  if (definition.training.GetMaxDelay() > 0)
    state->previous_model_cache = parent_->GetModelCache(GetDelayedSlot(definition));
  return state;
}

StatePtr StageEngine::ApplyUpdate(const StatePtr& parent, std::span<const SharedBytes> sums,
                                  const SharedBytes& feedback, ThreadPool& pool) const {
  StageUpdate update(*context_, parent, sums, feedback, pool);
  update.UpdateParameters(pool);
  return std::move(update).Finish();
}

}  // namespace farpipe
