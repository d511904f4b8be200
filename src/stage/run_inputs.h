#pragma once

#include <memory>

#include "config/config.h"
#include "data/dataset.h"

namespace farpipe {

// What determines a run, and the ID that names it.
struct RunInputs {
  std::shared_ptr<const RunDefinition> definition;
  std::shared_ptr<const Dataset> dataset;
  Digest run_id;    // For a fork, that of the original run, which its states and messages carry.
  DataConfig data;  // The files that OpenRunInputs has opened, which a fork may have replaced.
};

SamplingSettings GetSamplingSettings(const RunDefinition& definition);

RunInputs CreateRunInputs(RunDefinition definition, Dataset dataset);

// Returns RunInputs::run_id.
Digest ComputeOriginalRunId(const Config& config, Digest data_digest);

// Returns the key of RunLineage, which is zero for an original run.
Digest ComputeLineageKey(const RunDefinition& definition);

// Opens and checks the data of `config`. Throws Error, naming the setting or the file.
// `record_directory` is where an earlier start may have called Dataset::SaveRecord.
RunInputs OpenRunInputs(const Config& config, const std::filesystem::path& record_directory = {});
// The same without the checks of new data. Unless the run is a fork, the caller must compare the
// data's digest with the run's.
RunInputs OpenExistingRunInputs(const Config& config,
                                const std::filesystem::path& record_directory);

}  // namespace farpipe
