// The remaining methods of StageEngine are in initial_state.cc, stage_tasks.cc and stage_update.cc.

#include "stage/stage_engine.h"

#include <algorithm>

#include "stage/fixed_point_loss.h"
#include "stage/microbatch_reader.h"
#include "stage/stage_state.h"
#include "stage/sum_encoding.h"

namespace farpipe {
namespace {

size_t ComputeStateSizeBytes(const StageContext& context) {
  const std::vector<double>& parent_sizes = context.definition->origin.fork.state_sizes_bytes;
  const double parent_size = parent_sizes.empty() ? 0 : parent_sizes.at(context.stage.value());
  return std::max(GetMaxStateSizeBytes(context), static_cast<size_t>(parent_size));
}

}  // namespace

double ComputeValidationLoss(const RunDefinition& definition, int64_t loss_sum) {
  return ComputeMeanLoss(loss_sum, definition.training.validation_microbatches);
}

StageEngine::StageEngine(std::shared_ptr<const RunDefinition> definition, Digest run_id,
                         Stage stage, std::shared_ptr<const Dataset> dataset)
    : context_(std::make_shared<const StageContext>(std::move(definition), run_id, stage)),
      reader_(std::make_shared<const MicrobatchReader>(context_->definition, std::move(dataset))),
      state_size_bytes_(ComputeStateSizeBytes(*context_)) {}

StatePtr StageEngine::DecodeState(SharedBytes bytes, ThreadPool& pool) const {
  const ScopedFlushToZero flush_to_zero;
  return DecodeStageState(*context_, std::move(bytes), pool);
}

CodecPtr StageEngine::DecodeCodec(Step step, SharedBytes bytes, ThreadPool& pool) const {
  const ScopedFlushToZero flush_to_zero;
  FARPIPE_CHECK(context_->input_codec.has_value());
  return context_->input_codec->DecodeVersion(step, std::move(bytes), pool);
}

void StageEngine::VerifyActivationMessage(const StatePtr& state, Step step, Microbatch microbatch,
                                          ByteSpan message, ThreadPool& pool) const {
  if (!context_->output_codec) return;
  context_->output_codec->VerifyOwnMessage(GetCodecVersion(*state->codec_state, step),
                                           MessageKind::kActivation, step, microbatch, message,
                                           pool);
}

void StageEngine::VerifyGradientMessage(const CodecPtr& input_codec, Step step,
                                        Microbatch microbatch, ByteSpan message,
                                        ThreadPool& pool) const {
  if (!context_->input_codec) return;
  context_->input_codec->VerifyOwnMessage(input_codec, MessageKind::kGradient, step, microbatch,
                                          message, pool);
}

std::shared_ptr<GradientSum> StageEngine::CreateSum(Step step) const {
  return std::make_shared<GradientSum>(context_->sum_layout, step);
}

SharedBytes StageEngine::EncodeSum(const GradientSum& sum, bool compact, ThreadPool& pool,
                                   SumShard shard) const {
  return EncodeGradientSum(*context_->sum_layout, {context_->run_id, context_->stage, sum.step()},
                           sum, compact, pool, shard);
}

SharedBytes StageEngine::MergeSums(Step step, std::span<const SharedBytes> sums, bool compact,
                                   ThreadPool& pool, SumShard shard) const {
  return EncodedTotal(*context_->sum_layout, {context_->run_id, context_->stage, step}, sums, pool,
                      shard)
      .Encode(compact, pool);
}

void StageEngine::VerifySum(Step step, const SharedBytes& sum, ThreadPool& pool) const {
  VerifySumValues(*context_->sum_layout, {context_->run_id, context_->stage, step}, sum.span(),
                  pool);
}

}  // namespace farpipe
