#pragma once

// The defaults of [optimizer] for AdamW and for trained weights. The fields' initializers suit
// Muon from scratch. journal/trained-weights.md has the measurements.

#include "config/run_definition.h"

namespace farpipe {

// Makes each update a fixed share of the weights, whose scale differs tenfold between checkpoints.
void SetDefaultLearningRate(RunDefinition& definition);

// With Muon, give AdamW's tensors updates of the same size as those of the layers' matrices.
void SetDefaultEmbeddingRateScale(RunDefinition& definition);
void SetDefaultHeadRateScale(RunDefinition& definition);
void SetDefaultGainRateScale(RunDefinition& definition);

}  // namespace farpipe
