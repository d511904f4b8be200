// Usage: microbatch_benchmark CONFIG [table.key=value]...
// Prints the single-thread CPU time of the tasks of stage 1, codec included: the median over the
// microbatches of the run's last step, and that step's update. The run needs at least 3 stages.

#include <algorithm>
#include <ctime>

#include "stage/load_config.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

// As in a pipeline, this many forward passes precede a microbatch's backward pass.
constexpr int kInFlightCount = 4;

double MeasureMilliseconds(FunctionRef<void()> operation) {
  const std::clock_t start = std::clock();
  operation();
  return 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

double FindMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// What stage 1 receives for one microbatch.
struct Messages {
  StageInput input;
  SharedBytes gradient;
};

Messages RecordMessages(const LocalPipeline& pipeline, Step step, Microbatch microbatch) {
  const std::vector<StageEngine>& engines = pipeline.engines();
  ThreadPool pool;
  Messages messages;
  std::vector<std::shared_ptr<Activations>> activations;
  StageInput input;
  for (size_t stage = 0; stage < engines.size(); ++stage) {
    if (stage > 0) {
      input.codec =
          engines[stage].DecodeCodec(step, GetCodecBytes(pipeline.states()[stage - 1], step));
    }
    if (stage == 1) messages.input = input;
    const ForwardResult result =
        engines[stage].RunForward(pipeline.states()[stage], step, microbatch, input, pool);
    activations.push_back(result.activations);
    input.message = result.message;
  }
  for (size_t stage = engines.size() - 1; stage > 1; --stage) {
    messages.gradient = engines[stage].RunBackward(*activations[stage], messages.gradient, pool);
  }
  return messages;
}

void RunBenchmark(const Config& config) {
  constexpr int kRoundCount = 8;
  const TrainingSettings& training = config.definition.training;
  if (config.definition.GetStageCount() < 3 || training.microbatches % kInFlightCount != 0) {
    throw Error("expected at least 3 stages and a multiple of {} microbatches", kInFlightCount);
  }
  LocalPipeline pipeline(OpenRunInputs(config), 1);
  while (pipeline.GetStep() + 1 < Step(training.steps)) pipeline.RunStep();
  const Step step(training.steps);
  std::vector<Messages> messages(training.microbatches);
  for (int index = 0; index < training.microbatches; ++index) {
    messages[index] = RecordMessages(pipeline, step, Microbatch(index));
  }

  const StageEngine& engine = pipeline.engines()[1];
  const StatePtr& state = pipeline.states()[1];
  ThreadPool pool;
  std::vector<double> forward;
  std::vector<double> backward;
  std::vector<double> weight;
  std::vector<double> update;
  for (int round = 0; round < kRoundCount; ++round) {
    const auto sum = engine.CreateSum(step);
    for (int first = 0; first < training.microbatches; first += kInFlightCount) {
      std::array<std::shared_ptr<Activations>, kInFlightCount> activations;
      for (int i = 0; i < kInFlightCount; ++i) {
        forward.push_back(MeasureMilliseconds([&] {
          activations[i] =
              engine.RunForward(state, step, Microbatch(first + i), messages[first + i].input, pool)
                  .activations;
        }));
      }
      for (int i = 0; i < kInFlightCount; ++i) {
        backward.push_back(MeasureMilliseconds(
            [&] { engine.RunBackward(*activations[i], messages[first + i].gradient, pool); }));
        weight.push_back(MeasureMilliseconds(
            [&] { engine.RunWeightGradient(*activations[i], sum.get(), 1, pool); }));
        activations[i].reset();
      }
    }
    const SharedBytes encoded = engine.EncodeSum(*sum, /*compact=*/false, pool);
    update.push_back(MeasureMilliseconds([&] {
      engine.ApplyUpdate(state, {&encoded, 1}, GetFeedbackBytes(pipeline.states()[2]), pool);
    }));
  }
  fmt::print(
      "forward {:.1f}, input gradient {:.1f}, weight gradient {:.1f}, update {:.1f}, microbatch "
      "{:.1f} ms\n",
      FindMedian(forward), FindMedian(backward), FindMedian(weight), FindMedian(update),
      FindMedian(forward) + FindMedian(backward) + FindMedian(weight));
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) {
  try {
    if (argc < 2) throw farpipe::Error("usage: microbatch_benchmark CONFIG [table.key=value]...");
    farpipe::RunBenchmark(farpipe::LoadConfig(argv[1], {argv + 2, argv + argc}));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
