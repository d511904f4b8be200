#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "config/config.h"

namespace farpipe {

// Fills the mixture and the data digest of each run of `history` whose data `directory` has a
// record of.
void AddRecordedMixtures(const std::filesystem::path& directory, RunHistory& history);

// Release 0.2.0 kept no such record. Fills the same for the run at `run_index`, if it is still
// empty, by reading the data that its resolved configuration in `directory` or `data` names.
void AddMixtureFromData(const std::filesystem::path& directory, const DataConfig& data,
                        int run_index, RunHistory& history);

// The [data] table with which `directory` was last used. Empty if its record cannot be read.
std::optional<DataConfig> ReadRecordedData(const std::filesystem::path& directory);
// The same for the last start of the run at `run_index`.
std::optional<DataConfig> ReadRunData(const std::filesystem::path& directory, int run_index);

// Records the [data] table of a `launch` for its workers' replays. Removes the record if the run
// reads that table, `run_data`. Throws Error.
void WriteCommandTable(const std::filesystem::path& output_directory,
                       const DataConfig& command_data, const DataConfig& run_data);
std::optional<DataConfig> ReadCommandTable(const std::filesystem::path& output_directory);

// The [data] tables that may name the data of the run at `run_index`: the recorded ones and `data`.
std::vector<DataConfig> ListDataCandidates(const std::filesystem::path& directory,
                                           const DataConfig& data, int run_index);

}  // namespace farpipe
