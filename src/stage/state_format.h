#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "stage/state_info.h"

namespace farpipe {

// A canonical state encoding is a header of this size, then the payload. docs/formats.md describes
// both.
inline constexpr size_t kStateHeaderBytes = 1024;

// Fills in the header of `state_bytes`, whose payload is final, and returns the state's digest.
// `info.digest` is ignored.
Digest WriteStateHeader(const StateInfo& info, std::span<uint8_t> state_bytes);

// Like ParseStateInfo, but `state_bytes` may be a prefix of the state, so nothing is hashed and the
// result has no digest.
StateInfo ParseStateHeader(ByteSpan state_bytes, uint64_t state_size_bytes);

}  // namespace farpipe
