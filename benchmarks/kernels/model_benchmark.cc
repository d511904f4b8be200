// The three passes of one stage, and the attention kernels alone. FLOPs count only what the model
// requires: half of the score matrix, and no recomputation.

#include <benchmark/benchmark.h>

#include <chrono>

#include "kernels/attention.h"
#include "model/random_stage.h"
#include "model/stage_model.h"
#include "report_flops.h"

namespace farpipe {
namespace {

constexpr StageShape kSmallModel{.vocab_size = 4096,
                                 .hidden_size = 512,
                                 .intermediate_size = 640,
                                 .head_count = 8,
                                 .sequence_length = 2048};
constexpr StageShape kLargeModel{.vocab_size = 32000,
                                 .hidden_size = 2048,
                                 .intermediate_size = 5632,
                                 .head_count = 16,
                                 .sequence_length = 2048};
constexpr StageShape kTinyModel{.vocab_size = 16,
                                .hidden_size = 8,
                                .intermediate_size = 8,
                                .head_count = 2,
                                .sequence_length = 3};

StageShape SelectBlock(StageShape shape) {
  shape.layer_count = 1;
  return shape;
}

StageShape SelectHead(StageShape shape) {
  shape.has_head = true;
  return shape;
}

double CountAttentionForwardFlops(size_t length, size_t width) {
  return 2 * static_cast<double>(length * length * width);
}

double CountTrainingFlops(const StageShape& shape) {
  double flops =
      CountAttentionForwardFlops(shape.sequence_length, shape.layer_count * shape.hidden_size);
  for (const TensorSpec& tensor : ListTensors(shape)) {
    if (tensor.IsVector()) continue;
    flops +=
        2 * static_cast<double>(shape.sequence_length * tensor.row_count * tensor.column_count);
  }
  return 3 * flops;
}

NumberFormat GetFormat(const benchmark::State& state) {
  return state.range(1) != 0 ? NumberFormat::kInt8 : NumberFormat::kBf16;
}

void RunStage(benchmark::State& state, StageShape shape) {
  shape.number_format = GetFormat(state);
  ThreadPool pool(static_cast<int>(state.range(0)));
  const RandomStage stage(shape, 1);
  const StageModel model(shape, stage.parameters, pool);
  Matrix<float> stream(stage.token_count, shape.hidden_size);
  const auto run_passes = [&] {
    double total_seconds = 0;
    const auto time_pass = [&](const char* name, const auto& run_pass) {
      const auto start = std::chrono::steady_clock::now();
      run_pass();
      const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
      state.counters[name] = {state.counters[name] + elapsed.count(),
                              benchmark::Counter::kAvgIterations};
      total_seconds += elapsed.count();
    };
    ModelActivations activations;
    CopyMatrix(stage.input.view(), stream.view());
    time_pass("forward", [&] { model.RunForward(stage.batch, stream.view(), &activations, pool); });
    CopyMatrix(stage.output_gradient.view(), stream.view());
    time_pass("input_gradient",
              [&] { model.RunInputGradient(activations, 1e-5F, stream.view(), pool); });
    time_pass("weight_gradient", [&] {
      model.RunWeightGradient(
          activations, [](size_t, size_t, MatrixView<const float>) {}, pool);
    });
    return total_seconds;
  };
  run_passes();
  state.counters.clear();
  while (state.KeepRunning()) state.SetIterationTime(run_passes());
  ReportFlops(state, CountTrainingFlops(shape));
}

void PrepareWeights(benchmark::State& state) {
  StageShape shape = SelectBlock(kSmallModel);
  shape.number_format = GetFormat(state);
  const RandomStage stage(shape, 1);
  ThreadPool pool(static_cast<int>(state.range(0)));
  while (state.KeepRunning()) const StageModel model(shape, stage.parameters, pool);
}

// Random operands spread the weights evenly, so their sample is smaller than a trained head's.
void RunAttention(benchmark::State& state, bool is_backward, bool is_sampled = false) {
  constexpr size_t kLength = 2048;
  const NumberFormat format = GetFormat(state);
  const size_t head_size = state.range(0);
  const auto create_input = [&](uint64_t seed) {
    return CreateRandomMatrix<Bf16>(kLength, head_size, seed, 0.5F);
  };
  const std::array operands = {create_input(0), create_input(1), create_input(2), create_input(3)};
  const AttentionInputs inputs{operands[0].view(), operands[1].view(), operands[2].view()};
  Matrix<Bf16> output(kLength, head_size);
  Buffer<float> log_sums(kLength);
  const ScopedFlushToZero flush_to_zero;
  AttentionSampler sampler(kLength, {0});
  RunAttentionForward(format, inputs, output.view(), log_sums.span(), 0, &sampler);
  const AttentionResult result{output.view(), log_sums.span(), is_sampled ? &sampler : nullptr};
  while (state.KeepRunning()) {
    if (is_backward) {
      RunAttentionBackward(format, inputs, result, operands[3].view());
    } else {
      RunAttentionForward(format, inputs, output.view(), log_sums.span());
    }
  }
  ReportFlops(state, (is_backward ? 2 : 1) * CountAttentionForwardFlops(kLength, head_size));
}

void UseOneAndFourThreads(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"threads", "int8"})->ArgsProduct({{1, 4}, {0, 1}})->UseManualTime();
}

BENCHMARK_CAPTURE(RunStage, block_20m, SelectBlock(kSmallModel))->Apply(UseOneAndFourThreads);
BENCHMARK_CAPTURE(RunStage, head_20m, SelectHead(kSmallModel))->Apply(UseOneAndFourThreads);
BENCHMARK_CAPTURE(RunStage, block_1300m, SelectBlock(kLargeModel))->Apply(UseOneAndFourThreads);
BENCHMARK_CAPTURE(RunStage, head_1300m, SelectHead(kLargeModel))->Apply(UseOneAndFourThreads);
BENCHMARK_CAPTURE(RunStage, block_tiny, SelectBlock(kTinyModel))->Apply(UseOneAndFourThreads);
BENCHMARK(PrepareWeights)->ArgNames({"threads", "int8"})->ArgsProduct({{1}, {0, 1}});
BENCHMARK_CAPTURE(RunAttention, forward, false)
    ->ArgNames({"head_size", "int8"})
    ->ArgsProduct({{64, 128}, {0, 1}});
BENCHMARK_CAPTURE(RunAttention, backward, true)
    ->ArgNames({"head_size", "int8"})
    ->ArgsProduct({{64, 128}, {0, 1}});
BENCHMARK_CAPTURE(RunAttention, sampled_backward, true, true)
    ->ArgNames({"head_size", "int8"})
    ->ArgsProduct({{64, 128}, {0, 1}});

}  // namespace
}  // namespace farpipe
