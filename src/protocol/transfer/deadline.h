#pragma once

#include <cstdint>

#include "protocol/messages/transfer.h"

namespace farpipe {

struct RunDefinition;

// Returns when the object `key` is needed, in task slots of an ideal pipeline. Only the order of
// the results has a meaning. All states have the same deadline.
int64_t ComputeDeadline(const RunDefinition& definition, const ObjectKey& key);

}  // namespace farpipe
