#pragma once

#include <filesystem>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

// The paths of releases up to 0.3.1 omit the run, so a copy of one moment over another can mix two
// runs. Throws IncompatibilityError if that has happened to `directory`, unless runs/ has those
// runs. Needs no lock, and ignores damage.
void CheckLegacyFilesAreNotMixed(FileSystem& file_system, const std::filesystem::path& directory);

// Whether the top level mixes two runs that runs/ has too, as in a backup that was updated without
// deletions across a rollback and the migration. `history` is that of forks.json.
bool HasSupersededMixture(FileSystem& file_system, const std::filesystem::path& directory,
                          const RunHistory& history);

// Whether a run with another definition than `run` computed the state. Reads the whole file, and
// throws Error if it is damaged or missing.
bool HasOtherDefinition(FileSystem& file_system, const std::filesystem::path& checkpoint_path,
                        const RunRecord& run);

}  // namespace farpipe
