#pragma once

// Which tokens each row of a source has. A window is sequence_length + 1 tokens, and shares its
// last token with the next window.

#include <cstdint>

#include "data/mixture.h"

namespace farpipe {

uint64_t CountWindows(int64_t size_tokens, int sequence_length);

// Returns the position of the window of `row` in a source of `size_tokens`. Each epoch visits every
// window once, in an order keyed by `seed` and the epoch. See also SourcePosition::extensions.
int64_t LocateWindow(const SourceRow& row, int64_t size_tokens, int sequence_length, uint64_t seed);

// Returns the number of windows in the first epoch of a source with at least one extension.
uint64_t CountUnreadWindows(std::span<const SourceExtension> extensions, int sequence_length);

}  // namespace farpipe
