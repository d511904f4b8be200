#include "stage/run_inputs.h"

#include <utility>

namespace farpipe {

SamplingSettings GetSamplingSettings(const RunDefinition& definition) {
  return {.seed = definition.training.seed,
          .vocab_size = definition.model.vocab_size,
          .microbatch_count = definition.training.microbatches,
          .microbatch_size = definition.training.microbatch_size,
          .sequence_length = definition.training.sequence_length};
}

RunInputs CreateRunInputs(RunDefinition definition, Dataset dataset) {
  const Digest run_id = ComputeRunId(ComputeDefinitionDigest(definition), dataset.digest());
  return {std::make_shared<const RunDefinition>(std::move(definition)),
          std::make_shared<const Dataset>(std::move(dataset)), run_id};
}

RunInputs OpenRunInputs(const Config& config) {
  if (config.data.train.empty()) throw Error("data.train must name at least one shard");
  return CreateRunInputs(config.definition, Dataset::Open(config.data.train, config.data.validation,
                                                          GetSamplingSettings(config.definition)));
}

}  // namespace farpipe
