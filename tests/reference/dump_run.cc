// Usage: dump_run [--draws] [table.key=value]...
// Trains the tiny run and prints, as JSON, what test_pytorch_reference.py compares: the settings,
// the initial weights, and each step's tokens, loss, summed gradients and new weights. With
// --draws, all sequences are equal, so each microbatch of a step is one draw of the same sampled
// gradient. It then prints what test_sampled_backward.py compares, of the last step only.

#include <iostream>
#include <nlohmann/json.hpp>

#include "inference/model_tensors.h"
#include "stage/stage_context.h"
#include "support/step_total.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

using nlohmann::json;

json DumpWeights(const RunInputs& inputs, const LocalPipeline& pipeline) {
  CommittedStep step{.definition = *inputs.definition, .run_id = inputs.run_id};
  for (const StatePtr& state : pipeline.states()) step.state_bytes.push_back(GetStateBytes(state));
  json weights;
  for (const auto& [name, tensor] : CollectModelTensors(step).weights) {
    std::vector<float> values(tensor.bytes.size() / sizeof(float));
    ReadFloats(tensor, values);
    weights[name] = {{"shape", tensor.shape}, {"values", values}};
  }
  return weights;
}

// The totals of the first `microbatch_count` microbatches of the pipeline's next step.
json DumpGradients(const LocalPipeline& pipeline, int microbatch_count) {
  const Step step = pipeline.GetStep() + 1;
  ThreadPool pool;
  const std::vector<StageEngine>& engines = pipeline.engines();
  std::vector<std::shared_ptr<GradientSum>> sums;
  sums.reserve(engines.size());
  for (const StageEngine& engine : engines) sums.push_back(engine.CreateSum(step));
  for (Microbatch index; index.value() < microbatch_count; ++index) {
    const auto activations = RunPasses(engines, pipeline.states(), step, index, pool);
    for (size_t stage = 0; stage < engines.size(); ++stage) {
      engines[stage].RunWeightGradient(*activations[stage], sums[stage].get(), 1, pool);
    }
  }
  json gradients;
  for (const StageEngine& engine : engines) {
    const Stage stage = engine.context().stage;
    const SharedBytes encoded = engine.EncodeSum(*sums[stage.value()], /*compact=*/true, pool);
    for (const auto& [name, tensor] :
         DecodeTotal(engine, *pipeline.states()[stage.value()], encoded, pool)) {
      gradients[name] = {{"shape", {tensor.row_count(), tensor.column_count()}},
                         {"values", std::vector(tensor.span().begin(), tensor.span().end())}};
    }
  }
  return gradients;
}

// With training.assistant_only_loss, answers alternate with prompts. Their lengths differ, and some
// prompts cover a whole microbatch.
std::vector<int32_t> FlagPrompts(const RunDefinition& definition, std::vector<int32_t> tokens) {
  for (size_t index = 0; definition.training.assistant_only_loss && index < tokens.size();
       ++index) {
    if (index % 13 < 3 || index % 89 >= 55) tokens[index] |= kPromptFlag;
  }
  return tokens;
}

RunInputs CreateRun(const std::vector<std::string>& overrides) {
  const RunDefinition definition = ParseConfig(kTinyConfig, ".", overrides).definition;
  const auto generate_tokens = [&](int token_count, uint64_t seed) {
    return FlagPrompts(definition,
                       GenerateLearnableTokens(token_count, definition.model.vocab_size, seed));
  };
  return CreateRunInputs(
      definition, Dataset::CreateFromTokens(generate_tokens(20000, 1), generate_tokens(2000, 2),
                                            GetSamplingSettings(definition)));
}

json DumpRun(const RunInputs& inputs) {
  const TrainingSettings& training = inputs.definition->training;
  LocalPipeline pipeline(inputs, 1);
  json run = {{"settings", ListDefinition(*inputs.definition)},
              {"weights", DumpWeights(inputs, pipeline)}};
  for (Step step(1); step <= Step(training.steps); ++step) {
    json& entry = run["steps"].emplace_back();
    for (Microbatch index; index.value() < training.microbatches; ++index) {
      entry["tokens"].push_back(inputs.dataset->ReadTrainingSequences(
          inputs.definition->GetFirstSequenceIndex(step, index), training.microbatch_size,
          PromptFlags::kKept));
    }
    entry["gradients"] = DumpGradients(pipeline, training.microbatches);
    entry["loss"] = pipeline.RunStep().loss;
    entry["weights"] = DumpWeights(inputs, pipeline);
  }
  return run;
}

json DumpDraws(const std::vector<std::string>& overrides) {
  const RunDefinition definition = ParseConfig(kTinyConfig, ".", overrides).definition;
  const TrainingSettings& training = definition.training;
  const std::vector<int32_t> sequence = FlagPrompts(
      definition,
      GenerateLearnableTokens(training.sequence_length, definition.model.vocab_size, 1));
  std::vector<int32_t> tokens(definition.GetTokensPerStep() + 1);
  for (size_t i = 0; i < tokens.size(); ++i) tokens[i] = sequence[i % sequence.size()];
  const RunInputs inputs = CreateRunInputs(
      definition, Dataset::CreateFromTokens(tokens, tokens, GetSamplingSettings(definition)));
  LocalPipeline pipeline(inputs, 1);
  while (pipeline.GetStep() + 1 < Step(training.steps)) pipeline.RunStep();
  return {{"settings", ListDefinition(definition)},
          {"weights", DumpWeights(inputs, pipeline)},
          {"tokens",
           inputs.dataset->ReadTrainingSequences(0, training.microbatch_size, PromptFlags::kKept)},
          {"first_draw", DumpGradients(pipeline, 1)},
          {"all_draws", DumpGradients(pipeline, training.microbatches)}};
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) {
  try {
    std::cout << (argc > 1 && std::string_view(argv[1]) == "--draws"
                      ? farpipe::DumpDraws({argv + 2, argv + argc})
                      : farpipe::DumpRun(farpipe::CreateRun({argv + 1, argv + argc})));
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << "\n";
    return 1;
  }
}
