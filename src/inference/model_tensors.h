#pragma once

#include "data/document_tokens.h"
#include "inference/committed_step.h"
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

  bool IsCompressed() const { return !codec_states.empty(); }
};

// The tensors share the storage of the step's states.
ModelTensors CollectModelTensors(const CommittedStep& step);

TokenizerUse GetTokenizerUse(const RunDefinition& definition);

}  // namespace farpipe
