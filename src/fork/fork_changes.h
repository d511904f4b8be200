#pragma once

// Decides which of a command's settings a fork takes. A command repeats what it gave before the
// earlier forks, and that must not undo them.

#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/data_tokenizer.h"

namespace farpipe {

struct DataIdentity {
  Digest digest;
  Mixture mixture;
  DataTokenizer tokenizer;  // Empty if it is unknown.
};

// Reads the data that `config`, a result of ReadConfig, names for a fork of `history`.
// `record_directory` is that of OpenRunInputs.
DataIdentity IdentifyData(Config config, const RunHistory& history,
                          const std::filesystem::path& record_directory);

// Throws Error if the last fork of `history` changes the data, whose `tokenizer` is not one that
// workers have recorded for the run. The worker that opens the data may have no such record.
void CheckForkTokenizer(const RunHistory& history, const DataTokenizer& tokenizer,
                        const std::vector<Digest>& recorded_digests);

struct ForkChanges {
  Config config;  // It gives only the settings to change.
  DataIdentity data;
  // See RunRecord.
  std::vector<std::string> data_overrides;
  std::vector<std::string> superseded_settings;
};

struct ForkCommand {
  Config config;         // A result of ReadConfig.
  int parent_index = 0;  // Of the run that computed the commit to start from.
  // The --set options may date from this run or a later one. For `farpipe fork`, from none.
  int first_run_index = 0;
  std::filesystem::path record_directory;
};

// Stands for --revert in RunRecord::superseded_settings. So a command with that option makes a new
// fork even if an earlier one has its step and its settings.
std::vector<std::string> ListRevertLines(const Config& config);

// Leaves out each value of the configuration file that an earlier fork has replaced. The same value
// in a --set option may be stale or intended, so it throws Error, unless it is the parent's
// value or Config::reverted_settings has it.
ForkChanges SelectForkChanges(const ForkCommand& command, const RunHistory& history);

}  // namespace farpipe
