#pragma once

#include "data/document_tokens.h"
#include "inference/committed_step.h"
#include "kernels/thread_pool.h"
#include "stage/safetensors.h"

namespace farpipe {

// A trained model without its optimizer state.
struct ModelTensors {
  RunDefinition definition;
  CompressionLayout compression;
  // Aligned F32 tensors: those of ListTensors and, for compressed boundaries, the anchors and
  // projectors (stage/initial_weights.h has their names).
  TensorMap weights;
  TensorMap codec_states;
};

// The tensors share the storage of the step's states.
ModelTensors CollectModelTensors(const CommittedStep& step);

// The same for one stage. The codec's state is a copy.
ModelTensors CollectStageTensors(const CommittedStep& step, Stage stage, ThreadPool& pool);

// Returns the names and shapes of the weights of CollectStageTensors, without reading a state.
TensorMap ListStageWeights(const CommittedStep& step, Stage stage);

// Returns the export's max_position_embeddings.
int64_t GetMaxPositionCount(const RunDefinition& definition);

TokenizerUse GetTokenizerUse(const RunDefinition& definition);

}  // namespace farpipe
