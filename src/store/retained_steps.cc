#include "store/retained_steps.h"

namespace farpipe {

std::map<StepId, RetentionReason> ListRetainedSteps(const RetentionPolicy& policy,
                                                    const RunHistory& history, const PinSet& pins,
                                                    Step commit_step) {
  std::map<StepId, RetentionReason> steps;
  const auto add_step = [&](int run_index, Step step, RetentionReason reason) {
    if (step > Step(0) && (step <= commit_step || !IsInLine(history, run_index, step))) {
      steps.emplace(IdentifyStep(history, run_index, step), reason);
    }
  };
  const int run_index = GetCurrentRunIndex(history);
  add_step(run_index, policy.final_step, RetentionReason::kFinalStep);
  for (const Pin& pin : ListActivePins(pins)) {
    if (pin.run_index <= run_index) add_step(pin.run_index, Step(pin.step), RetentionReason::kPin);
  }
  for (const Step step : policy.origin_steps) add_step(run_index, step, RetentionReason::kOrigin);
  for (const Step step : policy.ListRetainedSnapshots(commit_step)) {
    add_step(run_index, step, RetentionReason::kSnapshot);
  }
  return steps;
}

}  // namespace farpipe
