#pragma once

#include <vector>

#include "config/config.h"
#include "config/setting.h"

namespace farpipe {

// A boundary has settings of its own from the first mention of its index in a setting's `name`.
void CreateBoundarySettings(RunDefinition& definition, std::string_view name);

// Each function lists settings bound to the fields of its argument, grouped by table. The
// order of the definition's settings is part of every run's ID: insert rows, but never move one.
std::vector<Setting> ListSettings(RunDefinition& definition);
std::vector<Setting> ListSettings(Config& config);  // All but the [cluster] table.
std::vector<Setting> ListSettings(WorkerConfig& worker);
std::vector<Setting> ListSettings(LinkConfig& link);

}  // namespace farpipe
