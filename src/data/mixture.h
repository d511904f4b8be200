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

struct TokenRange {
  int64_t start = 0;
  int64_t token_count = 0;
  FARPIPE_FIELDS(start, token_count)
  bool operator==(const TokenRange&) const = default;
};

// A source that consists of an earlier one and of further files.
struct SourceGrowth {
  Digest earlier_digest;
  Digest digest;
  int64_t earlier_size_tokens = 0;
  std::vector<TokenRange> added_ranges;  // In the grown source, ascending.
  FARPIPE_FIELDS(earlier_digest, digest, earlier_size_tokens, added_ranges)
};

// How far a source had been read when a fork added files to it.
struct SourceExtension {
  uint64_t order_key = 0;
  int64_t token_count = 0;
  int64_t size_tokens = 0;               // Before the fork.
  std::vector<TokenRange> added_ranges;  // See SourceGrowth.
  bool operator==(const SourceExtension&) const = default;
};

struct SourcePosition {
  Digest digest;
  uint64_t order_key = 0;   // With the seed, it selects the order of the source's windows.
  int64_t token_count = 0;  // Read or skipped, over all epochs.
  // The oldest first. With any, the first epoch has only the windows that the run has never read.
  std::vector<SourceExtension> extensions;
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
  std::span<const SourceExtension> extensions;  // Refers to the MixtureStart.
};

// Returns where `row_index` of the run's endless sequence of training rows comes from.
SourceRow LocateRow(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                    uint64_t row_index);

// Returns the start of `next`, which takes over from `mixture` at `data_position`. A source of
// `next` that the run has read before continues its order, one of `growths` begins with its unread
// windows, and any other begins its first epoch.
MixtureStart ContinueMixture(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                             int64_t data_position, const Mixture& next,
                             std::span<const SourceGrowth> growths = {});

// "DIGEST:ORDER_KEY:TOKEN_COUNT", and for each extension "/ORDER_KEY:TOKEN_COUNT:SIZE" with a
// ",START:COUNT" for each added range. Parsing throws Error.
std::string FormatSourcePosition(const SourcePosition& position);
SourcePosition ParseSourcePosition(const std::string& text);

}  // namespace farpipe
