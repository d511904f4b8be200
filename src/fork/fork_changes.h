#pragma once

// What the arguments of `farpipe fork` change in the run that a fork is based on.

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/data_tokenizer.h"
#include "data/token_file_list.h"
#include "fork/command_check.h"

namespace farpipe {

// Names the data that computed a fork's origin. Its patterns may match other files by now.
inline constexpr const char* kParentDataOption = "--parent-data";

// The arguments of `farpipe fork`.
struct ForkRequest {
  ForkTarget target;
  Config file_config;                      // CONFIG without overrides. Empty if there is none.
  std::vector<std::string> overrides;      // The values of --set.
  std::optional<Step> step;                // Empty for the last commit.
  std::string run;                         // The value of --run, or empty.
  std::filesystem::path record_directory;  // That of OpenRunInputs. Empty for an address.
  InputRecord inputs;                      // What an address's workers have recorded.
  bool takes_parent_data = false;
  bool is_forced = false;
  bool is_dry_run = false;
};

struct DataIdentity {
  Digest digest;
  Mixture mixture;
  DataTokenizer tokenizer;         // Empty if it is unknown.
  TokenFileList file_list;         // Empty if the files were not opened.
  std::string file_mismatch;       // See SelectedData.
  bool has_ignored_files = false;  // The patterns match other files too.
  std::vector<SourceGrowth> growths;
  TokenFileList base_file_list;  // Of the fork's base run. Empty if it is unknown.
};

// Reads the data that `config`, a result of ReadConfig, names for a fork of `history`.
// `record_directory` is that of OpenRunInputs, so other files are ignored if the rest is the data
// of a run of `history`.
DataIdentity IdentifyData(Config config, const RunHistory& history,
                          const std::filesystem::path& record_directory);

// Returns the [data] table of the run at `run_index`, as `history` or `directory` records it, or an
// empty one. Paths that hold other data do not count, and those that cannot be read come last.
DataConfig FindRunData(const RunHistory& history, int run_index,
                       const std::filesystem::path& directory);

// Throws Error if the last fork of `history` changes the data, whose `tokenizer` is not one that
// workers have recorded for the run. The worker that opens the data may have no such record.
void CheckForkTokenizer(const RunHistory& history, const DataTokenizer& tokenizer,
                        const std::vector<Digest>& recorded_digests);

struct ForkChanges {
  Config config;  // It gives only the named settings. Its data is empty unless that is named.
  DataIdentity data;
  int base_index = 0;                         // Of the run that supplies all other settings.
  std::vector<std::string> data_overrides;    // See RunRecord.
  std::set<std::string> overridden_settings;  // The names that --set gives.
  bool adds_chat_template = false;  // The data has the base run's tokens, and a template too.
  std::vector<std::string> notes;   // About the values of CONFIG that are left out.
};

// --set names each value that it gives. So does CONFIG, except for a value that neither the base
// run nor the current run has, but another run of `history` does: a file outlives the forks that
// replace its values. Throws Error if the data cannot be read or identified.
ForkChanges SelectForkChanges(const ForkRequest& request, const RunHistory& history,
                              int base_index);

// Returns the "table.key = value" lines of `run` that `other` does not have, without
// training.int8_version, which every fork sets.
std::vector<std::string> ListDifferentSettings(const RunRecord& run, const RunRecord& other);
// If the digests of the sources are unknown, any change of the data counts.
bool HasOtherValidationData(const RunRecord& run, const DataIdentity& data);
// Whether both have the same data. `run` may lack its data digest.
bool HasSameData(const RunRecord& run, const RunRecord& fork);

}  // namespace farpipe
