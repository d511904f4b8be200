#pragma once

// How the sources of the training data take turns, and how far each has been read.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/fields.h"

namespace farpipe {

struct MixtureSource {
  Digest digest;  // Of its token sequence.
  uint64_t weight = 1;
  FARPIPE_FIELDS(digest, weight)
  bool operator==(const MixtureSource&) const = default;
};

// The sources with a weight above 0, in the order of data.train.
using Mixture = std::vector<MixtureSource>;

struct SourcePosition {
  Digest digest;
  uint64_t order_key = 0;   // With the seed, it selects the order of the source's windows.
  int64_t token_count = 0;  // Read or skipped, over all epochs.
  bool operator==(const SourcePosition&) const = default;
};

// Where a run's mixture took over from an earlier one. Empty for the mixture of an original run.
struct MixtureStart {
  int64_t data_position = 0;  // See RunDefinition::GetDataPosition.
  // The mixture's sources in their order, and then those that only earlier mixtures had.
  std::vector<SourcePosition> sources;
};

// One row of one source's endless sequence.
struct SourceRow {
  size_t source_index = 0;
  uint64_t order_key = 0;
  uint64_t row_index = 0;
};

// Returns where `row_index` of the run's endless sequence of training rows comes from.
SourceRow LocateRow(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                    uint64_t row_index);

// Returns the start of `next`, which takes over from `mixture` at `data_position`. A source of
// `next` that the run has read before continues its order, and any other begins its first epoch.
MixtureStart ContinueMixture(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                             int64_t data_position, const Mixture& next);

// "DIGEST:ORDER_KEY:TOKEN_COUNT". Parsing throws Error.
std::string FormatSourcePosition(const SourcePosition& position);
SourcePosition ParseSourcePosition(const std::string& text);

}  // namespace farpipe
