#pragma once

#include <filesystem>
#include <optional>

#include "config/run_definition.h"

namespace farpipe {

// Returns the definition of the run in an output directory or a worker's state directory, or
// nothing if no intact file records one. Throws Error if this release cannot continue the run.
std::optional<RunDefinition> ReadStoredDefinition(const std::filesystem::path& directory);

}  // namespace farpipe
