#include "planner/stage_profile.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/cpu_count.h"
#include "base/cpu_time.h"
#include "base/log_output.h"
#include "base/median.h"
#include "base/memory_size.h"
#include "base/random.h"
#include "config/stage_flops.h"
#include "kernels/thread_pool.h"
#include "optimizer/fast_newton_schulz.h"
#include "stage/run_inputs.h"
#include "stage/stage_context.h"
#include "stage/stage_engine.h"
#include "trainer/local_pipeline.h"

namespace farpipe {
namespace {

// Includes the CPU time of the other threads of `pool`.
double MeasureCpuSeconds(const ThreadPool& pool, FunctionRef<void()> function) {
  const double start_seconds = GetThreadCpuSeconds() + pool.GetBorrowedCpuSeconds();
  function();
  return GetThreadCpuSeconds() + pool.GetBorrowedCpuSeconds() - start_seconds;
}

StageProfile GetSizes(const StageEngine& engine) {
  const auto& codec = engine.context().output_codec;
  return {.summed_value_count = static_cast<double>(engine.context().sum_layout->GetValueCount()),
          .state_bytes = static_cast<double>(engine.GetStateSizeBytes()),
          .boundary = codec ? GetBoundarySizes(codec->layout()) : BoundarySizes()};
}

// One stage of the measured step. Its microbatches alternate between two sums, like two replicas.
struct MeasuredStage {
  StageEngine engine;
  StatePtr state;
  CodecPtr input_codec;
  std::array<std::shared_ptr<GradientSum>, 2> sums;
  std::vector<double> forward_seconds;
  std::vector<double> backward_seconds;
  std::vector<double> weight_gradient_seconds;
};

void MeasureMicrobatch(std::vector<MeasuredStage>& stages, Step step, Microbatch microbatch,
                       ThreadPool& pool) {
  std::vector<std::shared_ptr<Activations>> activations;
  SharedBytes message;
  for (MeasuredStage& stage : stages) {
    stage.forward_seconds.push_back(MeasureCpuSeconds(pool, [&] {
      const ForwardResult result = stage.engine.RunForward(stage.state, step, microbatch,
                                                           {stage.input_codec, message}, pool);
      activations.push_back(result.activations);
      message = result.message;
    }));
  }
  for (auto stage = stages.rbegin(); stage != stages.rend(); ++stage, activations.pop_back()) {
    stage->backward_seconds.push_back(MeasureCpuSeconds(
        pool, [&] { message = stage->engine.RunBackward(*activations.back(), message, pool); }));
    GradientSum* sum = stage->sums.at(microbatch.value() % 2).get();
    stage->weight_gradient_seconds.push_back(MeasureCpuSeconds(
        pool, [&] { stage->engine.RunWeightGradient(*activations.back(), sum, 1, pool); }));
  }
}

StageProfile MeasureUpdate(MeasuredStage& stage, Step step, const SharedBytes& feedback,
                           ThreadPool& pool) {
  const StageEngine& engine = stage.engine;
  StageProfile profile = GetSizes(engine);
  std::array<SharedBytes, 2> sums;
  profile.compact_seconds =
      MeasureCpuSeconds(pool, [&] { sums[0] = engine.EncodeSum(*stage.sums[0], true, pool); });
  sums[0] = engine.EncodeSum(*stage.sums[0], false, pool);
  profile.encode_seconds =
      MeasureCpuSeconds(pool, [&] { sums[1] = engine.EncodeSum(*stage.sums[1], false, pool); });
  SharedBytes total;
  const double merge_seconds =
      MeasureCpuSeconds(pool, [&] { total = engine.MergeSums(step, sums, false, pool); });
  profile.merge_seconds = std::max(merge_seconds - profile.encode_seconds, 0.0) / sums.size();
  profile.tasks = {ComputeLowerMedian(stage.forward_seconds),
                   ComputeLowerMedian(stage.backward_seconds),
                   ComputeLowerMedian(stage.weight_gradient_seconds), MeasureCpuSeconds(pool, [&] {
                     stage.state = engine.ApplyUpdate(stage.state, {&total, 1}, feedback, pool);
                   })};
  return profile;
}

// Replaces `states` with those after the next step.
std::vector<StageProfile> MeasureStep(const std::vector<StageEngine>& engines,
                                      std::vector<StatePtr>& states, ThreadPool& pool) {
  const Step step = GetStateInfo(*states.front()).step + 1;
  std::vector<MeasuredStage> stages;
  for (size_t index = 0; index < engines.size(); ++index) {
    const StageEngine& engine = engines[index];
    const CodecPtr codec =
        index == 0 ? nullptr
                   : engine.DecodeCodec(step, GetCodecBytes(states[index - 1], step), pool);
    stages.push_back(
        {engine, states[index], codec, {engine.CreateSum(step), engine.CreateSum(step)}});
  }
  const int microbatch_count = engines.front().context().definition->training.microbatches;
  for (Microbatch microbatch; microbatch.value() < microbatch_count; ++microbatch) {
    MeasureMicrobatch(stages, step, microbatch, pool);
  }
  std::vector<StageProfile> profiles;
  for (size_t index = 0; index < stages.size(); ++index) {
    const bool is_last = index + 1 == stages.size();
    profiles.push_back(MeasureUpdate(
        stages[index], step, is_last ? SharedBytes() : GetFeedbackBytes(states[index + 1]), pool));
    states[index] = stages[index].state;
  }
  return profiles;
}

std::vector<StageProfile> AverageProfiles(const std::vector<std::vector<StageProfile>>& samples) {
  std::vector<StageProfile> profiles(samples.front().size());
  for (const std::vector<StageProfile>& sample : samples) {
    for (size_t stage = 0; stage < sample.size(); ++stage) {
      profiles[stage].AddMultiple(sample[stage], 1 / static_cast<double>(samples.size()));
      profiles[stage].boundary = sample[stage].boundary;
    }
  }
  return profiles;
}

// The first step maps memory and initializes the codecs, so it does not count. A virtual core's
// speed changes within seconds, so one further step is too short a sample.
std::vector<StageProfile> MeasureSteadySteps(const std::vector<StageEngine>& engines,
                                             int thread_count) {
  constexpr double kSampleCpuSeconds = 6;
  constexpr size_t kMaxStepCount = 24;
  ThreadPool pool(thread_count);
  std::vector<StatePtr> states;
  states.reserve(engines.size());
  for (const StageEngine& engine : engines) states.push_back(engine.CreateInitialState(pool));
  MeasureStep(engines, states, pool);
  const double end_seconds = GetThreadCpuSeconds() + kSampleCpuSeconds;
  std::vector<std::vector<StageProfile>> samples;
  do {
    samples.push_back(MeasureStep(engines, states, pool));
  } while (samples.size() < kMaxStepCount && GetThreadCpuSeconds() < end_seconds);
  return AverageProfiles(samples);
}

// Newton-Schulz iterations on each matrix that Muon updates.
double CountUpdateFlops(const StageContext& context) {
  double flops = 0;
  for (const Parameter& parameter : context.parameters) {
    if (parameter.rule != UpdateRule::kMuon) continue;
    const auto rows = static_cast<double>(std::min(parameter.row_count, parameter.column_count));
    const auto columns = static_cast<double>(std::max(parameter.row_count, parameter.column_count));
    // Version 1 counts its symmetric products in full, because they are in bf16.
    const bool is_fast =
        context.definition->optimizer.newton_schulz_version > 1 && rows >= kMinFastNewtonSchulzSize;
    flops += rows * rows * (is_fast ? 4 * (3 * columns + rows) : 5 * (4 * columns + 2 * rows));
  }
  return flops;
}

// Each side of a boundary has one projection and one anchor expansion in each of the three tasks.
double CountCodecFlops(const StageContext& context) {
  double rank_sum = 0;
  for (const auto* codec : {&context.input_codec, &context.output_codec}) {
    if (*codec) rank_sum += (*codec)->layout().rank;
  }
  return 3 * 2 * 2 * rank_sum * context.definition->model.hidden_size *
         context.definition->GetTokensPerMicrobatch();
}

}  // namespace

void StageProfile::AddMultiple(const StageProfile& other, double factor) {
  for (const auto field : {&StageCost::forward_seconds, &StageCost::backward_seconds,
                           &StageCost::weight_gradient_seconds, &StageCost::update_seconds}) {
    tasks.*field += factor * other.tasks.*field;
  }
  for (const auto field :
       {&StageProfile::encode_seconds, &StageProfile::compact_seconds, &StageProfile::merge_seconds,
        &StageProfile::summed_value_count, &StageProfile::state_bytes}) {
    this->*field += factor * other.*field;
  }
}

std::vector<StageCost> ListTaskCosts(const std::vector<StageProfile>& profiles) {
  std::vector<StageCost> costs(profiles.size());
  std::ranges::transform(profiles, costs.begin(), &StageProfile::tasks);
  return costs;
}

Dataset CreateRandomDataset(const RunDefinition& definition) {
  std::vector<int32_t> tokens(definition.GetTokensPerStep() + 1);
  const RandomStream stream{definition.training.seed};
  for (size_t index = 0; index < tokens.size(); ++index) {
    tokens[index] = static_cast<int32_t>(stream.GetBits(index) % definition.model.vocab_size);
  }
  return Dataset::CreateFromTokens(tokens, tokens, GetSamplingSettings(definition));
}

BoundarySizes GetBoundarySizes(const BoundaryLayout& layout) {
  return {static_cast<double>(layout.forward.message_size_bytes),
          static_cast<double>(layout.backward.message_size_bytes),
          static_cast<double>(layout.forward.sync_size_bytes),
          static_cast<double>(layout.backward.sync_size_bytes)};
}

double EstimateSumBitsPerValue(int gradient_bits, int microbatch_count, bool is_compact) {
  return gradient_bits + std::max(std::log2(microbatch_count) - 1, 0.0) - (is_compact ? 0.8 : 0);
}

std::vector<StageProfile> MeasureStageProfiles(const RunDefinition& definition, int busy_core_count,
                                               int worker_thread_count) {
  const std::vector<StageEngine> engines =
      CreateEngines(CreateRunInputs(definition, CreateRandomDataset(definition)));
  const size_t affordable_count = GetMemorySizeBytes() / 4 / EstimateStepSizeBytes(engines);
  const int thread_count = std::clamp(worker_thread_count, 1, CountAvailableCpus());
  const int core_count = std::clamp(busy_core_count, thread_count, CountAvailableCpus());
  const int copy_count =
      static_cast<int>(std::clamp<size_t>(affordable_count, 1, core_count / thread_count));
  LogToStderr("timing the tasks on this machine (threads per worker: {}, workers: {})",
              thread_count, copy_count);
  std::vector<std::vector<StageProfile>> copies(copy_count);
  ThreadPool(copy_count).ParallelFor(copy_count, [&](size_t index) {
    copies[index] = MeasureSteadySteps(engines, thread_count);
  });
  return AverageProfiles(copies);
}

std::vector<StageProfile> EstimateStageProfiles(const RunDefinition& definition,
                                                double flops_per_second) {
  std::vector<StageProfile> profiles;
  for (const StageEngine& engine :
       CreateEngines(CreateRunInputs(definition, CreateRandomDataset(definition)))) {
    const Stage stage = engine.context().stage;
    const double task_seconds =
        (CountStageFlops(definition, stage.value()) + CountCodecFlops(engine.context())) / 3 /
        flops_per_second;
    profiles.push_back(GetSizes(engine));
    profiles.back().tasks = {task_seconds, task_seconds, task_seconds,
                             CountUpdateFlops(engine.context()) / flops_per_second};
  }
  return profiles;
}

}  // namespace farpipe
