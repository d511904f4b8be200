#include "stage/microbatch_reader.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr Step kValidationStep(0);

// Moves the prompt flags of `tokens` into the mask. A row has a loss if its target has no flag.
MicrobatchTokens SeparateFlags(std::vector<int32_t> tokens, size_t sequence_length) {
  LossMask mask;
  for (size_t index = 0; index < tokens.size(); ++index) {
    if (index % (sequence_length + 1) != 0) {
      mask.has_target.push_back((tokens[index] & kPromptFlag) == 0 ? 1 : 0);
    }
    tokens[index] &= ~kPromptFlag;
  }
  return {std::move(tokens), std::move(mask)};
}

bool HasChats(const Dataset& dataset, size_t source_index) {
  return std::ranges::any_of(dataset.GetStream(source_index).files().shards(),
                             &Shard::has_prompt_flags);
}

}  // namespace

MicrobatchTokens MicrobatchReader::ReadTrainingMicrobatch(Step step, Microbatch microbatch) const {
  FARPIPE_CHECK(step != kValidationStep);
  return ReadMicrobatch(step, microbatch, definition_->training.microbatches);
}

MicrobatchTokens MicrobatchReader::ReadValidationMicrobatch(Microbatch microbatch,
                                                            int microbatch_count) const {
  return ReadMicrobatch(kValidationStep, microbatch, microbatch_count);
}

MicrobatchTokens MicrobatchReader::ReadMicrobatch(Step step, Microbatch microbatch,
                                                  int microbatch_count) const {
  MicrobatchTokens result = ReadWithoutTotal(step, microbatch);
  if (definition_->training.assistant_only_loss) {
    result.loss_mask.total_target_count = CountTargets(step, microbatch_count);
  }
  return result;
}

MicrobatchTokens MicrobatchReader::ReadWithoutTotal(Step step, Microbatch microbatch) const {
  FARPIPE_CHECK(dataset_ != nullptr);
  const TrainingSettings& training = definition_->training;
  const PromptFlags flags =
      training.assistant_only_loss ? PromptFlags::kKept : PromptFlags::kRemoved;
  std::vector<int32_t> tokens =
      step == kValidationStep
          ? dataset_->ReadValidationMicrobatch(microbatch, flags)
          : dataset_->ReadTrainingSequences(definition_->GetFirstSequenceIndex(step, microbatch),
                                            training.microbatch_size, flags);
  if (!training.assistant_only_loss) return {std::move(tokens)};
  return SeparateFlags(std::move(tokens), training.sequence_length);
}

int64_t MicrobatchReader::CountTargets(Step step, int microbatch_count) const {
  constexpr size_t kMaxCachedStepCount = 64;
  const std::lock_guard lock(mutex_);
  if (const auto entry = target_counts_.find({step, microbatch_count});
      entry != target_counts_.end()) {
    return entry->second;
  }
  int64_t count = 0;
  for (Microbatch microbatch; microbatch < Microbatch(microbatch_count); ++microbatch) {
    count += std::ranges::count(ReadWithoutTotal(step, microbatch).loss_mask.has_target, 1);
  }
  if (step == kValidationStep && count == 0) {
    throw Error(
        "the {} validation microbatches have no token of an answer, so "
        "training.assistant_only_loss "
        "leaves no loss; validate on more microbatches",
        microbatch_count);
  }
  if (target_counts_.size() >= kMaxCachedStepCount) target_counts_.clear();
  return target_counts_[{step, microbatch_count}] = count;
}

std::string DescribeMissingAnswers(const RunDefinition& definition, const Dataset& dataset) {
  if (!definition.training.assistant_only_loss) return "";
  for (size_t index = 0; index < dataset.mixture().size(); ++index) {
    if (HasChats(dataset, index)) return "";
  }
  return "training.assistant_only_loss is true, but no file of data.train marks answers, so every "
         "token would count; only `farpipe prepare` marks them, in chats with \"messages\"";
}

}  // namespace farpipe
