#pragma once

#include <string>

#include "config/run_definition.h"

namespace farpipe {

// Returns a notice if a boundary's budget has no room for all of its validation messages, or else
// an empty string.
std::string DescribeRatioShortfall(const RunDefinition& definition);

}  // namespace farpipe
