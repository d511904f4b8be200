#include "stage/run_inputs.h"

#include <utility>

#include "data/document_delimiters.h"
#include "data/mixture_record.h"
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

RunLineage GetLineage(const RunHistory& history) {
  if (history.size() < 2) return {};
  std::vector<Digest> keys;
  for (const RunRecord& run : history)
    keys.push_back(ComputeLineageKey(ParseDefinition(run.definition)));
  return {{keys.begin(), keys.end() - 1}, keys.at(history.back().parent_index), keys.back()};
}

RunInputs OpenConfiguredInputs(const Config& config, const std::filesystem::path& record_directory,
                               bool is_existing_run) {
  const DataConfig& data = config.data;
  if (data.train.empty()) throw Error("data.train must name at least one shard");
  const std::filesystem::path checkpoint_directory = FindCheckpointDirectory(config);
  const bool lacks_checkpoint =
      checkpoint_directory.empty() && !config.definition.origin.initial_weights_digest.empty();
  Dataset dataset = Dataset::Open(
      {data.train, data.validation, data.train_weights, record_directory, checkpoint_directory,
       lacks_checkpoint, GetLineage(config.history), is_existing_run},
      GetSamplingSettings(config.definition));
  const TrainingSettings& training = config.definition.training;
  if (training.mask_documents) {
    const bool is_end_confirmed =
        is_existing_run || config.given_settings.contains("training.end_of_document_token") ||
        (!record_directory.empty() &&
         ReadMixtureRecords(record_directory).contains(dataset.digest()));
    CheckDocumentDelimiters({training.start_of_document_token, training.end_of_document_token},
                            dataset.tokenizer(), is_end_confirmed);
  }
  RunInputs inputs = CreateRunInputs(config.definition, std::move(dataset));
  inputs.data = data;
  return inputs;
}

RunInputs OpenForkInputs(const Config& config, const std::filesystem::path& record_directory,
                         bool is_existing_run) {
  RunInputs inputs = OpenConfiguredInputs(config, record_directory, is_existing_run);
  if (!HasData(config.history.back(), inputs.dataset->digest())) {
    throw Error("this data belongs to another run: {}. {}", DescribeRunMismatch({}, {}),
                kRunMismatchAdvice);
  }
  inputs.run_id = config.history.front().run_id;
  return inputs;
}

RunInputs OpenInputs(const Config& config, const std::filesystem::path& record_directory,
                     bool is_existing_run) {
  if (config.history.empty())
    return OpenConfiguredInputs(config, record_directory, is_existing_run);
  try {
    return OpenForkInputs(config, record_directory, is_existing_run);
  } catch (const Error&) {
    if (config.history.back().data_overrides.empty()) throw;
  }
  Config with_fork_data = config;
  ApplyOverrides(with_fork_data, config.history.back().data_overrides);
  return OpenForkInputs(with_fork_data, record_directory, is_existing_run);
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

Digest ComputeLineageKey(const RunDefinition& definition) {
  return definition.origin.fork.step == 0 ? Digest() : ComputeDefinitionDigest(definition);
}

Digest ComputeOriginalRunId(const Config& config, Digest data_digest) {
  return config.history.empty()
             ? ComputeRunId(ComputeDefinitionDigest(config.definition), data_digest)
             : config.history.front().run_id;
}

RunInputs OpenRunInputs(const Config& config, const std::filesystem::path& record_directory) {
  return OpenInputs(config, record_directory, /*is_existing_run=*/false);
}

RunInputs OpenExistingRunInputs(const Config& config,
                                const std::filesystem::path& record_directory) {
  return OpenInputs(config, record_directory, /*is_existing_run=*/true);
}

}  // namespace farpipe
