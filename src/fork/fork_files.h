#pragma once

// Opens the token files of a new fork. The command and the workers of its cluster both do that.

#include <optional>

#include "fork/data_identity.h"

namespace farpipe {

// The settings of [data] that a fork does not name.
struct KeptSettings {
  bool keeps_train = false;
  bool keeps_weights = false;
  bool keeps_validation = false;
  std::vector<double> base_weights;  // The base run's data.train_weights.
  FARPIPE_FIELDS(keeps_train, keeps_weights, keeps_validation, base_weights)
};

// Where a machine finds the files of earlier runs.
struct DataRecord {
  std::filesystem::path directory;        // That of OpenRunInputs. May be empty.
  std::vector<TokenFileList> file_lists;  // Those of `directory`, and those of workers.
  std::vector<DataConfig> tables;         // Further candidates for a run without a list.
};

DataRecord ReadDataRecord(const std::filesystem::path& directory, const InputRecord& worker_inputs);

// Opens every file that the named patterns of `config` match now, and the base run's files for the
// settings in `kept`. Throws Error if those are missing or have changed.
DataIdentity OpenForkFiles(const Config& config, const RunHistory& history, int base_index,
                           const KeptSettings& kept, const DataRecord& record);

// Returns how many files of `source` are in `sources`, under any names.
size_t CountSharedFiles(const SourceFiles& source, std::span<const SourceFiles> sources);

// Asks a worker about its record and its files.
struct ForkDataQuery {
  int run_index = 0;
  Digest run_id;
  // Empty for FindRunData of that run. Otherwise the overrides for OpenForkFiles, with it as base.
  std::vector<std::string> fork_settings;
  KeptSettings kept;
  bool verifies_table = true;  // Otherwise FindRecordedTable replaces FindRunData.
  FARPIPE_FIELDS(run_index, run_id, fork_settings, kept, verifies_table)
};

struct ForkDataReply {
  std::vector<std::string> table;  // ListDataSettings of RunData::table, or empty.
  bool is_verified = false;
  std::optional<DataIdentity> identity;
  std::string error;  // Why it has no `identity`. Empty if it reads no token files.
  FARPIPE_FIELDS(table, is_verified, identity, error)
};

}  // namespace farpipe
