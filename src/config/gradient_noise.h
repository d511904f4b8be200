#pragma once

#include "config/run_definition.h"

namespace farpipe {

// Throws Error if the rounding noise, which every boundary multiplies, would overwhelm the first
// stage's gradient. A fork may have as much noise as its `parent`, which is null for a new run.
void CheckGradientNoise(const RunDefinition& definition, const RunDefinition* parent);

}  // namespace farpipe
