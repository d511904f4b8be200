#include "protocol/scheduling/unavailability_timer.h"

#include <algorithm>
#include <utility>

namespace farpipe {
namespace {

constexpr Duration kResolution = std::chrono::milliseconds(250);

}  // namespace

void UnavailabilityTimer::BeginRound(Time now, Duration reported_total) {
  previous_time_ = std::exchange(now_, now);
  if (inherits_total_) total_ = std::max(total_, reported_total);
}

void UnavailabilityTimer::RecordUnavailable() {
  if (start_time_) {
    total_ += now_ - previous_time_;
  } else {
    start_time_ = now_;
  }
}

void UnavailabilityTimer::RecordAvailable() {
  Reset();
  inherits_total_ = false;
}

void UnavailabilityTimer::Reset() {
  start_time_.reset();
  total_ = {};
  inherits_total_ = true;
}

Duration UnavailabilityTimer::GetRoundedTotal() const { return total_ - total_ % kResolution; }

}  // namespace farpipe
