#pragma once

#include <optional>

#include "base/ids.h"
#include "transport/transport.h"

namespace farpipe {

// Decides when a worker overrules the replay of an earlier run, which a site starts from its own
// view and all others would follow; see ReplayState. Does no I/O.
class ReplayGuard {
 public:
  ReplayGuard(Step fork_step, Duration replay_delay)
      : committed_step_(fork_step), replay_delay_(replay_delay) {}

  // While this worker computes the current run.
  void OnCommittedStep(Step step, Time now);
  // Whether the current run has advanced too recently for its origin to be lost on this side.
  bool RefusesReplay(Time now) const { return now < refusal_deadline_; }

  // During a replay. A worker that could host stage 0 cannot open the earlier run's data.
  void OnDataMissing() { is_data_missing_ = true; }
  // Stage 0 has a leader, or a worker is still opening its data.
  void OnFirstStageAvailable() { unavailable_since_.reset(); }
  // Whether the replay has lacked stage 0 for so long that the workers return to the current run.
  bool ShouldAbandonReplay(Time now);

 private:
  Step committed_step_;
  const Duration replay_delay_;
  Time refusal_deadline_ = Time::min();
  bool is_data_missing_ = false;
  std::optional<Time> unavailable_since_;
};

}  // namespace farpipe
