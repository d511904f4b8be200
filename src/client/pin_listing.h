#pragma once

#include <optional>
#include <string>

#include "store/pin_inventory.h"

namespace farpipe {

// Returns one line for each stored or pinned step: those of the current lineage, then the abandoned
// ones, and then the runs of a forked history. `run_index` selects the steps that one run computed.
std::string FormatPinListing(PinInventory inventory, std::optional<int> run_index);

}  // namespace farpipe
