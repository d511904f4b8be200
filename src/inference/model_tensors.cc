#include "inference/model_tensors.h"

#include <algorithm>
#include <mutex>

#include "base/cpu_count.h"
#include "stage/initial_weights.h"
#include "stage/stage_state.h"

namespace farpipe {
namespace {

void AddStageTensors(const StageEngine& engine, const StatePtr& state, ModelTensors& model) {
  const StageContext& context = engine.context();
  const auto add_weight = [&](const std::string& name, std::vector<size_t> shape,
                              std::shared_ptr<const void> owner, std::span<const float> values) {
    model.weights[name] = {"F32", std::move(shape), {std::move(owner), AsBytes(values)}};
  };
  const std::vector<TensorSpec> specs = ListTensors(context.shape);
  for (size_t index = 0; index < context.parameters.size(); ++index) {
    const Parameter& parameter = context.parameters[index];
    std::vector<size_t> shape = {parameter.row_count, parameter.column_count};
    if (index < specs.size()) shape = specs[index].GetDimensions();
    add_weight(parameter.name, shape, state,
               parameter.GetSlot(state->bytes.span(), Slot::kWeights));
  }
  if (context.anchors && context.stage > Stage(0)) {
    const ConstMatrixView<float> view = context.anchors->GetExpansion();
    const auto expansion =
        std::make_shared<const std::vector<float>>(view.data, view.GetRow(view.row_count));
    add_weight(GetAnchorExpansionName(context.stage), {view.row_count, view.column_count},
               expansion, *expansion);
  }
  if (context.output_codec && context.output_codec->layout().IsSubspace()) {
    // The version that validation uses.
    const CodecPtr codec = GetCodecVersion(
        *state->codec_state, state->info.step + 1 + model.definition.training.update_delay);
    const auto rank = static_cast<size_t>(context.output_codec->layout().rank);
    add_weight(GetProjectorName(context.stage), {context.shape.hidden_size, rank}, codec,
               GetProjector(*codec));
    const ByteSpan codec_state = GetCodecStateBytes(*state->codec_state);
    model.codec_states[GetCodecStateName(context.stage)] = {
        "U8", {codec_state.size()}, {state, codec_state}};
  }
}

}  // namespace

ModelTensors CollectModelTensors(const CommittedStep& step) {
  const auto definition = std::make_shared<const RunDefinition>(step.definition);
  ModelTensors model{*definition,
                     ResolveCompression(definition->compression, definition->GetPipelineShape())};
  std::mutex mutex;
  // Decoding hashes the whole state, so the stages are decoded concurrently.
  ThreadPool pool(std::min(definition->GetStageCount(), CountAvailableCpus()));
  pool.ParallelFor(step.state_bytes.size(), [&](size_t stage) {
    const StageEngine engine(definition, step.run_id, Stage(static_cast<int>(stage)), nullptr);
    const StatePtr state = engine.DecodeState(step.state_bytes[stage], pool);
    const std::lock_guard lock(mutex);
    AddStageTensors(engine, state, model);
  });
  return model;
}

TokenizerUse GetTokenizerUse(const RunDefinition& definition) {
  return {.continues_checkpoint = !definition.origin.initial_weights_digest.empty(),
          .masks_documents = definition.training.mask_documents};
}

}  // namespace farpipe
