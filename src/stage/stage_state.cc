#include "stage/stage_state.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "config/config.h"
#include "stage/shared_buffer.h"
#include "stage/stage_folds.h"
#include "stage/state_conversion.h"
#include "stage/state_format.h"

namespace farpipe {
namespace {

// After the parameters come this length, the codec's state, and the feedback.
using CodecStateSize = uint64_t;

SharedBytes AlignForFloats(SharedBytes bytes) {
  if (reinterpret_cast<uintptr_t>(bytes.span().data()) % alignof(float) == 0) return bytes;
  return SharedBytes(Bytes(bytes.span().begin(), bytes.span().end()));
}

constexpr std::string_view kTensorPrefix = "tensor ";
constexpr std::array<std::string_view, kSlotCount> kSlotNames = {
    "weights",          "first_moment", "second_moment",
    "previous_weights", "last_update",  "predicted_weights"};

// Splits the text before the first zero into the definition and the list of tensors.
std::pair<std::string_view, std::string_view> SplitStoredText(ByteSpan bytes) {
  const std::string_view text = AsText(bytes).substr(0, AsText(bytes).find('\0'));
  const size_t size = std::min(text.find(fmt::format("\n{}", kTensorPrefix)), text.size());
  return {text.substr(0, size), text.substr(size)};
}

// Forks share the run ID in their states, so only the definition tells them apart.
void CheckStoredDefinition(const StageContext& context, ByteSpan state_bytes) {
  const auto [definition, tensors] = SplitStoredText(state_bytes.subspan(kStateHeaderBytes));
  const auto [expected_definition, expected_tensors] = SplitStoredText(context.encoded_definition);
  if (context.definition->origin.fork.step > 0 && definition != expected_definition) {
    throw Error("the state of stage {} belongs to another fork of the run", context.stage);
  }
  if (tensors != expected_tensors) {
    throw Error("the state of stage {} lists other tensors than its definition implies",
                context.stage);
  }
}

std::vector<std::span<const float>> ListModelValues(const StageContext& context,
                                                    ByteSpan state_bytes, Slot slot) {
  std::vector<std::span<const float>> tensors;
  for (size_t index = 0; index < context.model_tensor_count; ++index) {
    tensors.push_back(context.parameters[index].GetWeights(state_bytes, slot));
  }
  return tensors;
}

}  // namespace

const StateInfo& GetStateInfo(const StageState& state) { return state.info; }

SharedBytes GetStateBytes(const StatePtr& state) {
  return state->parent_run_bytes.empty() ? state->bytes : state->parent_run_bytes;
}

SharedBytes GetFeedbackBytes(const StatePtr& state) { return state->feedback; }

Digest GetTotalDigest(const StageState& state) { return state.total_digest; }

SharedBytes GetCodecBytes(const StatePtr& state, Step step) {
  FARPIPE_CHECK(state->codec_state != nullptr);
  return GetCodecBytes(*GetCodecVersion(*state->codec_state, step));
}

std::shared_ptr<const StageModel> ModelCache::GetModel(const StageContext& context,
                                                       ByteSpan state_bytes, Slot slot,
                                                       ThreadPool& pool) {
  const std::unique_lock lock = pool.RunTasksUntilLocked(mutex_);
  if (!model_) {
    model_ = std::make_shared<const StageModel>(context.shape,
                                                ListModelValues(context, state_bytes, slot), pool);
  }
  return model_;
}

std::shared_ptr<const StageFolds> ModelCache::GetFolds(const StageContext& context,
                                                       ByteSpan state_bytes, Slot slot,
                                                       const CodecPtr& input_version,
                                                       const CodecPtr& output_version,
                                                       ThreadPool& pool) {
  const std::unique_lock lock = pool.RunTasksUntilLocked(mutex_);
  if (!folds_ || !folds_->UsesVersions(input_version, output_version)) {
    const StageParameters parameters(context.shape, ListModelValues(context, state_bytes, slot));
    folds_ = std::make_shared<const StageFolds>(context, parameters, input_version, output_version,
                                                pool);
  }
  return folds_;
}

void ModelCache::Release() {
  const std::lock_guard lock(mutex_);
  model_.reset();
  folds_.reset();
}

StateBuilder::StateBuilder(const StageContext& context, CodecStatePtr codec_state,
                           ByteSpan feedback)
    : context_(context),
      codec_state_(std::move(codec_state)),
      feedback_size_bytes_(feedback.size()) {
  const ByteSpan codec_bytes = codec_state_ ? GetCodecStateBytes(*codec_state_) : ByteSpan();
  const CodecStateSize codec_size = codec_bytes.size();
  buffer_ = Buffer<uint8_t>(context.parameters_end_bytes + sizeof(codec_size) + codec_size +
                            feedback.size());
  std::copy(context.encoded_definition.begin(), context.encoded_definition.end(),
            &buffer_[kStateHeaderBytes]);
  uint8_t* end = &buffer_[context.parameters_end_bytes];
  for (const ByteSpan part : {AsBytes(std::span(&codec_size, 1)), codec_bytes, feedback}) {
    end = std::copy(part.begin(), part.end(), end);
  }
}

std::shared_ptr<StageState> StateBuilder::Finish(StateInfo info) && {
  info.run_id = context_.run_id;
  info.stage = context_.stage;
  if (codec_state_) {
    const auto& codec_metrics = GetCodecMetrics(*codec_state_);
    std::map<std::string, double> metrics = *info.metrics;
    metrics.insert(codec_metrics.begin(), codec_metrics.end());
    info.metrics = StateMetrics(std::move(metrics));
  }
  info.digest = WriteStateHeader(info, buffer_.span());

  auto state = std::make_shared<StageState>();
  state->info = std::move(info);
  state->bytes = ShareBuffer(std::move(buffer_));
  state->codec_state = std::move(codec_state_);
  // A copy, so that a holder of the feedback does not keep the whole state in memory.
  const ByteSpan feedback = state->bytes.span().last(feedback_size_bytes_);
  state->feedback = SharedBytes(Bytes(feedback.begin(), feedback.end()));
  return state;
}

StatePtr DecodeStageState(const StageContext& context, SharedBytes bytes, ThreadPool& pool) {
  auto state = std::make_shared<StageState>();
  state->info = ParseStateInfo(bytes.span());
  if (state->info.run_id != context.run_id || state->info.stage != context.stage) {
    throw Error("expected a state of run {}, stage {}, but found one of run {}, stage {}",
                context.run_id.ToHex(), context.stage, state->info.run_id.ToHex(),
                state->info.stage);
  }
  const Step fork_step(context.definition->origin.fork.step);
  if (fork_step > Step(0) && state->info.step == fork_step) {
    const StageContext parent_context(
        std::make_shared<const RunDefinition>(ReadStateDefinition(bytes.span())), context.run_id,
        context.stage);
    FARPIPE_CHECK(Step(parent_context.definition->origin.fork.step) < fork_step);
    if (parent_context.definition->model.layers_per_stage !=
        context.definition->model.layers_per_stage) {
      throw Error(
          "cannot recompute step {}, at which `farpipe fork --output` moved layers between the "
          "stages; repeat that command",
          fork_step + 1);
    }
    return ConvertParentState(context, parent_context,
                              *DecodeStageState(parent_context, std::move(bytes), pool), pool);
  }
  CheckStoredDefinition(context, bytes.span());
  state->bytes = AlignForFloats(std::move(bytes));

  CodecStateSize codec_size = 0;
  const size_t codec_offset = context.parameters_end_bytes + sizeof(codec_size);
  const ByteSpan encoding = state->bytes.span();
  if (encoding.size() >= codec_offset) {
    std::memcpy(&codec_size, &encoding[context.parameters_end_bytes], sizeof(codec_size));
  }
  if (encoding.size() < codec_offset || codec_size > encoding.size() - codec_offset) {
    throw Error("the state of stage {} has {} bytes, which is too few for the model", context.stage,
                encoding.size());
  }
  if (context.output_codec) {
    state->codec_state =
        context.output_codec->DecodeState(encoding.subspan(codec_offset, codec_size), pool);
  }
  const ByteSpan feedback = encoding.subspan(codec_offset + codec_size);
  state->feedback = SharedBytes(Bytes(feedback.begin(), feedback.end()));
  return state;
}

Bytes EncodeStateDefinition(const StageContext& context) {
  const RunDefinition& definition = *context.definition;
  constexpr size_t kAlignmentBytes = 64;
  std::string text = fmt::format("{}\n", fmt::join(ListDefinition(definition), "\n"));
  if (!IsLegacyDefinition(definition)) {  // Otherwise the state must keep the bytes of 0.1.0.
    for (const Parameter& parameter : context.parameters) {
      text += fmt::format("{}{} {} {}", kTensorPrefix, parameter.name, parameter.row_count,
                          parameter.column_count);
      for (size_t slot = 0; slot < kSlotCount; ++slot) {
        if (context.HasSlot(parameter, static_cast<Slot>(slot)))
          text += fmt::format(" {}", kSlotNames[slot]);
      }
      text += "\n";
    }
  }
  Bytes bytes(text.begin(), text.end());
  bytes.resize(RoundUp(bytes.size() + 1, kAlignmentBytes));
  return bytes;
}

RunDefinition ReadStateDefinition(ByteSpan state_bytes) {
  std::istringstream text(
      std::string(SplitStoredText(state_bytes.subspan(kStateHeaderBytes)).first));
  std::vector<std::string> lines;
  for (std::string line; std::getline(text, line);) lines.push_back(line);
  return ParseDefinition(lines);
}

size_t GetMaxStateSizeBytes(const StageContext& context) {
  return context.parameters_end_bytes + sizeof(CodecStateSize) +
         (context.output_codec ? context.output_codec->GetStateSizeBytes() : 0) +
         (context.input_codec ? context.input_codec->layout().backward.sync_size_bytes : 0);
}

}  // namespace farpipe
