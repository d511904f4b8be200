#pragma once

#include <memory>
#include <mutex>

#include "model/stage_model.h"
#include "stage/stage_context.h"
#include "stage/stage_engine.h"

namespace farpipe {

struct StageFolds;

// One version of a stage's weights in the kernels' layouts, prepared on first use: a state that is
// only saved or sent never needs it. Thread-safe.
class ModelCache {
 public:
  // Every call must name the same values.
  std::shared_ptr<const StageModel> GetModel(const StageContext& context, ByteSpan state_bytes,
                                             Slot slot, ThreadPool& pool);
  // The same for the folds with these codec versions. Only the latest ones are kept.
  std::shared_ptr<const StageFolds> GetFolds(const StageContext& context, ByteSpan state_bytes,
                                             Slot slot, const CodecPtr& input_version,
                                             const CodecPtr& output_version, ThreadPool& pool);
  // Frees the model once its users are done. A later GetModel prepares it again.
  void Release();

 private:
  std::mutex mutex_;
  std::shared_ptr<const StageModel> model_;
  std::shared_ptr<const StageFolds> folds_;
};

// The canonical encoding is the state's only copy of its tensors.
class StageState {
 public:
  StateInfo info;
  SharedBytes bytes;
  // Set in the state that a fork starts from: the committed encoding, of which `bytes` is a copy in
  // the fork's layout.
  SharedBytes parent_run_bytes;
  CodecStatePtr codec_state;  // Null on the last stage.
  SharedBytes feedback;       // Empty on the first stage.
  Digest total_digest;        // See GetTotalDigest.
  std::shared_ptr<ModelCache> model_cache = std::make_shared<ModelCache>();
  // For Slot::kPreviousWeights. Shared with the parent state, which has the same values.
  std::shared_ptr<ModelCache> previous_model_cache = std::make_shared<ModelCache>();
  std::shared_ptr<ModelCache> predicted_model_cache = std::make_shared<ModelCache>();

  const std::shared_ptr<ModelCache>& GetModelCache(Slot slot) const {
    if (slot == Slot::kWeights) return model_cache;
    return slot == Slot::kPreviousWeights ? previous_model_cache : predicted_model_cache;
  }
};

// The slot of state n with the weights for the delayed microbatches of step n + 2.
inline Slot GetDelayedSlot(const RunDefinition& definition) {
  return definition.HasPartialDelay() ? Slot::kPredictedWeights : Slot::kWeights;
}

// Assembles a new state in place.
class StateBuilder {
 public:
  StateBuilder(const StageContext& context, CodecStatePtr codec_state, ByteSpan feedback);

  // The caller must write every slot of every parameter.
  std::span<float> GetSlot(const Parameter& parameter, Slot slot) {
    return parameter.GetSlot(buffer_.span(), slot);
  }

  // Fills in the run, the stage, the codec's metrics and the digest of `info`.
  std::shared_ptr<StageState> Finish(StateInfo info) &&;

 private:
  const StageContext& context_;
  CodecStatePtr codec_state_;
  size_t feedback_size_bytes_;
  Buffer<uint8_t> buffer_;
};

// See StageEngine::DecodeState.
StatePtr DecodeStageState(const StageContext& context, SharedBytes bytes, ThreadPool& pool);

// The lines of ListDefinition and one for each parameter, terminated by zeros up to a multiple of
// 64 bytes.
Bytes EncodeStateDefinition(const StageContext& context);
// Returns the definition that a verified state encoding carries.
RunDefinition ReadStateDefinition(ByteSpan state_bytes);

// An upper bound on the size of the encoding.
size_t GetMaxStateSizeBytes(const StageContext& context);

}  // namespace farpipe
