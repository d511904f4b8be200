#pragma once

#include <functional>
#include <optional>

#include "protocol/host.h"

namespace farpipe {

struct ObjectPart {
  SharedBytes bytes;  // At most one frame's payload; empty for an offset at or past the end.
  uint64_t object_size = 0;
};

// Returns the part of one object that begins at `offset`, or nothing while it is not available.
using ObjectReader = std::function<std::optional<ObjectPart>(uint64_t offset)>;

ObjectPart GetObjectPart(const SharedBytes& object, uint64_t offset,
                         size_t max_size_bytes = kMaxFramePayloadBytes);
// Keeps `object` in memory, even if its owner drops it. Returns null if `object` is empty.
ObjectReader CreateMemoryReader(SharedBytes object);

}  // namespace farpipe
