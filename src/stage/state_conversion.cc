#include "stage/state_conversion.h"

#include <algorithm>

namespace farpipe {

void CopyParameter(const Parameter& parameter, const Parameter& source, ByteSpan parent_bytes,
                   StateBuilder& builder) {
  FARPIPE_CHECK(parameter.name == source.name &&
                parameter.GetValueCount() == source.GetValueCount());
  for (size_t index = 0; index < kSlotCount; ++index) {
    const auto slot = static_cast<Slot>(index);
    std::span<const float> values = source.GetSlot(parent_bytes, slot);
    if (slot == Slot::kPreviousWeights || slot == Slot::kPredictedWeights) {
      values = source.GetWeights(parent_bytes, slot);
    } else if (slot != Slot::kWeights && parameter.rule != source.rule) {
      values = {};  // The moments of Muon and AdamW have different scales.
    }
    const std::span<float> destination = builder.GetSlot(parameter, slot);
    if (values.empty()) {
      std::ranges::fill(destination, 0.0F);
    } else {
      std::copy_n(values.begin(), destination.size(), destination.begin());
    }
  }
}

StatePtr ConvertParentState(const StageContext& context, const StageContext& parent_context,
                            const StageState& parent, ThreadPool& pool) {
  CodecStatePtr codec_state = parent.codec_state;
  if (context.output_codec && !context.output_codec->SharesStates(*parent_context.output_codec)) {
    codec_state =
        context.output_codec->ConvertState(*parent_context.output_codec, *parent.codec_state, pool);
  } else if (context.output_codec && context.definition->origin.fork.repacks_codec) {
    // A version is packed for one precision. The delayed one must equal that of a loaded next
    // state.
    codec_state = context.output_codec->DecodeState(GetCodecStateBytes(*codec_state), pool);
  }
  Bytes feedback(parent.feedback.span().begin(), parent.feedback.span().end());
  if (context.input_codec && !context.input_codec->SharesStates(*parent_context.input_codec)) {
    feedback = context.input_codec->EncodeFeedback(Step(0), {});
  }
  StateBuilder builder(context, std::move(codec_state), feedback);
  FARPIPE_CHECK(context.parameters.size() == parent_context.parameters.size());
  for (size_t index = 0; index < context.parameters.size(); ++index) {
    CopyParameter(context.parameters[index], parent_context.parameters[index], parent.bytes.span(),
                  builder);
  }
  const std::shared_ptr<StageState> state = std::move(builder).Finish({});
  state->info = parent.info;
  state->parent_run_bytes = parent.bytes;
  return state;
}

}  // namespace farpipe
