#include "protocol/transfer/deadline.h"

#include "protocol/context.h"

namespace farpipe {

int64_t ComputeDeadline(const RunDefinition& definition, const ObjectKey& key) {
  const TrainingSettings& training = definition.training;
  const int64_t stage_count = definition.GetStageCount();
  const int64_t slots_per_step =
      std::max(training.microbatches, training.validation_microbatches) + 2 * stage_count;
  // Microbatch m passes forward through stage s in slot m + s. What a task needs besides its input
  // comes first within a slot.
  const auto get_deadline = [&](Step step, int64_t slot, bool is_input) {
    return 2 * (step.value() * slots_per_step + slot) + (is_input ? 1 : 0);
  };
  const int64_t stage = key.stage.value();
  const int64_t microbatch = key.microbatch.value();
  switch (key.kind) {
    case ObjectKind::kCodec:
      return get_deadline(key.step, stage + 1, false);
    case ObjectKind::kActivation:
      return get_deadline(key.step, microbatch + stage + 1, true);
    case ObjectKind::kGradient:
      return get_deadline(key.step, microbatch + 2 * stage_count - 1 - stage, true);
    case ObjectKind::kValidation:
      return get_deadline(key.step + 1, microbatch + stage + 1, true);
    case ObjectKind::kSum:
    case ObjectKind::kFeedback:
    case ObjectKind::kDirection:
      // With a partial delay, most microbatches of the next step wait for the update.
      return get_deadline(key.step + 1 + training.update_delay, stage, false);
    case ObjectKind::kState:
      break;
  }
  return 0;
}

}  // namespace farpipe
