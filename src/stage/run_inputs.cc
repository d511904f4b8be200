#include "stage/run_inputs.h"

#include <utility>

#include "data/document_delimiters.h"
#include "stage/initial_weights.h"

namespace farpipe {
namespace {

// A fork does not open the initial weights, but a worker that joins it records their tokenizer.
std::filesystem::path FindCheckpointDirectory(const Config& config) {
  const std::filesystem::path path = config.data.initial_weights;
  std::error_code ignored;
  if (config.definition.origin.initial_weights_digest.empty() || !exists(path, ignored)) return {};
  return is_directory(path, ignored) ? path : path.parent_path();
}

RunInputs OpenConfiguredInputs(const Config& config,
                               const std::filesystem::path& record_directory) {
  const DataConfig& data = config.data;
  if (data.train.empty()) throw Error("data.train must name at least one shard");
  Dataset dataset = Dataset::Open({data.train, data.validation, data.train_weights,
                                   record_directory, FindCheckpointDirectory(config)},
                                  GetSamplingSettings(config.definition));
  const TrainingSettings& training = config.definition.training;
  if (training.mask_documents) {
    CheckDocumentDelimiters({training.start_of_document_token, training.end_of_document_token},
                            dataset.tokenizer());
  }
  RunInputs inputs = CreateRunInputs(config.definition, std::move(dataset));
  inputs.data = data;
  return inputs;
}

RunInputs OpenForkInputs(const Config& config, const std::filesystem::path& record_directory) {
  RunInputs inputs = OpenConfiguredInputs(config, record_directory);
  if (!HasData(config.history.back(), inputs.dataset->digest())) {
    throw Error("this data belongs to another run: {}. {}", DescribeRunMismatch({}, {}),
                kRunMismatchAdvice);
  }
  inputs.run_id = config.history.front().run_id;
  return inputs;
}

}  // namespace

SamplingSettings GetSamplingSettings(const RunDefinition& definition) {
  return {.seed = definition.training.seed,
          .vocab_size = definition.model.vocab_size,
          .microbatch_size = definition.training.microbatch_size,
          .sequence_length = definition.training.sequence_length,
          .mixture_start = definition.GetMixtureStart()};
}

RunInputs CreateRunInputs(RunDefinition definition, Dataset dataset) {
  const Digest run_id = ComputeRunId(ComputeDefinitionDigest(definition), dataset.digest());
  return {std::make_shared<const RunDefinition>(std::move(definition)),
          std::make_shared<const Dataset>(std::move(dataset)), run_id};
}

Digest ComputeOriginalRunId(const Config& config, Digest data_digest) {
  return config.history.empty()
             ? ComputeRunId(ComputeDefinitionDigest(config.definition), data_digest)
             : config.history.front().run_id;
}

RunInputs OpenRunInputs(const Config& config, const std::filesystem::path& record_directory) {
  if (config.history.empty()) return OpenConfiguredInputs(config, record_directory);
  try {
    return OpenForkInputs(config, record_directory);
  } catch (const Error&) {
    if (config.history.back().data_overrides.empty()) throw;
  }
  Config with_fork_data = config;
  ApplyOverrides(with_fork_data, config.history.back().data_overrides);
  return OpenForkInputs(with_fork_data, record_directory);
}

}  // namespace farpipe
