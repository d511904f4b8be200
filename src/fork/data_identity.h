#pragma once

// Which data a [data] table names, and which table names the data of a run.

#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/data_tokenizer.h"
#include "data/token_file_list.h"

namespace farpipe {

struct RunInputs;

struct DataIdentity {
  Digest digest;
  Mixture mixture;
  DataTokenizer tokenizer;         // Empty if it is unknown.
  TokenFileList file_list;         // Empty if the files were not opened.
  std::string file_mismatch;       // See SelectedData.
  bool has_ignored_files = false;  // The patterns match other files too.
  std::vector<SourceGrowth> growths;
  TokenFileList base_file_list;  // Of the fork's base run. Empty if it is unknown.
  FARPIPE_FIELDS(digest, mixture, tokenizer, file_list, file_mismatch, has_ignored_files, growths,
                 base_file_list)
};

DataIdentity GetDataIdentity(const RunInputs& inputs);

// Returns `config` as a run that is no fork, with the definition of `run`.
Config CreateDataConfig(Config config, const RunRecord& run);

// Reads the data that `config`, a result of ReadConfig, names for a fork of `history`.
// `record_directory` is that of OpenRunInputs, so other files are ignored if the rest is the data
// of a run of `history`.
DataIdentity IdentifyData(Config config, const RunHistory& history,
                          const std::filesystem::path& record_directory);

// Returns the [data] table that `history` or `directory` records for the run at `run_index`, or an
// empty one. Opens no token file. `directory` may be empty.
DataConfig FindRecordedTable(const RunHistory& history, int run_index,
                             const std::filesystem::path& directory);

struct RunData {
  DataConfig table;          // Empty if none is recorded.
  bool is_verified = false;  // It opens the run's data on the machine that found it.
};

// Returns a recorded table, or `command_data`, that opens the data of the run at
// `run_index`, or else FindRecordedTable.
RunData FindRunData(const RunHistory& history, int run_index,
                    const std::filesystem::path& directory, const DataConfig& command_data);

// If the digests of the sources are unknown, any change of the data counts.
bool HasOtherValidationData(const RunRecord& run, const DataIdentity& data);
// Whether both have the same data. `run` may lack its data digest.
bool HasSameData(const RunRecord& run, const RunRecord& fork);

}  // namespace farpipe
