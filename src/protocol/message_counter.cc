#include "protocol/message_counter.h"

namespace farpipe {

void MessageCounter::CountObject(const ObjectKey& key,
                                 std::map<Stage, StageCounters>& stage_counters) {
  constexpr int kRememberedStepCount = 4;  // More than can be in progress.
  const bool is_forward =
      key.kind == ObjectKind::kActivation || key.kind == ObjectKind::kValidation;
  if (!is_forward && key.kind != ObjectKind::kGradient) return;
  MicrobatchSet& counted = counted_microbatches_[{key.step, key.kind, key.stage}];
  if (counted.Contains(key.microbatch)) return;
  counted.Insert(key.microbatch);
  StageCounters& counters = stage_counters[key.GetProducer()];
  ++(is_forward ? counters.forward_count : counters.backward_count);
  std::erase_if(counted_microbatches_, [&](const auto& entry) {
    return std::abs(std::get<Step>(entry.first).value() - key.step.value()) > kRememberedStepCount;
  });
}

}  // namespace farpipe
