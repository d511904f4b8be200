// StageEngine::CreateInitialState.

#include <algorithm>

#include "base/random.h"
#include "stage/initial_subspaces.h"
#include "stage/initial_weights.h"
#include "stage/stage_state.h"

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
    CopySlot(weights, builder.GetSlot(parameter, Slot::kPredictedWeights));
    for (const Slot slot : {Slot::kFirstMoment, Slot::kSecondMoment, Slot::kLastUpdate}) {
      const std::span<float> values = builder.GetSlot(parameter, slot);
      std::fill(values.begin(), values.end(), 0.0F);
    }
  }
  return std::move(builder).Finish({});
}

}  // namespace farpipe
