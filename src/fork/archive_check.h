#pragma once

// A run's directories are behind its archive if the run was resumed from there on other machines.

#include <filesystem>
#include <set>

#include "store/pin_inventory.h"

namespace farpipe {

// Returns the steps of `history` in the archive that the last start in `output_directory` had.
// Returns none if that archive holds another run. Throws Error if it cannot be read.
std::set<StepId> ListArchivedSteps(const std::filesystem::path& output_directory,
                                   const RunHistory& history);

// For a fork without --fork-at, whose archive has failed with `error`.
[[noreturn]] void ThrowUnreadArchive(const std::string& error);

// For a fork without --fork-at. Throws Error if the current run has an archived step after
// `last_step`.
void CheckArchiveIsNotAhead(const std::set<StepId>& archived_steps, const RunHistory& history,
                            Step last_step);

}  // namespace farpipe
