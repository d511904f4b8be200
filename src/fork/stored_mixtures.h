#pragma once

#include <filesystem>

#include "config/config.h"

namespace farpipe {

// Fills the mixture and the data digest of each run of `history` whose data `directory` has a
// record of.
void AddRecordedMixtures(const std::filesystem::path& directory, RunHistory& history);

// Release 0.2.0 kept no such record. Fills the same for the run at `run_index`, if it is still
// empty, by reading the data that its resolved configuration in `directory` or `data` names.
void AddMixtureFromData(const std::filesystem::path& directory, const DataConfig& data,
                        int run_index, RunHistory& history);

}  // namespace farpipe
