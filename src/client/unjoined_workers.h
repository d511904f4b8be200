#pragma once

#include <filesystem>

#include "status/status_document.h"

namespace farpipe {

// If `directory` is the output directory of a launch that has committed a step, adds to `status`
// the workers of its [cluster] table that the reporter has never met, as unreachable. One that has
// just started raises no alert.
void AddUnjoinedWorkers(const std::filesystem::path& directory, StatusDocument& status);

}  // namespace farpipe
