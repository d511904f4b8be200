#pragma once

#include <optional>
#include <string>

#include "config/run_definition.h"

namespace farpipe {

// Estimates by how many percent compression raises the validation loss, from the runs of
// docs/benchmarks.md. Returns nothing if a boundary has a ratio or settings that those runs do not
// cover.
std::optional<double> EstimateLossGapPercent(const RunDefinition& definition);

// Returns the notice for the start of a run whose loss may be more than 3% above that of
// uncompressed training, or an empty string.
std::string DescribeLossRisk(const RunDefinition& definition);

}  // namespace farpipe
