#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "data/dataset.h"

namespace farpipe {

struct KeptFiles;

// What determines a run, and the ID that names it.
struct RunInputs {
  std::shared_ptr<const RunDefinition> definition;
  std::shared_ptr<const Dataset> dataset;
  Digest run_id;    // For a fork, that of the original run, which its states and messages carry.
  DataConfig data;  // The files that OpenRunInputs has opened, which a fork may have replaced.
  std::vector<std::string> file_notes;  // See SelectedData.
  std::string file_mismatch;            // See SelectedData.
};

// Applies data.cache_mib to this process.
void SetDataCacheSize(const DataConfig& data);

SamplingSettings GetSamplingSettings(const RunDefinition& definition);

RunInputs CreateRunInputs(RunDefinition definition, Dataset dataset);

// Returns RunInputs::run_id.
Digest ComputeOriginalRunId(const Config& config, Digest data_digest);

// Returns the key of RunLineage, which is zero for an original run.
Digest ComputeLineageKey(const RunDefinition& definition);

RunLineage GetLineage(const RunHistory& history);

// What a worker or a client has learned from workers about the data of their run.
struct PeerData {
  std::optional<Digest> data_digest;  // Of a run that is not a fork.
  std::vector<TokenFileList> file_lists;
  bool logs_notes = true;  // About ignored, changed and missing files.
  // Whether any run of the history has this data digest. May be null.
  std::function<bool(Digest)> is_history_data;
  // For files in a bucket. See IndexSources.
  std::shared_ptr<const InputRecord> inputs;
  int64_t max_download_bytes = std::numeric_limits<int64_t>::max();
};

// Opens and checks the data of `config`. Throws Error, naming the setting or the file.
// `record_directory` is where an earlier start may have called Dataset::SaveRecord. Of the files
// that the patterns match, it opens those that this record names, and logs the others.
RunInputs OpenRunInputs(const Config& config, const std::filesystem::path& record_directory = {});
// The same with what `peers` have recorded too. `is_existing_run` omits the checks of new data.
// Unless the run is a fork, the caller must then compare the data's digest with the run's.
RunInputs OpenWorkerInputs(const Config& config, const std::filesystem::path& record_directory,
                           bool is_existing_run, const PeerData& peers);
// Opens the files of a new fork: all matches of the patterns that it names. `config` has no
// history.
RunInputs OpenNewRunInputs(const Config& config, const std::filesystem::path& record_directory,
                           const KeptFiles& kept_files);

}  // namespace farpipe
