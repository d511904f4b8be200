#include "worker/replay_guard.h"

namespace farpipe {
namespace {

// Half of what RunTracker adds to the replay delay before it requires an earlier run.
constexpr Duration kRefusalMargin = std::chrono::seconds(4);
constexpr Duration kFirstStageTimeout = std::chrono::seconds(10);

}  // namespace

void ReplayGuard::OnCommittedStep(Step step, Time now) {
  if (step <= committed_step_) return;
  committed_step_ = step;
  refusal_deadline_ = now + replay_delay_ + kRefusalMargin;
}

bool ReplayGuard::ShouldAbandonReplay(Time now) {
  if (!unavailable_since_) unavailable_since_ = now;
  return is_data_missing_ && now >= *unavailable_since_ + kFirstStageTimeout;
}

}  // namespace farpipe
