#pragma once

#include <filesystem>

#include "store/retention_policy.h"

namespace farpipe {

// Does for the state directories of a finished and mirrored run what its workers would do at a
// start: deletes the abandoned checkpoints that have expired, and those that only a removed pin has
// kept. It skips a directory that is in use. Throws Error.
void DeleteReleasedCheckpoints(const std::filesystem::path& output_directory,
                               const RunHistory& history, const RetentionPolicy& policy);

}  // namespace farpipe
