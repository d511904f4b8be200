#include <CLI/CLI.hpp>
#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/model_options.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

struct EvaluateOptions {
  ModelOptions model;
  std::vector<std::string> data_patterns;
  int microbatch_count = 0;
  int thread_count = 1;
};

void RunEvaluate(const EvaluateOptions& options) {
  const std::vector<std::string> patterns = options.data_patterns.empty()
                                                ? options.model.ReadRecordedData().validation
                                                : options.data_patterns;
  const StoredModel model = options.model.LoadModel();
  const CommittedStep& step = model.step;
  if (patterns.empty()) throw Error("no validation data is recorded for this run; pass --data");
  int microbatch_count = step.definition.training.validation_microbatches;
  if (options.microbatch_count > 0) microbatch_count = options.microbatch_count;
  if (microbatch_count == 0) microbatch_count = TrainingSettings().validation_microbatches;

  const RunInputs inputs{
      std::make_shared<const RunDefinition>(step.definition),
      std::make_shared<const Dataset>(
          Dataset::Open({.validation_patterns = patterns}, GetSamplingSettings(step.definition))),
      step.run_id};
  if (model.tokenizer.DiffersFrom(inputs.dataset->tokenizer())) {
    throw Error("{} belongs to another tokenizer than this run's", patterns.front());
  }
  const double loss = LocalPipeline(inputs, options.thread_count, step.record, step.state_bytes)
                          .RunValidation(microbatch_count);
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
  CLI::App* command =
      app.add_subcommand("evaluate", "Prints a commit's loss, through its boundaries, as JSON");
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
  command->callback([options] { RunEvaluate(*options); });
}

}  // namespace farpipe
