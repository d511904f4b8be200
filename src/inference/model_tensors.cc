#include "inference/model_tensors.h"

#include <algorithm>
#include <mutex>

#include "base/cpu_count.h"
#include "stage/initial_weights.h"
#include "stage/stage_state.h"

namespace farpipe {
namespace {

StageEngine CreateEngine(const CommittedStep& step, Stage stage) {
  return {std::make_shared<const RunDefinition>(step.definition), step.run_id, stage, nullptr};
}

ModelTensors CreateEmptyModel(const RunDefinition& definition) {
  return {definition, ResolveCompression(definition.compression, definition.GetPipelineShape())};
}

TensorMap ListWeights(const StageContext& context) {
  TensorMap weights;
  const std::vector<TensorSpec> specs = ListTensors(context.shape);
  for (size_t index = 0; index < context.parameters.size(); ++index) {
    const Parameter& parameter = context.parameters[index];
    std::vector<size_t> shape = {parameter.row_count, parameter.column_count};
    if (index < specs.size()) shape = specs[index].GetDimensions();
    weights[parameter.name] = {"F32", shape};
  }
  if (context.anchors && context.stage > Stage(0)) {
    const ConstMatrixView<float> view = context.anchors->GetExpansion();
    weights[GetAnchorExpansionName(context.stage)] = {"F32", {view.row_count, view.column_count}};
  }
  if (context.output_codec && context.output_codec->layout().IsSubspace()) {
    const auto rank = static_cast<size_t>(context.output_codec->layout().rank);
    weights[GetProjectorName(context.stage)] = {"F32", {context.shape.hidden_size, rank}};
  }
  return weights;
}

}  // namespace

TensorMap ListStageWeights(const CommittedStep& step, Stage stage) {
  return ListWeights(CreateEngine(step, stage).context());
}

ModelTensors CollectStageTensors(const CommittedStep& step, Stage stage, ThreadPool& pool) {
  const StageEngine engine = CreateEngine(step, stage);
  const StageContext& context = engine.context();
  const StatePtr state = engine.DecodeState(step.GetState(stage.value()), pool);
  ModelTensors model = CreateEmptyModel(step.definition);
  model.weights = ListWeights(context);
  for (const Parameter& parameter : context.parameters) {
    model.weights.at(parameter.name).bytes = {
        state, AsBytes(parameter.GetSlot(state->bytes.span(), Slot::kWeights))};
  }
  if (const auto entry = model.weights.find(GetAnchorExpansionName(stage));
      entry != model.weights.end()) {
    const ConstMatrixView<float> view = context.anchors->GetExpansion();
    const auto expansion =
        std::make_shared<const std::vector<float>>(view.data, view.GetRow(view.row_count));
    entry->second.bytes = {expansion, AsBytes(std::span(*expansion))};
  }
  if (const auto entry = model.weights.find(GetProjectorName(stage));
      entry != model.weights.end()) {
    // The version that validation uses.
    const CodecPtr codec = GetCodecVersion(
        *state->codec_state, state->info.step + 1 + model.definition.training.GetMaxDelay());
    entry->second.bytes = {codec, AsBytes(GetProjector(*codec))};
    const ByteSpan codec_state = GetCodecStateBytes(*state->codec_state);
    model.codec_states[GetCodecStateName(stage)] = {
        "U8", {codec_state.size()}, SharedBytes(Bytes(codec_state.begin(), codec_state.end()))};
  }
  return model;
}

ModelTensors CollectModelTensors(const CommittedStep& step) {
  ModelTensors model = CreateEmptyModel(step.definition);
  std::mutex mutex;
  // Decoding hashes the whole state, so the stages are decoded concurrently.
  ThreadPool pool(
      step.fetch_state ? 1 : std::min(step.definition.GetStageCount(), CountAvailableCpus()));
  pool.ParallelFor(step.definition.GetStageCount(), [&](size_t stage) {
    ModelTensors part = CollectStageTensors(step, Stage(static_cast<int>(stage)), pool);
    // A copy does not keep the optimizer's state in memory.
    for (auto& [name, tensor] : part.weights) {
      const ByteSpan bytes = tensor.bytes.span();
      if (step.fetch_state) tensor.bytes = SharedBytes(Bytes(bytes.begin(), bytes.end()));
    }
    const std::lock_guard lock(mutex);
    model.weights.merge(part.weights);
    model.codec_states.merge(part.codec_states);
  });
  return model;
}

int64_t GetMaxPositionCount(const RunDefinition& definition) {
  const RopeScaling& scaling = definition.model.rope_scaling;
  int64_t count = definition.model.max_position_embeddings;
  if (count == 0 && scaling.factor > 1)
    count = static_cast<int64_t>(scaling.factor * scaling.original_length);
  // The export has no window, so it computes the model's function only within one.
  const int window = definition.model.sliding_window;
  if (window > 0 && (count == 0 || count > window)) count = window;
  return std::max<int64_t>(count, definition.training.sequence_length);
}

TokenizerUse GetTokenizerUse(const RunDefinition& definition) {
  return {.continues_checkpoint = !definition.origin.initial_weights_digest.empty(),
          .masks_documents = definition.training.mask_documents};
}

}  // namespace farpipe
