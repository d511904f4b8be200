#pragma once

#include <string>

#include "config/run_definition.h"

namespace farpipe {

// Whether a boundary is part of the model, so that the export needs its own model file.
bool IsSubspaceModel(const RunDefinition& definition);

// Names the method, and the programs that can load the export.
std::string DescribeMethod(const RunDefinition& definition);

}  // namespace farpipe
