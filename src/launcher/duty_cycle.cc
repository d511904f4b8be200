#include "launcher/duty_cycle.h"

#include <algorithm>

namespace farpipe {
namespace {

using Seconds = DutyCycle::Seconds;

// Short against one task (tens of milliseconds), long against the cost of a stop.
constexpr Seconds kPeriod{0.01};
// Bounds the compensation for a late wake-up of the limiter's thread.
constexpr Seconds kMaxCredit{0.05};

}  // namespace

Seconds DutyCycle::BeginStoppedPhase(Seconds running_duration) {
  running_duration_ = running_duration;
  credit_ = std::max(credit_ - running_duration * (1 - running_fraction_), -kMaxCredit);
  const Seconds debt = -std::min(credit_, Seconds{0});
  return kPeriod * (1 - running_fraction_) + debt / running_fraction_;
}

Seconds DutyCycle::BeginRunningPhase(Seconds stopped_duration, Seconds busy_duration) {
  // A process stops only once its main thread gets a core, which a busy thread can delay by
  // milliseconds. The CPU time shows for how long it ran on.
  credit_ -= std::max(busy_duration - running_duration_, Seconds{0});
  credit_ = std::min(credit_ + stopped_duration * running_fraction_, kMaxCredit);
  return std::max(credit_, Seconds{0}) / (1 - running_fraction_);
}

}  // namespace farpipe
