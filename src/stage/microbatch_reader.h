#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "codec/loss_mask.h"
#include "config/run_definition.h"
#include "data/dataset.h"

namespace farpipe {

struct MicrobatchTokens {
  std::vector<int32_t> tokens;  // sequence_length + 1 IDs per sequence.
  LossMask loss_mask;           // Empty without training.assistant_only_loss.
};

// Reads the first stage's input. Thread-safe. Throws Error as Dataset does.
class MicrobatchReader {
 public:
  MicrobatchReader(std::shared_ptr<const RunDefinition> definition,
                   std::shared_ptr<const Dataset> dataset)
      : definition_(std::move(definition)), dataset_(std::move(dataset)) {}

  MicrobatchTokens ReadTrainingMicrobatch(Step step, Microbatch microbatch) const;
  // Also throws Error if a loss mask leaves no target in all `microbatch_count` microbatches.
  MicrobatchTokens ReadValidationMicrobatch(Microbatch microbatch, int microbatch_count) const;

 private:
  // In these, a `step` of 0 stands for the validation.
  MicrobatchTokens ReadMicrobatch(Step step, Microbatch microbatch, int microbatch_count) const;
  MicrobatchTokens ReadWithoutTotal(Step step, Microbatch microbatch) const;
  // Reads every microbatch of `step`, unless its count is cached.
  int64_t CountTargets(Step step, int microbatch_count) const;

  std::shared_ptr<const RunDefinition> definition_;
  std::shared_ptr<const Dataset> dataset_;
  mutable std::mutex mutex_;
  mutable std::map<std::pair<Step, int>, int64_t>
      target_counts_;  // By the arguments of CountTargets.
};

// Returns why `dataset` does not suit training.assistant_only_loss, or an empty string. Only for
// data in files.
std::string DescribeMissingAnswers(const RunDefinition& definition, const Dataset& dataset);

}  // namespace farpipe
