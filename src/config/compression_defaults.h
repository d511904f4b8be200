#pragma once

// The defaults of [compression] that depend on the rest of a new run's definition.
// journal/codec-standard-model.md has the measurements behind them.

#include "config/run_definition.h"

namespace farpipe {

// The subspace method keeps the loss within 3% only if Muon shapes the weights around the subspace
// from the first step, and the anchor tables are wide enough.
bool SuitsSubspaceMethod(const RunDefinition& definition);
// Other runs get a standard model, unless their settings describe a subspace.
void SetDefaultMethod(RunDefinition& definition);
// A standard model has about 2 bits per value, at which the gradients' rounding costs loss.
void SetDefaultErrorDiffusion(RunDefinition& definition);
void SetDefaultCompactAxes(RunDefinition& definition);
// A narrow model loses more by a low rank than by rounding.
void SetDefaultHighRank(RunDefinition& definition);
// A projector needs only a sample of a large step's rows.
void SetDefaultProjectorRowInterval(RunDefinition& definition);
// Folding saves time only in wide layers of a subspace model with large steps and microbatches.
void SetDefaultFoldBases(RunDefinition& definition);
// Only trained weights have principal axes for a projector to find.
void SetDefaultCalibrationSteps(RunDefinition& definition);
// Narrows the anchor tables of a large vocabulary, so that their size does not grow with it.
void SetDefaultAnchorRank(RunDefinition& definition);

// AdamW's rate is far lower than the rate at which Muon's runs train their tables.
void SetDefaultAnchorRateScale(RunDefinition& definition);
// Trained anchor tables keep their basis.
void SetDefaultAxisAlignment(RunDefinition& definition);

}  // namespace farpipe
