#pragma once

#include <optional>
#include <string>

#include "config/run_definition.h"

namespace farpipe {

// Whether the runs of docs/benchmarks.md cover sampling with this optimizer and precision.
bool IsSampledBackwardMeasured(const RunDefinition& definition);

// Selects the sampled backward pass where it has been measured, and where compression leaves enough
// of the 3% limit (journal/sampled-backward-default.md). `definition` is valid, and has all other
// defaults.
void SetDefaultBackward(RunDefinition& definition);
// Sets training.product_bits, which follows training.backward.
void SetDefaultProductBits(RunDefinition& definition);

// Delayed microbatches need Muon, a moderate learning rate, and twice as many microbatches. Returns
// whether `fork` fails one of these conditions that `base` meets.
bool FailsFurtherDelayCondition(const RunDefinition& base, const RunDefinition& fork);

// Delays half of the microbatches where that has been measured and can shorten a step. Follows
// SetDefaultBackward.
void SetDefaultDelayedMicrobatches(RunDefinition& definition);

// Estimates by how many percent compression, sampling and delayed microbatches raise the validation
// loss, from the runs of docs/benchmarks.md. Returns nothing for a ratio or settings that those
// runs do not cover.
std::optional<double> EstimateLossGapPercent(const RunDefinition& definition);

// Returns the notice for the start of a run whose loss may be more than 3% above that of
// uncompressed training, or an empty string.
std::string DescribeLossRisk(const RunDefinition& definition);

}  // namespace farpipe
