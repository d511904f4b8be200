#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/model_options.h"
#include "data/mixture_record.h"
#include "data/recorded_data.h"
#include "fork/stored_mixtures.h"
#include "inference/validation.h"
#include "stage/run_inputs.h"
#include "store/run_directory.h"

namespace farpipe {
namespace {

struct EvaluateOptions {
  ModelOptions model;
  std::vector<std::string> data_patterns;
  int microbatch_count = 0;
  int thread_count = 1;
};

// The run that computed a step, and its [data] table, which a later fork may have changed.
struct RecordedData {
  RunRecord run;
  DataConfig data;
};

// Some of the directories may have missed a fork.
RunHistory ReadLongestHistory(const std::vector<std::string>& directories) {
  RunHistory longest;
  for (const std::string& directory : directories) {
    RunHistory history = ReadRunHistory(directory);
    if (history.size() > longest.size()) longest = std::move(history);
  }
  return longest;
}

RecordedData FindRecordedData(const ModelOptions& options, const StoredModel& model) {
  const CommittedStep& step = model.step;
  const RunHistory history =
      options.secret_file.empty() ? ReadLongestHistory(model.record_directories) : RunHistory();
  const std::vector<std::string> definition = ListDefinition(step.definition);
  // GCC 12 destroys the omitted `definition` twice if the initializer of `data` throws.
  Config config;
  config.data = model.ReadRecordedData();
  if (history.size() < 2) return {{.run_id = step.run_id, .definition = definition}, config.data};
  int index = FindComputingRun(history, GetCurrentRunIndex(history), step.record.step);
  // A pinned step may belong to an abandoned run.
  if (const auto run = std::ranges::find(history, definition, &RunRecord::definition);
      history[index].definition != definition && run != history.end()) {
    index = static_cast<int>(run - history.begin());
  }
  if (ComputeLineageKey(ParseDefinition(history[index].definition)) !=
      ComputeLineageKey(step.definition)) {
    throw Error("no SOURCE records the fork that computed step {}; pass --data", step.record.step);
  }
  // The top-level configuration may be that of another run, which has other data.
  const bool has_current_data =
      HasData(history[index], history.back().data_digest.value_or(Digest()));
  for (const std::string& source : model.record_directories) {
    if (const auto data =
            ReadRunData(source, has_current_data ? GetCurrentRunIndex(history) : index)) {
      return {history[index], *data};
    }
  }
  // An archive has no configuration of each run, and prefers that of the original one.
  if (has_current_data || !model.archives.empty()) return {history[index], config.data};
  config.data = {};
  ApplyOverrides(config, history[index].data_overrides);
  return {history[index], config.data};
}

void CheckValidationIsUnchanged(const Dataset& validation, const RecordedData& recorded,
                                const std::vector<std::string>& directories,
                                const SamplingSettings& settings) try {
  std::map<Digest, Mixture> mixtures;
  for (const std::string& directory : directories) mixtures.merge(ReadMixtureRecords(directory));
  const auto entry = std::ranges::find_if(
      mixtures, [&](const auto& record) { return HasData(recorded.run, record.first); });
  const DataConfig& data = recorded.data;
  // Releases before 0.3.0 did not record the digests of the training sources.
  const Digest digest =
      entry != mixtures.end()
          ? validation.ComputeDigestWith(entry->second)
          : Dataset::Open({data.train, data.validation, data.train_weights, directories.front()},
                          settings)
                .digest();
  if (!HasData(recorded.run, digest)) throw Error("the data has changed");
} catch (const Error& error) {
  throw Error(
      "cannot confirm that {} is the run's validation data: {}. Restore the run's files, or pass "
      "--data",
      fmt::join(recorded.data.validation, ", "), error.what());
}

Dataset OpenValidation(const StoredModel& model, const std::vector<std::string>& patterns) {
  if (patterns.empty()) throw Error("no validation data is recorded for this run; pass --data");
  // The record has the block digests of files in a bucket.
  const auto inputs = std::make_shared<InputRecord>();
  for (const std::string& directory : model.record_directories) {
    inputs->MergeRecord(ReadStoredInputs(directory, InputKind::kBlockIndex));
  }
  Dataset validation = Dataset::Open({.validation_patterns = patterns, .peer_inputs = inputs},
                                     GetSamplingSettings(model.step.definition));
  if (model.tokenizer.DiffersFrom(validation.tokenizer())) {
    throw Error("{} belongs to another tokenizer than this run's", patterns.front());
  }
  return validation;
}

Dataset OpenRecordedValidation(const ModelOptions& options, const StoredModel& model) {
  const RecordedData recorded = FindRecordedData(options, model);
  ExpectedData expected{.has_digest = std::bind_front(HasData, recorded.run)};
  for (const std::string& source : model.record_directories) {
    std::ranges::move(ParseTokenFileLists(ReadStoredInputs(source, InputKind::kTokenFiles)),
                      std::back_inserter(expected.file_lists));
  }
  const auto open_validation = [&](const DataConfig& data) {
    Dataset validation = OpenValidation(model, FindValidationFiles(data.validation, expected));
    CheckValidationIsUnchanged(validation, {recorded.run, data}, model.record_directories,
                               GetSamplingSettings(model.step.definition));
    return validation;
  };
  try {
    return open_validation(recorded.data);
  } catch (const Error&) {
    if (recorded.run.data_overrides.empty()) throw;
  }
  // After a live fork, a worker's resolved_config.toml still has the paths of its command.
  Config config{.data = recorded.data};
  ApplyOverrides(config, recorded.run.data_overrides);
  return open_validation(config.data);
}

void RunEvaluate(const EvaluateOptions& options, const StoredModel& model) {
  const CommittedStep& step = model.step;
  int microbatch_count = step.definition.training.validation_microbatches;
  if (options.microbatch_count > 0) microbatch_count = options.microbatch_count;
  if (microbatch_count == 0) microbatch_count = TrainingSettings().validation_microbatches;

  const auto dataset = std::make_shared<const Dataset>(
      options.data_patterns.empty() ? OpenRecordedValidation(options.model, model)
                                    : OpenValidation(model, options.data_patterns));
  const double loss = ComputeValidationLoss(step, dataset, microbatch_count, options.thread_count);
  const nlohmann::ordered_json result = {
      {"step", step.record.step.value()},
      {"digest", ComputeCommitDigest(step.record).ToHex()},
      {"tokens", int64_t{microbatch_count} * step.definition.GetTokensPerMicrobatch()},
      {"loss", loss},
      {"perplexity", std::exp(loss)}};
  fmt::print("{}\n", result.dump());
}

}  // namespace

void AddEvaluateCommand(CLI::App& app) {
  const auto options = std::make_shared<EvaluateOptions>();
  CLI::App* command = app.add_subcommand("evaluate", "Prints a commit's validation loss as JSON");
  command->footer("Example:\n  farpipe evaluate runs/main --step 100 --data 'other/val_*.bin'");
  AddModelOptions(*command, options->model);
  command
      ->add_option("--data", options->data_patterns,
                   "Token shards; default: the run's data.validation")
      ->type_name("GLOB");
  command
      ->add_option("--microbatches", options->microbatch_count,
                   "Default: the run's training.validation_microbatches")
      ->check(CLI::Range(1, kMaxMicrobatchCount));
  AddThreadsOption(*command, options->thread_count);
  command->callback([options] {
    options->model.ComputeWithModel(
        [&](const StoredModel& model) { RunEvaluate(*options, model); });
  });
}

}  // namespace farpipe
