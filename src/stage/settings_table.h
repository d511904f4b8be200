#pragma once

#include <vector>

#include "stage/config.h"
#include "stage/setting.h"

namespace farpipe {

// The settings of one boundary are named by this prefix, its index, a dot and the key.
inline constexpr const char* kBoundaryPrefix = "compression.boundary.";

// Each function lists settings bound to the fields of its argument, grouped by table.
std::vector<Setting> ListSettings(RunDefinition& definition);
std::vector<Setting> ListSettings(Config& config);  // All but the [cluster] table.
std::vector<Setting> ListSettings(WorkerConfig& worker);
std::vector<Setting> ListSettings(LinkConfig& link);

}  // namespace farpipe
