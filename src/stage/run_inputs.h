#pragma once

#include <memory>

#include "config/config.h"
#include "data/dataset.h"

namespace farpipe {

// What determines a run, and the ID that names it.
struct RunInputs {
  std::shared_ptr<const RunDefinition> definition;
  std::shared_ptr<const Dataset> dataset;
  Digest run_id;
};

SamplingSettings GetSamplingSettings(const RunDefinition& definition);

RunInputs CreateRunInputs(RunDefinition definition, Dataset dataset);

// Opens and checks the data of `config`. Throws Error, naming the setting or the file.
RunInputs OpenRunInputs(const Config& config);

}  // namespace farpipe
