// Usage: stage_benchmark CONFIG [table.key=value]...
// Prints the single-thread CPU time of each StageEngine operation, and the sizes of its results,
// for the last step of the run. The step's microbatches are divided among three replicas.

#include <ctime>

#include "stage/load_config.h"
#include "stage/stage_context.h"
#include "support/tiny_run.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

constexpr int kReplicaCount = 3;
constexpr int kRepeatCount = 5;

// Prints the shortest of several runs.
void PrintTime(const char* name, FunctionRef<void()> operation) {
  std::clock_t shortest = std::numeric_limits<std::clock_t>::max();
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const std::clock_t start = std::clock();
    operation();
    shortest = std::min(shortest, std::clock() - start);
  }
  fmt::print("  {:32} {:8.2f} ms\n", name, 1e3 * static_cast<double>(shortest) / CLOCKS_PER_SEC);
}

void MeasureStage(const LocalPipeline& pipeline, size_t stage, Activations& activations,
                  const std::vector<std::shared_ptr<GradientSum>>& sums) {
  const StageEngine& engine = pipeline.engines()[stage];
  const std::vector<StatePtr>& states = pipeline.states();
  const Step step = pipeline.GetStep() + 1;
  const size_t value_count = engine.context().sum_layout->GetValueCount();
  fmt::print("stage {}: {} summed values, state {} MiB, activations {} MiB\n", stage, value_count,
             engine.GetStateSizeBytes() >> 20, engine.GetActivationSizeBytes() >> 20);
  ThreadPool pool;
  const auto scratch_sum = engine.CreateSum(step);
  int sign = -1;
  PrintTime("weight gradient, hashed",
            [&] { engine.RunWeightGradient(activations, nullptr, 1, pool); });
  PrintTime("weight gradient, added",
            [&] { engine.RunWeightGradient(activations, scratch_sum.get(), sign = -sign, pool); });

  for (const bool compact : {false, true}) {
    std::vector<SharedBytes> encoded;
    encoded.reserve(sums.size());
    for (const auto& sum : sums) encoded.push_back(engine.EncodeSum(*sum, compact, pool));
    fmt::print(" {} sums: {:.2f} bits per value\n", compact ? "compact" : "packed",
               8.0 * static_cast<double>(encoded[0].size()) / static_cast<double>(value_count));
    const SharedBytes feedback =
        stage + 1 < states.size() ? GetFeedbackBytes(states[stage + 1]) : SharedBytes();
    PrintTime("encode one", [&] { engine.EncodeSum(*sums[0], compact, pool); });
    PrintTime("merge three", [&] { engine.MergeSums(step, encoded, compact, pool); });
    PrintTime("update from three",
              [&] { engine.ApplyUpdate(states[stage], encoded, feedback, pool); });
  }
}

void RunBenchmark(const Config& config) {
  const TrainingSettings& training = config.definition.training;
  LocalPipeline pipeline(OpenRunInputs(config), 1);
  while (pipeline.GetStep() + 1 < Step(training.steps)) pipeline.RunStep();
  const Step step(training.steps);
  const std::vector<StageEngine>& engines = pipeline.engines();

  std::vector<std::vector<std::shared_ptr<GradientSum>>> sums(engines.size());
  std::vector<std::shared_ptr<Activations>> activations;
  ThreadPool pool;
  for (int index = 0; index < training.microbatches; ++index) {
    activations = RunPasses(engines, pipeline.states(), step, Microbatch(index), pool);
    for (size_t stage = 0; stage < engines.size(); ++stage) {
      if (index < kReplicaCount) sums[stage].push_back(engines[stage].CreateSum(step));
      engines[stage].RunWeightGradient(*activations[stage],
                                       sums[stage][index % kReplicaCount].get(), 1, pool);
    }
  }
  for (size_t stage = 0; stage < engines.size(); ++stage) {
    MeasureStage(pipeline, stage, *activations[stage], sums[stage]);
  }
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) {
  try {
    if (argc < 2) throw farpipe::Error("usage: stage_benchmark CONFIG [table.key=value]...");
    farpipe::RunBenchmark(farpipe::LoadConfig(argv[1], {argv + 2, argv + argc}));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
