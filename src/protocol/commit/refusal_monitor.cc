#include "protocol/commit/refusal_monitor.h"

namespace farpipe {
namespace {

constexpr int kMinRecurrenceCount = 4;

}  // namespace

void RefusalMonitor::CheckRefusals(Step agreed_step) {
  if (context_.has_arithmetic_error) invalidations_.ExcludeWorker(context_.GetName());
  // The cause may be a wrong input from another machine, so all stages repeat the step once.
  if (const auto& failure = context_.job_failure;
      failure && failure->kind == JobFailure::Kind::kNonFinite) {
    invalidations_.Merge({{.step = failure->step}});
  }
  const std::pair scope(context_.epoch, agreed_step);
  if (std::exchange(scope_, scope) != scope) recurrences_.clear();
  for (const auto& [step, error] : std::exchange(context_.refusals, {})) {
    // The parents of later steps are still being audited, which may show who is wrong.
    if (step > agreed_step + 1) continue;
    Recurrence& recurrence =
        recurrences_.try_emplace({step, error}, Recurrence{context_.now}).first->second;
    if (++recurrence.count >= kMinRecurrenceCount &&
        context_.now >= recurrence.start_time + invalidations_.GetDisputeTimeout(step)) {
      return invalidations_.RepeatWork(
          step, fmt::format("worker {} keeps refusing an input ({})", context_.GetName(), error));
    }
  }
}

}  // namespace farpipe
