#pragma once

#include <optional>

#include "protocol/host.h"

namespace farpipe {

// Measures for how long some stage has lacked the base step. The total survives missing summaries
// and a change of leader, or restarts in quick succession would put off a replay for ever.
class UnavailabilityTimer {
 public:
  // Call first in each round. `reported_total` is the longest that the stage's replicas have heard
  // from earlier leaders.
  void BeginRound(Time now, Duration reported_total);
  // The outcome of the round: some stage lacks the base step, or it is unknown whether any does.
  void RecordUnavailable();
  void RecordUnknown() { start_time_.reset(); }
  // Starts from zero, and ignores the earlier leaders' totals until the next Reset.
  void RecordAvailable();
  void Reset();

  // In steps that cause little traffic.
  Duration GetRoundedTotal() const;
  Duration total() const { return total_; }
  // Requires RecordUnavailable in this round.
  Duration GetUninterruptedDuration() const { return now_ - *start_time_; }

 private:
  Time now_{};
  Time previous_time_{};
  std::optional<Time> start_time_;  // Of the current, uninterrupted unavailability.
  Duration total_{};
  bool inherits_total_ = true;
};

}  // namespace farpipe
