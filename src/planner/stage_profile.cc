#include "planner/stage_profile.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ctime>

#include "base/random.h"
#include "kernels/thread_pool.h"
#include "stage/run_inputs.h"
#include "stage/stage_context.h"
#include "stage/stage_engine.h"

namespace farpipe {
namespace {

template <typename Function>
double MeasureCpuSeconds(const Function& function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

double ComputeMedian(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return values[(values.size() - 1) / 2];
}

StageProfile GetSizes(const StageEngine& engine) {
  return {.summed_value_count = static_cast<double>(engine.context().sum_layout->GetValueCount()),
          .state_bytes = static_cast<double>(engine.GetStateSizeBytes()),
          .activation_bytes = static_cast<double>(engine.GetActivationSizeBytes())};
}

Dataset CreateRandomDataset(const RunDefinition& definition) {
  std::vector<int32_t> tokens(definition.GetTokensPerStep() + 1);
  const RandomStream stream{definition.training.seed};
  for (size_t index = 0; index < tokens.size(); ++index) {
    tokens[index] = static_cast<int32_t>(stream.GetBits(index) % definition.model.vocab_size);
  }
  return Dataset::CreateFromTokens(tokens, tokens, GetSamplingSettings(definition));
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

void MeasureMicrobatch(std::vector<MeasuredStage>& stages, Microbatch microbatch,
                       ThreadPool& pool) {
  std::vector<std::shared_ptr<Activations>> activations;
  SharedBytes message;
  for (MeasuredStage& stage : stages) {
    stage.forward_seconds.push_back(MeasureCpuSeconds([&] {
      const ForwardResult result = stage.engine.RunForward(stage.state, Step(1), microbatch,
                                                           {stage.input_codec, message}, pool);
      activations.push_back(result.activations);
      message = result.message;
    }));
  }
  for (auto stage = stages.rbegin(); stage != stages.rend(); ++stage, activations.pop_back()) {
    stage->backward_seconds.push_back(MeasureCpuSeconds(
        [&] { message = stage->engine.RunBackward(*activations.back(), message, pool); }));
    GradientSum* sum = stage->sums.at(microbatch.value() % 2).get();
    stage->weight_gradient_seconds.push_back(MeasureCpuSeconds(
        [&] { stage->engine.RunWeightGradient(*activations.back(), sum, 1, pool); }));
  }
}

StageProfile MeasureUpdate(const MeasuredStage& stage, const SharedBytes& feedback,
                           ThreadPool& pool) {
  const StageEngine& engine = stage.engine;
  StageProfile profile = GetSizes(engine);
  std::array<SharedBytes, 2> sums;
  profile.compact_seconds =
      MeasureCpuSeconds([&] { sums[0] = engine.EncodeSum(*stage.sums[0], true, pool); });
  sums[0] = engine.EncodeSum(*stage.sums[0], false, pool);
  profile.encode_seconds =
      MeasureCpuSeconds([&] { sums[1] = engine.EncodeSum(*stage.sums[1], false, pool); });
  SharedBytes total;
  const double merge_seconds =
      MeasureCpuSeconds([&] { total = engine.MergeSums(Step(1), sums, false, pool); });
  profile.merge_seconds = std::max(merge_seconds - profile.encode_seconds, 0.0) / sums.size();
  profile.tasks = {ComputeMedian(stage.forward_seconds), ComputeMedian(stage.backward_seconds),
                   ComputeMedian(stage.weight_gradient_seconds), MeasureCpuSeconds([&] {
                     engine.ApplyUpdate(stage.state, {&total, 1}, feedback, pool);
                   })};
  return profile;
}

// Newton-Schulz iterations on each matrix that Muon updates.
double CountUpdateFlops(const StageContext& context) {
  constexpr int kIterationCount = 5;
  double flops = 0;
  for (const Parameter& parameter : context.parameters) {
    if (parameter.rule != UpdateRule::kMuon) continue;
    const auto rows = static_cast<double>(std::min(parameter.row_count, parameter.column_count));
    const auto columns = static_cast<double>(std::max(parameter.row_count, parameter.column_count));
    flops += kIterationCount * rows * rows * (4 * columns + 2 * rows);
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
  for (const auto field : {&StageProfile::encode_seconds, &StageProfile::compact_seconds,
                           &StageProfile::merge_seconds, &StageProfile::summed_value_count,
                           &StageProfile::state_bytes, &StageProfile::activation_bytes}) {
    this->*field += factor * other.*field;
  }
}

double EstimateSumBitsPerValue(int gradient_bits, int microbatch_count, bool is_compact) {
  return gradient_bits + std::max(std::log2(microbatch_count) - 1, 0.0) - (is_compact ? 0.8 : 0);
}

std::vector<StageProfile> MeasureStageProfiles(const RunDefinition& definition) {
  const RunInputs inputs = CreateRunInputs(definition, CreateRandomDataset(definition));
  ThreadPool pool;
  std::vector<MeasuredStage> stages;
  for (Stage index; index.value() < definition.GetStageCount(); ++index) {
    MeasuredStage stage{StageEngine(inputs.definition, inputs.run_id, index, inputs.dataset)};
    stage.state = stage.engine.CreateInitialState(pool);
    stage.sums = {stage.engine.CreateSum(Step(1)), stage.engine.CreateSum(Step(1))};
    if (!stages.empty()) {
      stage.input_codec =
          stage.engine.DecodeCodec(Step(1), GetCodecBytes(stages.back().state, Step(1)));
    }
    stages.push_back(std::move(stage));
  }
  for (Microbatch microbatch; microbatch.value() < definition.training.microbatches; ++microbatch) {
    MeasureMicrobatch(stages, microbatch, pool);
  }
  std::vector<StageProfile> profiles;
  for (size_t index = 0; index < stages.size(); ++index) {
    const bool is_last = index + 1 == stages.size();
    profiles.push_back(MeasureUpdate(
        stages[index], is_last ? SharedBytes() : GetFeedbackBytes(stages[index + 1].state), pool));
  }
  return profiles;
}

std::vector<StageProfile> EstimateStageProfiles(const RunDefinition& definition,
                                                double flops_per_second) {
  const RunInputs inputs = CreateRunInputs(definition, CreateRandomDataset(definition));
  std::vector<StageProfile> profiles;
  for (Stage stage; stage.value() < definition.GetStageCount(); ++stage) {
    const StageEngine engine(inputs.definition, inputs.run_id, stage, inputs.dataset);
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
