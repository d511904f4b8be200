#pragma once

#include <cstddef>
#include <vector>

#include "config/run_definition.h"

namespace farpipe {

size_t CountStageParameters(const RunDefinition& definition, Stage stage);

// Throws Error if this machine cannot hold even the weights and gradient sums of one replica per
// element of `stages`. The exact estimates need a StageEngine, which takes seconds to build for a
// huge model.
void CheckWeightsFitMemory(const RunDefinition& definition, const std::vector<Stage>& stages);

}  // namespace farpipe
