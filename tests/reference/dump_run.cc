// Usage: dump_run [table.key=value]...
// Trains the tiny run and prints, as JSON, what test_pytorch_reference.py compares: the settings,
// the initial weights, and each step's tokens, loss, summed gradients and new weights.

#include <iostream>
#include <nlohmann/json.hpp>

#include "inference/model_tensors.h"
#include "stage/stage_context.h"
#include "stage/sum_encoding.h"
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

// The totals that the pipeline's next step applies.
json DumpGradients(const RunInputs& inputs, const LocalPipeline& pipeline) {
  const Step step = pipeline.GetStep() + 1;
  ThreadPool pool;
  json gradients;
  for (const StageEngine& engine : pipeline.engines()) {
    const Stage stage = engine.context().stage;
    const auto sum = engine.CreateSum(step);
    for (Microbatch index; index.value() < inputs.definition->training.microbatches; ++index) {
      const auto activations = RunPasses(pipeline.engines(), pipeline.states(), step, index, pool);
      engine.RunWeightGradient(*activations[stage.value()], sum.get(), 1, pool);
    }
    const SumLayout& layout = *engine.context().sum_layout;
    const SharedBytes encoded = engine.EncodeSum(*sum, /*compact=*/true, pool);
    const Buffer<float> total =
        EncodedTotal(layout, {inputs.run_id, stage, step}, {&encoded, 1}, pool)
            .ConvertToFloats(pool);
    for (const SummedTensor& tensor : layout.tensors()) {
      const float* values = &total[layout.GetRowOffset(tensor.first_row)];
      gradients[tensor.name] = {
          {"shape", {tensor.row_count, tensor.column_count}},
          {"values", std::vector(values, values + tensor.row_count * tensor.column_count)}};
    }
  }
  return gradients;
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
          inputs.definition->GetFirstSequenceIndex(step, index), training.microbatch_size));
    }
    entry["gradients"] = DumpGradients(inputs, pipeline);
    entry["loss"] = pipeline.RunStep().loss;
    entry["weights"] = DumpWeights(inputs, pipeline);
  }
  return run;
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) {
  try {
    std::cout << farpipe::DumpRun(farpipe::CreateTinyRun({argv + 1, argv + argc}));
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << "\n";
    return 1;
  }
}
