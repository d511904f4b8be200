#include "trainer/local_pipeline.h"

#include <algorithm>
#include <atomic>

#include "base/memory_size.h"
#include "kernels/bf16.h"
#include "stage/fixed_point_loss.h"

namespace farpipe {
namespace {

// A microbatch in flight holds the activations of every stage. Together they may take a quarter of
// the machine's memory.
size_t GetMicrobatchConcurrency(const RunDefinition& definition,
                                const std::vector<StageEngine>& engines) {
  size_t microbatch_size_bytes = 1;
  for (const StageEngine& engine : engines)
    microbatch_size_bytes += engine.GetActivationSizeBytes();
  return std::min<size_t>(definition.training.microbatches,
                          GetMemorySizeBytes() / 4 / microbatch_size_bytes);
}

}  // namespace

std::vector<StageEngine> CreateEngines(const RunInputs& inputs) {
  std::vector<StageEngine> engines;
  for (Stage stage; stage.value() < inputs.definition->GetStageCount(); ++stage) {
    engines.emplace_back(inputs.definition, inputs.run_id, stage, inputs.dataset);
  }
  return engines;
}

// An update holds two states of every stage, and its sums are about as large as a third.
size_t EstimateStepSizeBytes(const std::vector<StageEngine>& engines) {
  size_t size_bytes = 0;
  for (const StageEngine& engine : engines) {
    size_bytes += 3 * engine.GetStateSizeBytes() + engine.GetActivationSizeBytes();
  }
  return size_bytes;
}

struct LocalPipeline::StepWork {
  Step step;
  // By stage. Codecs and traffic are those of the boundary before the stage.
  std::vector<CodecPtr> codecs;
  std::vector<std::shared_ptr<GradientSum>> sums;
  std::vector<std::atomic<uint64_t>> activation_bytes;
  std::vector<std::atomic<uint64_t>> gradient_bytes;
  std::vector<std::atomic<uint64_t>> validation_bytes;
};

LocalPipeline::LocalPipeline(int thread_count, RunInputs inputs)
    : inputs_(std::move(inputs)),
      engines_(CreateEngines(inputs_)),
      scheduler_(thread_count),
      microbatch_concurrency_(GetMicrobatchConcurrency(*inputs_.definition, engines_)),
      states_(engines_.size()),
      traffic_(engines_.size() - 1) {}

LocalPipeline::LocalPipeline(RunInputs inputs, int thread_count, const CommitRecord& record,
                             std::vector<SharedBytes> state_bytes)
    : LocalPipeline(thread_count, std::move(inputs)) {
  Restore(record, std::move(state_bytes));
}

LocalPipeline::LocalPipeline(RunInputs inputs, int thread_count)
    : LocalPipeline(thread_count, std::move(inputs)) {
  CheckMemorySize();
  CreateInitialStates();
}

void LocalPipeline::CreateInitialStates() {
  ForEachStage([&](size_t stage, ThreadPool& pool) {
    states_[stage] = engines_[stage].CreateInitialState(pool);
  });
}

void LocalPipeline::CheckMemorySize() const {
  const size_t size_bytes = EstimateStepSizeBytes(engines_);
  if (size_bytes <= GetMemorySizeBytes()) return;
  throw Error(
      "training every stage in one process needs about {} MiB of memory, but this process "
      "may use only {} MiB",
      size_bytes >> 20, GetMemorySizeBytes() >> 20);
}

void LocalPipeline::Restore(const CommitRecord& record, std::vector<SharedBytes> state_bytes) {
  FARPIPE_CHECK(state_bytes.size() == engines_.size() &&
                record.state_digests.size() == engines_.size());
  std::vector<StatePtr> states(engines_.size());
  ForEachStage([&](size_t stage, ThreadPool& pool) {
    states[stage] = engines_[stage].DecodeState(std::move(state_bytes[stage]), pool);
    if (GetStateInfo(*states[stage]).digest != record.state_digests[stage]) {
      throw Error("the state of stage {} is not the one that step {} committed", stage,
                  record.step);
    }
  });
  states_ = std::move(states);
  last_record_ = record;
}

void LocalPipeline::ForEachStage(FunctionRef<void(size_t, ThreadPool&)> job) {
  scheduler_.RunJobs(engines_.size(), engines_.size(), job);
}

CommitRecord LocalPipeline::RunStep() {
  try {
    return ComputeStep();
  } catch (const NonFiniteError&) {
    return ComputeStep();  // A hardware fault is unlikely to repeat; a diverged model is certain
                           // to.
  }
}

CommitRecord LocalPipeline::ComputeStep() {
  const RunDefinition& definition = *inputs_.definition;
  StepWork work{.step = GetStep() + 1,
                .activation_bytes = std::vector<std::atomic<uint64_t>>(engines_.size()),
                .gradient_bytes = std::vector<std::atomic<uint64_t>>(engines_.size()),
                .validation_bytes = std::vector<std::atomic<uint64_t>>(engines_.size())};
  work.codecs = DecodeCodecs(states_, work.step);
  for (const StageEngine& engine : engines_) work.sums.push_back(engine.CreateSum(work.step));
  scheduler_.RunJobs(definition.training.microbatches, microbatch_concurrency_,
                     [&](size_t index, ThreadPool& pool) {
                       RunMicrobatch(work, Microbatch(static_cast<int>(index)), pool);
                     });
  std::vector<StatePtr> states = ApplyUpdates(work);

  std::optional<double> validation_loss;
  if (definition.IsValidationStep(work.step)) {
    validation_loss = ComputeValidation(states, definition.training.validation_microbatches, &work);
  }
  std::vector<StateInfo> infos;
  infos.reserve(states.size());
  for (const StatePtr& state : states) infos.push_back(GetStateInfo(*state));
  last_record_ =
      AssembleCommitRecord(last_record_ ? &*last_record_ : nullptr, infos, validation_loss);
  AddTraffic(work);
  states_ = std::move(states);
  return *last_record_;
}

std::vector<CodecPtr> LocalPipeline::DecodeCodecs(const std::vector<StatePtr>& states, Step step) {
  std::vector<CodecPtr> codecs(engines_.size());
  ForEachStage([&](size_t stage, ThreadPool& pool) {
    if (stage == 0) return;
    codecs[stage] = engines_[stage].DecodeCodec(step, GetCodecBytes(states[stage - 1], step), pool);
  });
  return codecs;
}

void LocalPipeline::RunMicrobatch(StepWork& work, Microbatch microbatch, ThreadPool& pool) const {
  std::vector<std::shared_ptr<Activations>> activations;
  SharedBytes message;
  for (size_t stage = 0; stage < engines_.size(); ++stage) {
    work.activation_bytes[stage] += message.size();
    ForwardResult result = engines_[stage].RunForward(states_[stage], work.step, microbatch,
                                                      {work.codecs[stage], message}, pool);
    activations.push_back(std::move(result.activations));
    message = std::move(result.message);
  }
  for (size_t stage = engines_.size(); stage-- > 0; activations.pop_back()) {
    message = engines_[stage].RunBackward(*activations[stage], message, pool);
    work.gradient_bytes[stage] += message.size();
    engines_[stage].RunWeightGradient(*activations[stage], work.sums[stage].get(), 1, pool);
  }
}

std::vector<StatePtr> LocalPipeline::ApplyUpdates(StepWork& work) {
  std::vector<StatePtr> states(engines_.size());
  ForEachStage([&](size_t stage, ThreadPool& pool) {
    const SharedBytes sum = engines_[stage].EncodeSum(*work.sums[stage], /*compact=*/false, pool);
    work.sums[stage].reset();
    const SharedBytes feedback =
        stage + 1 < engines_.size() ? GetFeedbackBytes(states_[stage + 1]) : SharedBytes();
    states[stage] = engines_[stage].ApplyUpdate(states_[stage], {&sum, 1}, feedback, pool);
  });
  return states;
}

double LocalPipeline::ComputeValidation(const std::vector<StatePtr>& states, int microbatch_count,
                                        StepWork* work) {
  const TrainingSettings& training = inputs_.definition->training;
  const std::vector<CodecPtr> codecs =
      DecodeCodecs(states, GetStateInfo(*states.front()).step + 1 + training.GetMaxDelay());
  std::atomic<int64_t> loss_sum = 0;
  scheduler_.RunJobs(
      microbatch_count, microbatch_concurrency_, [&](size_t index, ThreadPool& pool) {
        ValidationResult result;
        for (size_t stage = 0; stage < engines_.size(); ++stage) {
          if (work != nullptr) work->validation_bytes[stage] += result.message.size();
          result = engines_[stage].RunValidation(states[stage], Microbatch(static_cast<int>(index)),
                                                 {codecs[stage], result.message}, pool,
                                                 microbatch_count);
        }
        loss_sum += result.loss_sum;
      });
  return ComputeMeanLoss(loss_sum, microbatch_count);
}

void LocalPipeline::AddTraffic(const StepWork& work) {
  for (size_t boundary = 0; boundary < traffic_.size(); ++boundary) {
    BoundaryTraffic& traffic = traffic_[boundary];
    traffic.activation_bytes += work.activation_bytes[boundary + 1];
    traffic.gradient_bytes += work.gradient_bytes[boundary + 1];
    traffic.validation_bytes += work.validation_bytes[boundary + 1];
    traffic.codec_bytes += GetCodecBytes(states_[boundary], work.step).size();
    traffic.feedback_bytes += GetFeedbackBytes(states_[boundary + 1]).size();
  }
  ++computed_step_count_;
  if (inputs_.definition->IsValidationStep(work.step)) {
    validation_microbatch_count_ += inputs_.definition->training.validation_microbatches;
  }
}

std::optional<double> LocalPipeline::ComputeMinCompressionRatio() const {
  if (traffic_.empty() || computed_step_count_ == 0) return std::nullopt;
  const RunDefinition& definition = *inputs_.definition;
  const auto backward_count =
      static_cast<double>(computed_step_count_ * definition.training.microbatches);
  const double forward_count = backward_count + static_cast<double>(validation_microbatch_count_);
  double max_message_bytes = 0;
  for (const BoundaryTraffic& traffic : traffic_) {
    const uint64_t forward_bytes =
        traffic.activation_bytes + traffic.validation_bytes + traffic.codec_bytes;
    const uint64_t backward_bytes = traffic.gradient_bytes + traffic.feedback_bytes;
    max_message_bytes =
        std::max({max_message_bytes, static_cast<double>(forward_bytes) / forward_count,
                  static_cast<double>(backward_bytes) / backward_count});
  }
  return 2.0 * definition.model.hidden_size * definition.GetTokensPerMicrobatch() /
         max_message_bytes;
}

std::vector<CommitRecord> ComputeReferenceCommits(const RunInputs& inputs, int thread_count) {
  LocalPipeline pipeline(inputs, thread_count);
  std::vector<CommitRecord> records;
  while (pipeline.GetStep() < Step(inputs.definition->training.steps)) {
    records.push_back(pipeline.RunStep());
  }
  return records;
}

}  // namespace farpipe
