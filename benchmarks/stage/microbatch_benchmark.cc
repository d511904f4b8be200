// Usage: microbatch_benchmark CONFIG STAGE [table.key=value]...
// Repeats one stage's tasks of the run's last step on one thread, codec included. Each line of the
// standard input runs the next task, and prints its name, its CPU time in ms and its result's
// digest. benchmarks/compare_tasks.py drives several builds in turns.

#include <ctime>
#include <iostream>

#include "stage/load_config.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

// What one stage receives for one microbatch.
struct Messages {
  StageInput input;
  SharedBytes gradient;
};

Messages RecordMessages(const LocalPipeline& pipeline, size_t receiver, Microbatch microbatch) {
  const std::vector<StageEngine>& engines = pipeline.engines();
  const Step step = pipeline.GetStep() + 1;
  ThreadPool pool;
  Messages messages;
  std::vector<std::shared_ptr<Activations>> activations;
  StageInput input;
  for (size_t stage = 0; stage < engines.size(); ++stage) {
    if (stage > 0) {
      input.codec =
          engines[stage].DecodeCodec(step, GetCodecBytes(pipeline.states()[stage - 1], step), pool);
    }
    if (stage == receiver) messages.input = input;
    const ForwardResult result =
        engines[stage].RunForward(pipeline.states()[stage], step, microbatch, input, pool);
    activations.push_back(result.activations);
    input.message = result.message;
  }
  for (size_t stage = engines.size() - 1; stage > receiver; --stage) {
    messages.gradient = engines[stage].RunBackward(*activations[stage], messages.gradient, pool);
  }
  return messages;
}

Digest GetResultDigest(Digest digest) { return digest; }
Digest GetResultDigest(const SharedBytes& bytes) { return ComputeDigest(bytes.span()); }
Digest GetResultDigest(const ForwardResult& result) { return GetResultDigest(result.message); }
Digest GetResultDigest(const StatePtr& state) { return GetStateInfo(*state).digest; }

// Waits for a line of the standard input. Does nothing but return the result once that has ended.
template <typename Task>
auto MeasureTask(const char* name, const Task& task) {
  std::string line;
  std::getline(std::cin, line);
  const std::clock_t start = std::clock();
  auto result = task();
  const double milliseconds = 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  if (std::cin) {
    std::cout << name << ' ' << milliseconds << ' ' << GetResultDigest(result).ToHex() << '\n';
  }
  return result;
}

// As in a pipeline, all forward passes precede the backward passes, and two replicas add their
// sums.
void MeasureStep(const LocalPipeline& pipeline, size_t stage, std::span<const Messages> messages) {
  const StageEngine& engine = pipeline.engines()[stage];
  const std::vector<StatePtr>& states = pipeline.states();
  const Step step = pipeline.GetStep() + 1;
  ThreadPool pool;
  std::vector<std::shared_ptr<Activations>> activations;
  for (size_t i = 0; i < messages.size(); ++i) {
    // The first forward pass of a step packs the weights.
    activations.push_back(MeasureTask(i == 0 ? "first_forward" : "forward", [&] {
                            return engine.RunForward(states[stage], step, Microbatch(i),
                                                     messages[i].input, pool);
                          }).activations);
  }
  const std::array sums = {engine.CreateSum(step), engine.CreateSum(step)};
  for (size_t i = 0; i < messages.size(); ++i) {
    MeasureTask("input_gradient",
                [&] { return engine.RunBackward(*activations[i], messages[i].gradient, pool); });
    MeasureTask("weight_gradient", [&] {
      return engine.RunWeightGradient(*activations[i], sums[i % sums.size()].get(), 1, pool);
    });
    activations[i].reset();
  }
  std::vector<SharedBytes> encoded;
  encoded.reserve(sums.size());
  for (const auto& sum : sums) {
    encoded.push_back(
        MeasureTask("encode_sum", [&] { return engine.EncodeSum(*sum, /*compact=*/false, pool); }));
  }
  const SharedBytes total = MeasureTask(
      "merge_sums", [&] { return engine.MergeSums(step, encoded, /*compact=*/false, pool); });
  const SharedBytes feedback =
      stage + 1 < states.size() ? GetFeedbackBytes(states[stage + 1]) : SharedBytes();
  MeasureTask("update", [&] {
    return engine.ApplyUpdate(states[stage], {&total, 1}, feedback, pool);
  });
}

void RunBenchmark(const Config& config, size_t stage) {
  const TrainingSettings& training = config.definition.training;
  const auto stage_count = static_cast<size_t>(config.definition.GetStageCount());
  if (stage >= stage_count) throw Error("STAGE ({}) must be below {}", stage, stage_count);
  LocalPipeline pipeline(OpenRunInputs(config), 1);
  while (pipeline.GetStep() + 1 < Step(training.steps)) pipeline.RunStep();
  std::vector<Messages> messages(training.microbatches);
  for (int index = 0; index < training.microbatches; ++index) {
    messages[index] = RecordMessages(pipeline, stage, Microbatch(index));
  }
  while (std::cin) MeasureStep(pipeline, stage, messages);
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) {
  try {
    if (argc < 3) {
      throw farpipe::Error("usage: microbatch_benchmark CONFIG STAGE [table.key=value]...");
    }
    farpipe::RunBenchmark(farpipe::LoadConfig(argv[1], {argv + 3, argv + argc}),
                          std::stoul(argv[2]));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
