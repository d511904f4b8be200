#pragma once

// What the arguments of `farpipe fork` change in the run that a fork is based on.

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "fork/command_check.h"
#include "fork/fork_files.h"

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
  // Asks the workers of a running cluster. Null for a run that has stopped.
  std::function<std::map<std::string, ForkDataReply>(const ForkDataQuery&)> query_workers;
  bool takes_parent_data = false;
  bool is_forced = false;
  bool is_dry_run = false;
};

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
  // The lines of the base run that the fork keeps, each with the different one of the current run.
  std::map<std::string, std::string> reverted_data_settings;
  std::string data_description;  // The current run's data and the fork's, if they differ.
};

// Returns the note about the "table.key = value" `line` of CONFIG that a fork leaves out.
std::string DescribeReplacedSetting(const std::string& line);

// --set names each value that it gives. So does CONFIG, except for a value that neither the base
// run nor the current run has, but another run of `history` does: a file outlives the forks that
// replace its values. Throws Error if the data cannot be read or identified.
ForkChanges SelectForkChanges(const ForkRequest& request, const RunHistory& history,
                              int base_index);

// Returns the "table.key = value" lines of `run` that `other` does not have, without
// training.int8_version, which every fork sets.
std::vector<std::string> ListDifferentSettings(const RunRecord& run, const RunRecord& other);

}  // namespace farpipe
