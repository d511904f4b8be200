#pragma once

#include <functional>

#include "protocol/storage/checkpoint_manager.h"
#include "protocol/transfer/object_sender.h"

namespace farpipe {

// Returns the reader from which the state with `digest` is sent, or null if this worker lacks it.
// It reads the resident state while `find_resident` returns one, and otherwise the checkpoint, two
// blocks at a time. It keeps a resident state in memory only if the disk cannot replace it.
ObjectReader CreateStateReader(const Context& context, const Disk& disk,
                               CheckpointManager& checkpoint_manager, Digest digest,
                               std::function<SharedBytes()> find_resident);

}  // namespace farpipe
