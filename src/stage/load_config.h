#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"

namespace farpipe {

// Completes the result of ReadConfig with ResolveDefinition, and opens data.initial_weights,
// whose config.json has the defaults of the [model] table. A `stored` run that started from initial
// weights does not need them. Throws Error.
Config CompleteConfig(Config config, const RunDefinition* stored);

// ReadConfig and CompleteConfig, for a new run.
Config LoadConfig(const std::filesystem::path& path, const std::vector<std::string>& overrides);

}  // namespace farpipe
