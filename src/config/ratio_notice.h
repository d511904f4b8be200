#pragma once

#include <string>

#include "config/run_definition.h"

namespace farpipe {

// Returns a lower bound on the ratio that `boundary` reaches in its worse direction, over the steps
// that the run computes and their validations. It is rounded down to two decimals.
double ComputeReachedRatio(const RunDefinition& definition, const BoundaryLayout& boundary,
                           Auditing auditing);

// Returns a notice about the boundary that validation takes furthest below its ratio, or an empty
// string if every boundary meets its ratio.
std::string DescribeRatioShortfall(const RunDefinition& definition);

}  // namespace farpipe
