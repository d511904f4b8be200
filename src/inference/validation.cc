#include "inference/validation.h"

#include <algorithm>
#include <atomic>

#include "base/memory_size.h"
#include "kernels/job_scheduler.h"
#include "stage/fixed_point_loss.h"
#include "stage/stage_engine.h"

namespace farpipe {
namespace {

// Of the messages between two stages. More microbatches take further passes over the stages.
constexpr size_t kMaxMessageBytes = size_t{1} << 30;

class Validator {
 public:
  Validator(const CommittedStep& step, std::shared_ptr<const Dataset> dataset, int microbatch_count,
            int thread_count)
      : step_(step),
        dataset_(std::move(dataset)),
        microbatch_count_(microbatch_count),
        scheduler_(thread_count) {}

  // Returns the sum of the losses of `count` microbatches.
  int64_t RunPass(int first_index, int count) {
    const Step codec_step = step_.record.step + 1 + definition_->training.GetMaxDelay();
    std::vector<SharedBytes> messages(count);
    CodecPtr codec;
    std::atomic<int64_t> loss_sum = 0;
    for (Stage stage; stage.value() < definition_->GetStageCount(); ++stage) {
      const StageEngine engine(definition_, step_.run_id, stage, dataset_);
      const bool is_last = stage.value() + 1 == definition_->GetStageCount();
      StatePtr state;
      scheduler_.RunJobs(1, 1, [&](size_t /*index*/, ThreadPool& pool) {
        if (stage > Stage(0)) codec = engine.DecodeCodec(codec_step, codec_bytes_, pool);
        state = engine.DecodeState(step_.GetState(stage.value()), pool);
      });
      const size_t concurrency = std::clamp<size_t>(
          GetMemorySizeBytes() / 4 / (engine.GetActivationSizeBytes() + 1), 1, count);
      scheduler_.RunJobs(count, concurrency, [&](size_t index, ThreadPool& pool) {
        const ValidationResult result =
            engine.RunValidation(state, Microbatch(first_index + static_cast<int>(index)),
                                 {codec, messages[index]}, pool, microbatch_count_);
        messages[index] = result.message;
        if (is_last) loss_sum += result.loss_sum;
      });
      if (is_last) break;
      // A copy does not keep the state in memory.
      const SharedBytes bytes = GetCodecBytes(state, codec_step);
      codec_bytes_ = SharedBytes(Bytes(bytes.span().begin(), bytes.span().end()));
    }
    return loss_sum;
  }

 private:
  const CommittedStep& step_;
  const std::shared_ptr<const RunDefinition> definition_ =
      std::make_shared<const RunDefinition>(step_.definition);
  const std::shared_ptr<const Dataset> dataset_;
  const int microbatch_count_;
  JobScheduler scheduler_;
  SharedBytes codec_bytes_;  // Of the boundary after the last computed stage.
};

}  // namespace

double ComputeValidationLoss(const CommittedStep& step,
                             const std::shared_ptr<const Dataset>& dataset, int microbatch_count,
                             int thread_count) {
  const size_t uncompressed_bytes = sizeof(uint16_t) * step.definition.model.hidden_size *
                                    step.definition.GetTokensPerMicrobatch();
  const auto pass_size =
      static_cast<int>(std::max<size_t>(kMaxMessageBytes / uncompressed_bytes, 1));
  Validator validator(step, dataset, microbatch_count, thread_count);
  int64_t loss_sum = 0;
  for (int first_index = 0; first_index < microbatch_count; first_index += pass_size) {
    loss_sum += validator.RunPass(first_index, std::min(pass_size, microbatch_count - first_index));
  }
  return ComputeMeanLoss(loss_sum, microbatch_count);
}

}  // namespace farpipe
