#pragma once

#include "config/config.h"

namespace farpipe {

// Throws Error, naming the settings to give, if `fork` changes the rank of a subspace, or lowers
// that of a standard model's code, without giving the new rank.
void CheckRanksAreKept(const Config& fork, const RunDefinition& parent);

}  // namespace farpipe
